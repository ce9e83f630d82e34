#pragma once

#include <cstdint>
#include <filesystem>
#include <future>
#include <memory>
#include <optional>

#include "catalog/log/log_storage.h"
#include "storage/file_system/file_system.h"

namespace coreset {

// A relay's replica of the catalog log: one file of checksummed records, as specified in docs/stored-formats.md. Each
// write takes one sync. Not thread-safe.
//
// Invariant: the header's size never exceeds the bytes that are durable. An invalid record below it is thus damage, and
// one above it is a write that was never acknowledged.
class LogFile final : public LogStorage {
 public:
  static constexpr std::string_view kFileName = "catalog.replica";

  // Creates and locks `directory`; throws kConflict if another process has it. `file_system` must outlive the object.
  LogFile(FileSystem& file_system, std::filesystem::path directory);

  // Throws kConflict for the format of a later release. A read error counts as damage.
  [[nodiscard]] ReplicaState load_state() override;
  void store_state(const ReplicaState& state, std::uint64_t kept_count) override;
  // Rewrites the file once a third of it is unused. Each call copies a part, so that commits continue meanwhile.
  bool compact_entries(const ReplicaState& state, std::span<const std::uint64_t> indexes) override;
  void check_ownership() override;

 private:
  // Where the next record starts, and the seed of its checksum.
  struct End {
    std::uint64_t size_bytes = 0;
    std::uint64_t checksum = 0;
  };

  // The pending file, which has the first `entry_count` entries of the state.
  struct Rewrite {
    std::unique_ptr<File> file;
    End end;
    std::uint64_t entry_count = 0;
  };

  // Applies the valid records to `state`, and returns their end.
  static End read_records(File& file, ReplicaState& state);
  static End write_record(File& file, End end, const ReplicaState& state, std::uint64_t kept_count,
                          SerializedEntries entries);
  [[nodiscard]] std::filesystem::path get_pending_path() const { return path_.string() + ".pending"; }
  void lock_directory();
  // Ends an access that has made the records up to end_ durable.
  void finish_write();
  void append_record(const ReplicaState& state, std::uint64_t kept_count);
  void start_rewrite();
  // Copies about `max_size_bytes`. Returns true if those were the last, and the pending file has replaced file_.
  bool continue_rewrite(const ReplicaState& state, std::uint64_t max_size_bytes);
  void cancel_rewrite();

  FileSystem& file_system_;
  std::filesystem::path directory_;
  std::filesystem::path path_;
  std::unique_ptr<FileLock> lock_;
  std::unique_ptr<File> file_;
  // Of file_, after the last access. Any other status at path_ is another program's change.
  FileStatus status_;
  End end_;
  std::optional<Rewrite> rewrite_;
  // The last close of a replaced file frees its blocks, which can take many seconds for a gigabyte.
  std::future<void> old_file_closing_;
  // After an I/O error, the blocks may stay unwritable, and the cached pages may differ from them.
  bool needs_rewrite_ = false;
};

}  // namespace coreset
