#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <memory>

#include "storage/file_system/file_system.h"

namespace coreset {

enum class FileOperation : std::uint8_t { kCreate, kWrite, kSyncFile, kRename, kRemove, kSyncDirectory };

// A deterministic file system in memory, for fault tests and simulation. Paths are absolute, and "/" exists.
// Thread-safe.
class MemoryFileSystem final : public FileSystem {
 public:
  // Called before each mutation, without any lock held. It may throw to fail the mutation, or call simulate_crash.
  using FaultHook = std::function<void(FileOperation, const std::filesystem::path&)>;

  MemoryFileSystem();
  // Copies the contents, synced and unsynced, but not the hook, capacity or locks.
  MemoryFileSystem(const MemoryFileSystem& source);
  // Replaces the disk with a copy of `source`. Open files become invalid, and locks are released.
  MemoryFileSystem& operator=(const MemoryFileSystem& source);
  ~MemoryFileSystem() override;

  void set_fault_hook(FaultHook hook);
  // A write that would raise the total size of the files above `capacity_bytes` throws kResourceExhausted.
  void set_capacity(std::uint64_t capacity_bytes = std::numeric_limits<std::uint64_t>::max());

  // Simulates power loss. Each unsynced change to a directory, and each unsynced block of a file, survives with
  // `survival_probability`. Open files become invalid (kUnavailable), and locks are released.
  void simulate_crash(double survival_probability = 0, std::uint64_t seed = 0);

  // Returns the bytes read from all files so far.
  [[nodiscard]] std::uint64_t get_read_size_bytes() const;

  // Changes a file's size, durably, as another program might.
  void resize_file(const std::filesystem::path& path, std::uint64_t size_bytes);
  // Makes every later read of the file throw kUnavailable, as a bad block does.
  void make_unreadable(const std::filesystem::path& path);

  std::unique_ptr<File> open_file(const std::filesystem::path& path) override;
  std::unique_ptr<File> create_file(const std::filesystem::path& path) override;
  void rename_file(const std::filesystem::path& source, const std::filesystem::path& target) override;
  void remove_file(const std::filesystem::path& path) override;
  std::filesystem::path resolve_path(const std::filesystem::path& path) override;
  bool has_directory(const std::filesystem::path& path) override;
  void create_directory(const std::filesystem::path& path) override;
  std::vector<std::string> list_directory(const std::filesystem::path& path) override;
  void sync_directory(const std::filesystem::path& path) override;
  std::uint64_t get_free_size_bytes(const std::filesystem::path& path) override;
  std::unique_ptr<FileLock> lock_path(const std::filesystem::path& path, bool should_wait) override;
  std::unique_ptr<MappedRegion> map_temporary_file(const std::filesystem::path& directory,
                                                   std::size_t size_bytes) override;

 private:
  struct Disk;
  class MemoryFile;
  class MemoryLock;

  std::shared_ptr<Disk> disk_;
};

}  // namespace coreset
