#include <sys/stat.h>
#include <unistd.h>

#include "base/task_context.h"
#include "formats/npy.h"
#include "formats/npy_reader.h"
#include "storage/file_system/paged_section.h"
#include "storage/store/test_fixture.h"

namespace coreset {
namespace {

class SystemFileSystemTest : public testing::Test {
 protected:
  void SetUp() override { std::filesystem::create_directory(directory_); }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  FileSystem& file_system_ = get_system_file_system();
  std::filesystem::path directory_ = std::filesystem::path(testing::TempDir()) / fmt::format("storage-{}", getpid());
};

TEST_F(SystemFileSystemTest, NewDirectoryIsClosedToOtherUsersWhateverTheUmask) {
  const mode_t previous_mask = umask(0);
  file_system_.create_directory(directory_ / "dataset");
  umask(previous_mask);
  EXPECT_EQ(std::filesystem::status(directory_ / "dataset").permissions() & std::filesystem::perms::all,
            std::filesystem::perms{0770});
  EXPECT_NO_THROW(file_system_.create_directory(directory_ / "dataset"));
  const std::unique_ptr<File> file = file_system_.create_file(directory_ / "file");
  EXPECT_THROW(file_system_.create_directory(directory_ / "file"), Error);
}

// A request that opens thousands of files on a slow disk would otherwise count as stalled.
TEST_F(SystemFileSystemTest, EachOpenWriteAndReadCountsAsProgress) {
  const auto progress = std::make_shared<ProgressCounter>();
  const TaskScope scope({.progress = progress});
  const std::unique_ptr<File> file = file_system_.create_file(directory_ / "file");
  EXPECT_EQ(progress->get_value(), 1);
  std::string bytes = "ab";
  file->write_at(0, bytes);
  EXPECT_EQ(progress->get_value(), 2);
  file->read_at(0, bytes);
  EXPECT_EQ(progress->get_value(), 3);
  EXPECT_THROW(std::ignore = file_system_.open_file(directory_ / "missing"), Error);
  EXPECT_EQ(progress->get_value(), 3);
}

TEST_F(SystemFileSystemTest, ScatteredReadsReturnAdjacentRepeatedAndDistantRecords) {
  const std::unique_ptr<File> file = file_system_.create_file(directory_ / "file");
  file->write_at(0, "0123456789");
  file->write_at(std::uint64_t{5} << 30, "yz");
  std::string output(10, ' ');
  std::vector<FileRange> ranges;
  for (const std::uint64_t offset : std::vector<std::uint64_t>{0, 2, 2, 7, std::uint64_t{5} << 30}) {
    ranges.push_back({offset, std::span(output).subspan(2 * ranges.size(), 2)});
  }
  file->read_ranges(ranges);
  EXPECT_EQ(output, "01232378yz");
  ++ranges.back().offset;
  EXPECT_ERROR(file->read_ranges(ranges), ErrorCode::kDataLoss, "truncated");
}

TEST_F(SystemFileSystemTest, SectionReturnsEveryRangeWhateverItsSizeAndAppends) {
  RandomStream random{1};
  for (const std::size_t size_bytes : {0, 1, 4095, 4096, 4097, 8192, 300'000}) {
    std::string expected(size_bytes, '\0');
    std::ranges::generate(expected, [&] { return static_cast<char>(random.draw_index(256)); });
    const std::unique_ptr<File> file = file_system_.create_file(directory_ / std::to_string(size_bytes));
    SectionWriter writer(*file, 5, 9);
    for (const auto part : expected | std::views::chunk(3000)) writer.append_bytes(std::string_view(part));
    const Section section = writer.finish_section();
    std::vector<SectionRange> ranges{{section, 0, size_bytes}};
    while (ranges.size() < 100) {
      const std::uint64_t offset = random.draw_index(size_bytes + 1);
      ranges.push_back({section, offset, random.draw_index(size_bytes - offset + 1)});
    }
    for (std::size_t index = 0; const std::string& bytes : read_section_ranges(*file, "file", ranges)) {
      const SectionRange& range = ranges[index++];
      ASSERT_EQ(bytes, expected.substr(range.offset, range.size_bytes));
    }
    ++ranges.front().offset;
    EXPECT_ERROR(read_section_ranges(*file, "file", ranges), ErrorCode::kInvalidArgument, "exceed");
  }
}

TEST_F(SystemFileSystemTest, LockExcludesOtherHoldersUntilDestroyed) {
  std::unique_ptr<FileLock> lock = file_system_.lock_path(directory_, true);
  EXPECT_EQ(file_system_.lock_path(directory_, false), nullptr);
  lock.reset();
  EXPECT_NE(file_system_.lock_path(directory_, false), nullptr);
}

TEST_F(SystemFileSystemTest, LargeScratchIsWritableAndHasNoName) {
  SegmentStore store(file_system_, directory_, "a", get_system_runtime());
  const std::unique_ptr<ScratchBuffer> scratch = store.allocate_scratch(std::size_t{100} << 20);
  ASSERT_EQ(scratch->get_bytes().size(), std::size_t{100} << 20);
  scratch->get_bytes().back() = 1;
  EXPECT_THAT(file_system_.list_directory(directory_), testing::IsEmpty());
}

TEST_F(SystemFileSystemTest, MappingOfATruncatedFileReadsAsZeros) {
  const std::unique_ptr<File> file = file_system_.create_file(directory_ / "mapped");
  file->write_at(0, std::string(20000, 'a'));
  const std::unique_ptr<MappedRegion> region = file->map_contents();

  std::filesystem::resize_file(directory_ / "mapped", 0);

  EXPECT_EQ(std::ranges::count(region->get_bytes(), 0), 20000);
}

TEST_F(SystemFileSystemTest, RegisteredFileTruncatedDuringAJobIsAnError) {
  const Matrix rows = make_rows(5000, 1);
  const std::filesystem::path path = directory_ / "rows.npy";
  write_npy(path, rows.get_view());
  SegmentStore store(file_system_, directory_ / "new/site/", "a", get_system_runtime());
  const SiteFixture site;
  store.ingest_rows({{.should_register = true},
                     {{.name = "rows", .path = path, .open_reader = [&] { return open_npy_reader(path); }}}},
                    *site.open_catalog());
  const auto snapshot = store.open_snapshot("default", site.select_partitions(), site.get_catalog_factory());
  EXPECT_EQ(read_all_rows(*snapshot), rows);
  std::filesystem::resize_file(path, 1000);
  EXPECT_ERROR(read_all_rows(*snapshot), ErrorCode::kDataLoss, "rows.npy");
}

}  // namespace
}  // namespace coreset
