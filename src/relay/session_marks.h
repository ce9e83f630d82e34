#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/guarded.h"
#include "storage/file_system/file_system.h"

namespace coreset {

// A file of upper bounds on the bytes that a relay's latest sessions have exchanged with sites. After a restart, the
// coordinator charges a lost session's bound instead of everything that it had allowed that session. Thread-safe.
class SessionMarks {
 public:
  // One session's bound. Thread-safe.
  class Mark {
   public:
    // `marks` must outlive the object. Records nothing if it is null or has failed.
    Mark(SessionMarks* marks, std::uint64_t session_id);

    // Returns once the durable bound is at least get_size_bytes(), and keeps it within two steps of that. Throws
    // kUnavailable if the mark has failed.
    void cover_bytes(const std::function<std::uint64_t()>& get_size_bytes, std::uint64_t step_bytes);

    // Whether the file may have a bound that cannot be raised. Another session must then replace this one.
    [[nodiscard]] bool has_failed() const { return marks_ != nullptr && marks_->has_failed_; }

   private:
    SessionMarks* const marks_;
    const std::uint64_t session_id_;
    const std::uint64_t sequence_number_;
    Guarded<std::uint64_t> bound_bytes_{0};  // Locked during a write.
  };

  // `directory` must exist, and no other process may use it. Without a usable file, no session has a bound.
  SessionMarks(FileSystem& file_system, const std::filesystem::path& directory);

  // Returns nothing unless an earlier process had the session, and the file still has it.
  [[nodiscard]] std::optional<std::uint64_t> find_former_bound(std::uint64_t session_id) const;

 private:
  void run_operation(const std::function<void()>& operation);
  void write_bound(std::uint64_t sequence_number, std::uint64_t session_id, std::uint64_t bound_bytes, bool is_synced);

  std::unique_ptr<File> file_;
  std::map<std::uint64_t, std::uint64_t> former_bounds_;
  std::atomic<std::uint64_t> last_sequence_number_ = 0;
  std::atomic<bool> has_failed_ = false;
};

}  // namespace coreset
