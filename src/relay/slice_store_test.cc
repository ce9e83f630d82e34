#include "relay/slice_store.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <future>

#include "base/error.h"
#include "base/hash.h"
#include "storage/file_system/memory/memory_file_system.h"
#include "storage/file_system/temporary_directory.h"

namespace coreset {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr const char* kDirectory = "/relay/slices";

std::shared_ptr<const SliceFile> write_file(SliceStore& store, const SliceOwner& owner, std::string_view key,
                                            std::string_view bytes) {
  const std::unique_ptr<SliceSink> sink = store.create_file(owner, key);
  sink->append_bytes(bytes.substr(0, bytes.size() / 2));
  sink->append_bytes(bytes.substr(bytes.size() / 2));
  return sink->commit_file();
}

std::string read_file(SliceStore& store, const SliceOwner& owner, std::string_view key) {
  const std::shared_ptr<const SliceFile> file = store.open_file(owner, key);
  return file ? std::string(file->get_bytes()) : "missing";
}

proto::CacheRetention make_retention(std::uint64_t catalog_index, const std::vector<SliceOwner>& owners,
                                     std::uint64_t epoch = 1) {
  proto::CacheRetention retention;
  retention.set_epoch(epoch);
  retention.set_catalog_index(catalog_index);
  for (const SliceOwner& owner : owners) retention.add_job_checksums(compute_checksum(owner.job_id));
  return retention;
}

class SliceStoreTest : public testing::Test {
 protected:
  SliceStoreTest() {
    spdlog::set_level(spdlog::level::err);
    restart_store();
  }

  void restart_store() { store = SliceStore(disk, kDirectory, options); }

  // Returns the contents of the files, without the retention.
  std::vector<std::string> list_contents() {
    std::vector<std::string> contents;
    for (const std::string& name : disk.list_directory(kDirectory)) {
      if (!name.starts_with("retention")) contents.push_back(read_whole_file(disk, kDirectory + ("/" + name)));
    }
    return contents;
  }

  void sync_files() {
    for (const std::string& name : disk.list_directory(kDirectory)) {
      disk.open_file(kDirectory + ("/" + name))->sync_contents();
    }
    disk.sync_directory(kDirectory);
  }

  const SliceOwner first{"first", 10};
  SliceOwner second{"second", 20};
  MemoryFileSystem disk;
  SliceStoreOptions options{.max_size_bytes = 100, .max_memory_bytes = 50, .min_free_bytes = 0};
  SliceStore store;
};

TEST_F(SliceStoreTest, OnlyACommitPublishesAndNothingIsSynced) {
  disk.set_fault_hook([](FileOperation operation, const auto& /*path*/) {
    EXPECT_TRUE(operation != FileOperation::kSyncFile && operation != FileOperation::kSyncDirectory);
  });
  const auto old_file = write_file(store, first, "key", "old");
  store.create_file(first, "key")->append_bytes("abandoned");
  const std::unique_ptr<SliceSink> sink = store.create_file(second, "key");
  sink->append_bytes("new");
  EXPECT_EQ(read_file(store, first, "key"), "old");
  EXPECT_EQ(sink->commit_file()->get_bytes(), "new");
  EXPECT_EQ(old_file->get_bytes(), "old");
  EXPECT_THAT(list_contents(), ElementsAre("new"));
  disk.set_fault_hook(nullptr);
  restart_store();
  EXPECT_EQ(read_file(store, first, "key"), "new");
  EXPECT_EQ(read_file(store, first, "other key"), "missing");
}

TEST_F(SliceStoreTest, RerunFindsAndLeavesNoFile) {
  write_file(store, first, "key", "cached");
  const SliceOwner rerun{"rerun", 0};
  store.apply_retention(make_retention(20, {first, rerun}));
  EXPECT_EQ(read_file(store, rerun, "key"), "missing");
  const auto file = write_file(store, rerun, "key", std::string(80, 'r'));
  EXPECT_EQ(file->get_bytes(), std::string(80, 'r'));
  EXPECT_THAT(list_contents(), ElementsAre("cached"));
}

TEST_F(SliceStoreTest, RetentionOfAResetLogErasesTheFilesOfTheFormerOne) {
  store.apply_retention(make_retention(5, {}));
  write_file(store, first, "listed", "listed rows");
  write_file(store, second, "unlisted", "purged rows");
  sync_files();
  store.apply_retention(make_retention(3, {first}, /*epoch=*/2));
  disk.simulate_crash();
  EXPECT_THAT(list_contents(), ElementsAre("listed rows"));
}

TEST_F(SliceStoreTest, RetentionDurablyErasesWhatOnlyExcludedJobsUsed) {
  store.apply_retention(make_retention(5, {}));
  write_file(store, first, "expired", "expired rows");
  write_file(store, first, "shared", "shared rows");
  const std::unique_ptr<SliceSink> sink = store.create_file(first, "unfinished");
  sink->append_bytes("unfinished rows");
  EXPECT_EQ(read_file(store, second, "shared"), "shared rows");
  write_file(store, {"later", 21}, "later", "later rows");
  sync_files();
  store.apply_retention(make_retention(20, {second}));
  EXPECT_EQ(sink->commit_file()->get_bytes(), "unfinished rows");
  EXPECT_THAT(list_contents(), UnorderedElementsAre("shared rows", "later rows"));
  disk.simulate_crash();
  EXPECT_THAT(list_contents(), UnorderedElementsAre("shared rows", "later rows"));
}

TEST_F(SliceStoreTest, ExcludedJobCannotWriteBackAfterARestartOrALateRetention) {
  store.apply_retention(make_retention(30, {}));
  disk.simulate_crash();
  restart_store();
  store.apply_retention(make_retention(20, {first}));
  EXPECT_EQ(write_file(store, first, "key", "purged rows")->get_bytes(), "purged rows");
  EXPECT_THAT(list_contents(), IsEmpty());
  // A later leader may have lost the end of the log.
  store.apply_retention(make_retention(5, {}, /*epoch=*/2));
  write_file(store, first, "key", "rows");
  EXPECT_THAT(list_contents(), ElementsAre("rows"));
}

TEST_F(SliceStoreTest, PowerLossRestoresNoRowsThatAnExcludedJobWroteAfterTheRetention) {
  store.apply_retention(make_retention(20, {}));
  EXPECT_EQ(write_file(store, first, "a", "purged")->get_bytes(), "purged");
  const MemoryFileSystem written_disk = disk;
  for (std::uint64_t seed = 0; seed < 64; ++seed) {
    disk = written_disk;
    disk.simulate_crash(0.5, seed);
    EXPECT_THAT(list_contents(), IsEmpty()) << "seed=" << seed;
  }
}

TEST_F(SliceStoreTest, FailedRetentionThrowsAndItsRepetitionErases) {
  write_file(store, first, "key", "rows");
  disk.set_fault_hook([](FileOperation, const auto&) { throw Error(ErrorCode::kUnavailable, "read-only"); });
  EXPECT_THROW(store.apply_retention(make_retention(20, {})), Error);
  EXPECT_EQ(read_file(store, {"later", 21}, "key"), "missing");
  disk.set_fault_hook(nullptr);
  store.apply_retention(make_retention(20, {}));
  EXPECT_THAT(list_contents(), IsEmpty());
}

TEST_F(SliceStoreTest, SizeLimitEvictsTheLeastRecentlyUsedFileThatNoJobHolds) {
  const auto make_bytes = [](char letter) { return std::string(30, letter); };
  for (const char* key : {"a", "b", "c"}) write_file(store, first, key, make_bytes(key[0]));
  const auto held_file = store.open_file(first, "a");
  for (const char* key : {"c", "b"}) std::ignore = store.open_file(second, key);
  write_file(store, second, "d", make_bytes('d'));
  EXPECT_THAT(list_contents(), UnorderedElementsAre(make_bytes('a'), make_bytes('b'), make_bytes('d')));
  options.max_size_bytes = 60;
  restart_store();
  EXPECT_THAT(list_contents(), UnorderedElementsAre(make_bytes('b'), make_bytes('d')));
}

TEST_F(SliceStoreTest, FullDiskEvictsThenUsesMemoryThenRefuses) {
  options.min_free_bytes = 10;
  restart_store();
  disk.set_capacity(70);
  write_file(store, first, "a", std::string(40, 'a'));
  const auto disk_file = write_file(store, first, "b", std::string(30, 'b'));
  auto memory_file = write_file(store, first, "c", std::string(40, 'c'));
  EXPECT_EQ(memory_file->get_bytes(), std::string(40, 'c'));
  EXPECT_THAT(list_contents(), ElementsAre(std::string(30, 'b')));
  EXPECT_THAT([&] { write_file(store, first, "d", std::string(40, 'd')); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("relay_memory_mib")));
  memory_file.reset();
  EXPECT_EQ(write_file(store, first, "d", std::string(40, 'd'))->get_bytes(), std::string(40, 'd'));
}

TEST_F(SliceStoreTest, SpaceIsTheDiskWithoutUnusedFilesAndTheMemoryThatTheJobLeaves) {
  options.min_free_bytes = 10;
  options.max_memory_bytes = 50;
  restart_store();
  disk.set_capacity(100);
  write_file(store, first, "unused", std::string(40, 'a'));
  const auto held_file = write_file(store, first, "held", std::string(30, 'b'));
  second.memory_bytes = 45;

  store.check_space(second, 65);
  EXPECT_THAT([&] { store.check_space(second, 66); },
              testing::ThrowsMessage<Error>(testing::AllOf(testing::HasSubstr("size_bytes=66"),
                                                           testing::HasSubstr("available_bytes=60"),
                                                           testing::HasSubstr("spare_memory_bytes=5"))));
  disk.set_capacity(40);
  EXPECT_THROW(write_file(store, second, "new", std::string(6, 'c')), Error);
}

TEST_F(SliceStoreTest, EachFailingDiskOperationOnlyLosesTheFile) {
  write_file(store, first, "old", "old rows");
  for (int working_count = 0; working_count < 8; ++working_count) {
    disk.set_fault_hook([count = std::make_shared<int>(working_count)](FileOperation, const auto&) {
      if ((*count)-- <= 0) throw Error(ErrorCode::kUnavailable, "read-only");
    });
    EXPECT_EQ(write_file(store, second, "new", "new rows")->get_bytes(), "new rows");
    restart_store();
    EXPECT_EQ(read_file(store, second, "old"), "old rows");
    EXPECT_THAT(read_file(store, second, "new"), testing::AnyOf("new rows", "missing"));
  }
}

TEST(SystemSliceStoreTest, TruncatedFileIsMappedAgainAndARemovedDirectoryReturns) {
  const TemporaryDirectory directory(testing::TempDir(), "slice-store-");
  const std::filesystem::path path = directory.get_path() / "slices";
  SliceStore store(get_system_file_system(), path);
  const SliceOwner owner{"job", 1};
  write_file(store, owner, "key", std::string(100'000, 'a'));
  std::filesystem::resize_file(std::filesystem::directory_iterator(path)->path(), 3);
  EXPECT_EQ(read_file(store, owner, "key"), "aaa");
  std::filesystem::remove_all(path);
  EXPECT_EQ(read_file(store, owner, "key"), "missing");
  write_file(store, owner, "key", "rows");
  EXPECT_EQ(read_file(store, owner, "key"), "rows");
}

TEST(SystemSliceStoreTest, ConcurrentJobsReadWholeFilesDuringEviction) {
  const TemporaryDirectory directory(testing::TempDir(), "slice-store-");
  SliceStore store(get_unsynced_file_system(), directory.get_path(), {.max_size_bytes = 30'000});
  std::vector<std::future<void>> jobs;
  for (std::uint64_t index = 1; index <= 4; ++index) {
    jobs.push_back(std::async([&, index] {
      const SliceOwner owner{std::to_string(index), index};
      for (std::uint64_t step = 0; step < 200; ++step) {
        const std::string bytes(10'000, static_cast<char>('a' + (step * index % 7)));
        auto file = store.open_file(owner, bytes);
        if (!file) file = write_file(store, owner, bytes, bytes);
        if (step % 50 == 0) store.apply_retention(make_retention(2, {owner}));
        ASSERT_TRUE(file->get_bytes() == bytes);
      }
    }));
  }
}

}  // namespace
}  // namespace coreset
