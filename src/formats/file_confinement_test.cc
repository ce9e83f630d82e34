#include "formats/file_confinement.h"

#include "formats/input_file.h"
#include "formats/output_file.h"
#include "formats/reader_test_fixture.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;

class FileConfinementTest : public ReaderTestFixture {
 protected:
  void SetUp() override {
    ReaderTestFixture::SetUp();
    directory = fs::canonical(get_path(""));
    path = directory / "root/day/file";
    for (const char* name : {"root/day", "outside/day"}) {
      fs::create_directories(directory / name);
      std::ofstream(directory / name / "file") << name;
    }
    confine_files([this](const fs::path& checked_path) {
      fs::path resolved = fs::weakly_canonical(checked_path);
      if (!resolved.native().starts_with((directory / "root").native()))
        throw Error(ErrorCode::kPermissionDenied, "path is outside the root");
      if (!raced_name.empty()) replace_with_link(std::exchange(raced_name, ""));
      return resolved;
    });
  }
  ~FileConfinementTest() override { confine_files({}); }

  // Moves root/`name` to root/moved, and links it to outside/`name`.
  void replace_with_link(const std::string& name) const {
    fs::rename(directory / "root" / name, directory / "root/moved");
    fs::create_symlink(directory / "outside" / name, directory / "root" / name);
  }

  void undo_replacement(const std::string& name) const {
    fs::remove(directory / "root" / name);
    fs::rename(directory / "root/moved", directory / "root" / name);
  }

  fs::path directory;
  fs::path path;
  // Replaced directly after the next check.
  std::string raced_name;
};

TEST_F(FileConfinementTest, OnlyARegisteredFileIsReadThroughALinkOutOfTheRoot) {
  fs::create_symlink(path, directory / "root/link");
  EXPECT_EQ(InputFile(directory / "root/link").get_size_bytes(), 8);
  replace_with_link("day");
  EXPECT_THROW(InputFile{path}, Error);
  EXPECT_EQ(InputFile(path, /*is_registered=*/true).get_size_bytes(), 11);
}

TEST_F(FileConfinementTest, LinkThatAppearsAfterTheCheckIsNotFollowed) {
  for (const char* name : {"day", "day/file"}) {
    raced_name = name;
    EXPECT_THROW(InputFile{path}, Error) << name;
    undo_replacement(name);
  }
  raced_name = "day";
  EXPECT_THROW(OutputFile{path}, Error);
  EXPECT_THROW(create_parent_directories(directory / "root/day/new/file"), Error);
  EXPECT_FALSE(fs::exists(directory / "outside/day/new"));
}

TEST_F(FileConfinementTest, OutputStaysInTheDirectoryThatItHasOpened) {
  OutputFile file(path);
  file.append_bytes("new");
  replace_with_link("day");
  file.commit(OutputFile::Durability::kSynced, [] { return true; });
  EXPECT_EQ(fs::file_size(directory / "root/moved/file"), 3);
  EXPECT_EQ(fs::file_size(directory / "outside/day/file"), 11);
}

}  // namespace
}  // namespace coreset
