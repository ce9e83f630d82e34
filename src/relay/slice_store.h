#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "proto/pin.pb.h"
#include "storage/file_system/file_system.h"

namespace coreset {

// The job that uses a file.
struct SliceOwner {
  std::string job_id;
  // JobSources::pin_index. With 0, the job finds no file and publishes none.
  std::uint64_t pin_index = 0;
  // What the job needs besides its files.
  std::uint64_t memory_bytes = 0;
};

// Bytes that are aligned to 64. They stay readable while the object exists, even if the store removes their file.
// Damage to the file may change them at any time, so a reader copies what it needs and verifies the copy.
class SliceFile {
 public:
  virtual ~SliceFile() = default;
  [[nodiscard]] virtual std::string_view get_bytes() const = 0;
};

// Writes one file. Destroying it without a commit discards the bytes. Not thread-safe.
//
// If the disk fails or is full, the bytes go to memory and are not published. Both methods throw kResourceExhausted if
// that exceeds max_memory_bytes, and kUnavailable if the bytes that were written cannot be read back.
class SliceSink {
 public:
  virtual ~SliceSink() = default;
  // Takes one system call, so pass large blocks.
  virtual void append_bytes(std::string_view bytes) = 0;
  // Atomically publishes the file in place of any with the same key, and returns its bytes. Call it at most once.
  virtual std::shared_ptr<const SliceFile> commit_file() = 0;
};

struct SliceStoreOptions {
  // Above this size, the least recently used files that no job holds are removed.
  std::uint64_t max_size_bytes = std::uint64_t{32} << 30;
  // For all files that the disk cannot take, and the memory_bytes of the job that writes one.
  std::uint64_t max_memory_bytes = std::uint64_t{32} << 30;
  // The disk counts as full with less, so that the catalog's log can still grow.
  std::uint64_t min_free_bytes = std::uint64_t{64} << 20;
};

// A relay's cache of slices, their labels and plans, as specified in docs/stored-formats.md. Files are never synced,
// so any of them may vanish or be damaged, and their reader must verify them. Each belongs to the job that used it
// last. Thread-safe; copies refer to one store.
//
// A key is any string that determines the file's contents, or for which any of the contents is valid.
class SliceStore {
 public:
  // Keeps nothing between jobs, and holds a job's files in memory.
  SliceStore();
  // `file_system` must outlive the store, its sinks and its files. No other process may use `directory`.
  SliceStore(FileSystem& file_system, const std::filesystem::path& directory, const SliceStoreOptions& options = {});

  // Returns null if the file is missing or unreadable. Creating it again replaces a damaged one. Open all that a job
  // needs before creating the others, which could otherwise evict them.
  [[nodiscard]] std::shared_ptr<const SliceFile> open_file(const SliceOwner& owner, std::string_view key);
  // Likewise, but the file keeps its owner.
  [[nodiscard]] std::shared_ptr<const SliceFile> read_file(std::string_view key);
  [[nodiscard]] std::unique_ptr<SliceSink> create_file(const SliceOwner& owner, std::string_view key);
  // Creates, writes and commits a file that the job does not need, and so ignores a lack of space and disk errors.
  void try_write_file(const SliceOwner& owner, std::string_view key, const std::function<void(SliceSink&)>& write);
  // Throws kResourceExhausted if new files of `size_bytes` would fit neither the disk, without the files that no job
  // holds, nor the memory.
  void check_space(const SliceOwner& owner, std::uint64_t size_bytes);

  // Durably removes the files of the jobs that `retention` excludes, including unfinished files, and keeps those jobs
  // from publishing more, also after a restart. Ignores a retention that precedes the current one. The first one of an
  // epoch spares only the jobs that it lists. Throws the disk's errors.
  void apply_retention(const proto::CacheRetention& retention);

 private:
  struct State;
  class Sink;

  std::shared_ptr<State> state_;
};

}  // namespace coreset
