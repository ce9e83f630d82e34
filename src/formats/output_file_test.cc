#include "formats/output_file.h"

#include <sstream>

#include "formats/reader_test_fixture.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;

using OutputFileTest = ReaderTestFixture;

std::string read_text(const fs::path& path) { return (std::ostringstream() << std::ifstream(path).rdbuf()).str(); }

void write_text(const fs::path& path, std::string_view text) {
  OutputFile file(path);
  file.append_bytes(text);
  file.commit();
}

TEST_F(OutputFileTest, TargetOfASymbolicLinkIsReplacedOnlyOnCommit) {
  fs::create_symlink("target", get_path("link"));
  write_text(get_path("link"), "old");
  OutputFile(get_path("link")).append_bytes(std::string(100'000, 'x'));
  EXPECT_EQ(read_text(get_path("target")), "old");
  write_text(get_path("link"), "new");
  EXPECT_EQ(read_text(get_path("target")), "new");
  EXPECT_TRUE(fs::is_symlink(get_path("link")));
  EXPECT_EQ(std::ranges::distance(fs::directory_iterator(get_path(""))), 2);
}

TEST_F(OutputFileTest, CommitThatPausesAfterItsCheckDoesNotReplaceAnOutputThatOvertakesIt) {
  const auto commit_text = [&](const char* name, std::string_view text, const std::function<bool()>& should_replace) {
    OutputFile file(get_path(name));
    file.append_bytes(text);
    file.commit(OutputFile::Durability::kSynced, should_replace);
  };
  const auto commit_later_text = [&] {
    commit_text("labels", "later", [] { return true; });
    return true;
  };
  try {
    commit_text("labels", "earlier", commit_later_text);
    ADD_FAILURE() << "expected an error";
  } catch (const Error& error) {
    EXPECT_EQ(error.get_code(), ErrorCode::kUnavailable) << error.what();
  }
  EXPECT_EQ(read_text(get_path("labels")), "later");
  commit_text("other", "other", commit_later_text);
  EXPECT_EQ(read_text(get_path("other")), "other");
  commit_text("labels", "declined", [] { return false; });
  EXPECT_EQ(read_text(get_path("labels")), "later");
  EXPECT_EQ(std::ranges::distance(fs::directory_iterator(get_path(""))), 2);
}

TEST_F(OutputFileTest, OrderedCommitRemovesTheTemporaryFilesOfKilledProcessesOnly) {
  const fs::path path = get_path("new/directory/labels");
  create_parent_directories(path);
  const fs::path abandoned_path = make_temporary_path(path);
  fs::create_directories(abandoned_path / "labels");
  OutputFile running(path);
  running.append_bytes("running");
  OutputFile(path).commit(OutputFile::Durability::kSynced, [] { return true; });
  EXPECT_FALSE(fs::exists(abandoned_path));
  running.commit();
  EXPECT_EQ(read_text(path), "running");
}

TEST_F(OutputFileTest, ReplacedFileKeepsItsPermissions) {
  const fs::path path = write_file("labels", "old");
  fs::permissions(path, fs::perms::owner_read | fs::perms::owner_write);
  write_text(path, "new");
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

}  // namespace
}  // namespace coreset
