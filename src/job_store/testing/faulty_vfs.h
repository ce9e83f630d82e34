#pragma once

#include <sqlite3.h>

#include <cstdint>
#include <map>
#include <string>

namespace coreset {

// A SQLite VFS over the real one that fails chosen writes and syncs, and can discard what was not synced.
// At most one may exist at a time. Not thread-safe.
class FaultyVfs {
 public:
  static constexpr const char* kName = "faulty";

  FaultyVfs();
  ~FaultyVfs();

  // Makes `count` consecutive writes, truncations and syncs fail with `status`, after `success_count` have succeeded.
  // A failed write stores the first half of its bytes.
  void inject_faults(std::int64_t success_count, std::int64_t count, int status);
  [[nodiscard]] bool has_injected_fault() const { return has_injected_fault_; }

  // Restores each file to its content at its last successful sync. Every connection must be closed.
  void simulate_power_loss();

 private:
  static int open_file(sqlite3_vfs* vfs, const char* path, sqlite3_file* file, int flags, int* output_flags);
  static int write_file(sqlite3_file* file, const void* data, int size, sqlite3_int64 offset);
  static int truncate_file(sqlite3_file* file, sqlite3_int64 size);
  static int sync_file(sqlite3_file* file, int flags);
  int get_next_status();

  struct OpenFile {
    std::string path;
    const sqlite3_io_methods* real_methods;
    sqlite3_io_methods methods;
  };

  sqlite3_vfs* real_vfs_;
  sqlite3_vfs vfs_;
  std::map<sqlite3_file*, OpenFile> open_files_;
  std::map<std::string, std::string> synced_contents_;
  std::int64_t success_count_ = 0;
  std::int64_t fault_count_ = 0;
  int fault_status_ = SQLITE_OK;
  bool has_injected_fault_ = false;
};

}  // namespace coreset
