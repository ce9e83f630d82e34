#include "storage/file_system/memory/memory_file_system.h"

#include <set>

#include "storage/store/test_fixture.h"

namespace coreset {
namespace {

TEST(MemoryFileSystemTest, CrashKeepsOnlySyncedEntriesAndContents) {
  MemoryFileSystem disk;
  const std::unique_ptr<File> file = disk.create_file("/synced");
  file->write_at(0, "old");
  file->sync_contents();
  disk.create_file("/unsynced_contents")->write_at(0, "lost");
  disk.sync_directory("/");
  file->write_at(0, "new");
  disk.create_file("/unsynced_entry")->sync_contents();
  const std::unique_ptr<FileLock> lock = disk.lock_path("/", true);

  disk.simulate_crash();
  EXPECT_THAT(disk.list_directory("/"), testing::ElementsAre("synced", "unsynced_contents"));
  EXPECT_EQ(read_whole_file(disk, "/synced"), "old");
  EXPECT_EQ(read_whole_file(disk, "/unsynced_contents"), "");
  EXPECT_ERROR(file->write_at(0, "x"), ErrorCode::kUnavailable);
  EXPECT_NE(disk.lock_path("/", false), nullptr);
}

TEST(MemoryFileSystemTest, TornCrashKeepsEverySubsetOfChangesAndIsReproducible) {
  MemoryFileSystem disk;
  disk.create_file("/a");
  disk.sync_directory("/");
  disk.rename_file("/a", "/b");
  disk.create_file("/c");
  const auto list_after_crash = [&](std::uint64_t seed) {
    MemoryFileSystem copy = disk;
    copy.simulate_crash(0.5, seed);
    return copy.list_directory("/");
  };
  std::set<std::vector<std::string>> outcomes;
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    outcomes.insert(list_after_crash(seed));
    EXPECT_EQ(list_after_crash(seed), list_after_crash(seed));
  }
  EXPECT_EQ(outcomes, (std::set<std::vector<std::string>>{{"a"}, {"a", "c"}, {"b"}, {"b", "c"}}));
}

}  // namespace
}  // namespace coreset
