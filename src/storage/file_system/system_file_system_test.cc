#include <fcntl.h>
#include <unistd.h>

#include "formats/npy.h"
#include "formats/npy_reader.h"
#include "storage/file_system/file_mapping.h"
#include "storage/partitions/test_fixture.h"

namespace coreset {
namespace {

class SystemFileSystemTest : public testing::Test {
 protected:
  void SetUp() override { std::filesystem::create_directory(directory_); }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  FileSystem& file_system_ = get_system_file_system();
  std::filesystem::path directory_ = std::filesystem::path(testing::TempDir()) / fmt::format("storage-{}", getpid());
};

TEST_F(SystemFileSystemTest, ScatteredReadsReturnAdjacentRepeatedAndDistantRecords) {
  const std::unique_ptr<File> file = file_system_.create_file(directory_ / "file");
  file->write_at(0, "0123456789");
  file->write_at(std::uint64_t{5} << 30, "yz");
  std::string output(10, ' ');
  file->read_scattered(std::vector<std::uint64_t>{0, 2, 2, 7, std::uint64_t{5} << 30}, output);
  EXPECT_EQ(output, "01232378yz");
  EXPECT_ERROR(file->read_scattered(std::vector<std::uint64_t>{std::uint64_t{5} << 30}, output), ErrorCode::kDataLoss,
               "truncated");
}

TEST_F(SystemFileSystemTest, MappingOfATruncatedFileReadsZerosAndReportsTheFault) {
  const std::string contents(std::size_t{1} << 20, 'x');
  const auto map_new_file = [&](const char* name) {
    const std::unique_ptr<File> file = file_system_.create_file(directory_ / name);
    file->write_at(0, contents);
    return file->map_contents();
  };
  const std::array regions{map_new_file("before"), map_new_file("truncated"), map_new_file("after")};
  std::filesystem::resize_file(directory_ / "truncated", 0);
  run_concurrently(get_system_runtime(), 8, 8, [&](std::size_t /*index*/) {
    EXPECT_EQ(std::ranges::count(regions[1]->get_bytes(), 0), contents.size());
  });
  EXPECT_TRUE(regions[1]->has_faulted());
  for (const std::size_t index : {0, 2}) {
    EXPECT_EQ(std::ranges::count(regions[index]->get_bytes(), 'x'), contents.size());
    EXPECT_FALSE(regions[index]->has_faulted());
  }
}

TEST_F(SystemFileSystemTest, BusErrorInAnotherMappingStillEndsTheProcess) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizer's own SIGBUS handler would write a report";
#endif
  const std::unique_ptr<File> file = file_system_.create_file(directory_ / "file");
  file->write_at(0, "x");
  const std::unique_ptr<MappedRegion> guarded_region = file->map_contents();
  const FileDescriptor descriptor(open((directory_ / "file").c_str(), O_RDWR | O_CLOEXEC));
  const std::unique_ptr<MappedRegion> region = map_file_for_writing(descriptor, 1, "file");
  std::filesystem::resize_file(directory_ / "file", 0);
  EXPECT_DEATH(*static_cast<volatile char*>(region->get_bytes().data()) = 'y', "");
}

TEST_F(SystemFileSystemTest, LockExcludesOtherHoldersUntilDestroyed) {
  std::unique_ptr<FileLock> lock = file_system_.lock_path(directory_, true);
  EXPECT_EQ(file_system_.lock_path(directory_, false), nullptr);
  lock.reset();
  EXPECT_NE(file_system_.lock_path(directory_, false), nullptr);
}

TEST_F(SystemFileSystemTest, LargeScratchIsWritableAndHasNoName) {
  SegmentStore store(file_system_, directory_, get_system_runtime());
  const std::unique_ptr<ScratchBuffer> scratch = store.allocate_scratch(std::size_t{100} << 20);
  ASSERT_EQ(scratch->get_bytes().size(), std::size_t{100} << 20);
  scratch->get_bytes().back() = 1;
  EXPECT_THAT(file_system_.list_directory(directory_), testing::IsEmpty());
}

TEST_F(SystemFileSystemTest, RegisteredFileTruncatedDuringAJobIsAnError) {
  const Matrix rows = make_rows(5000, 1);
  const std::filesystem::path path = directory_ / "rows.npy";
  write_npy(path, rows.get_view());
  SegmentStore store(file_system_, directory_ / "new/site/", get_system_runtime());
  MockRegistry registry;
  store.ingest_rows(
      {{.should_register = true}, {{.name = "rows", .open_reader = [&] { return open_npy_reader(path); }}}}, registry);
  const auto snapshot = store.open_snapshot("default", store.pin_version("job", "default", nullptr, false));
  EXPECT_EQ(read_all_rows(*snapshot), rows);
  std::filesystem::resize_file(path, 1000);
  EXPECT_ERROR(read_all_rows(*snapshot), ErrorCode::kDataLoss, "rows.npy");
}

}  // namespace
}  // namespace coreset
