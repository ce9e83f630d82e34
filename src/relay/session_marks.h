#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/guarded.h"
#include "proto/protocol.pb.h"
#include "storage/file_system/file_system.h"

namespace coreset {

// A file of upper bounds on the bytes that a relay's latest sessions have exchanged with sites. After a restart, the
// coordinator charges a lost session's bound instead of everything that it had allowed that session. A file that
// was rolled back has too low a bound, which the sites' MarkWitness reveals. Thread-safe.
class SessionMarks {
 public:
  struct Bound {
    std::uint64_t size_bytes = 0;
    std::uint32_t raise_count = 0;
  };

  // One session's bound. Thread-safe.
  class Mark {
   public:
    // `marks` must outlive the object. Records nothing if it is null or has failed.
    Mark(SessionMarks* marks, std::uint64_t session_id);

    // Returns once the durable bound is at least get_size_bytes(), and keeps it within two steps of that. Returns
    // its version. Throws kUnavailable if the mark has failed.
    proto::MarkVersion cover_bytes(const std::function<std::uint64_t()>& get_size_bytes, std::uint64_t step_bytes);

    // Whether the file may have a bound that cannot be raised. Another session must then replace this one.
    [[nodiscard]] bool has_failed() const { return marks_ != nullptr && marks_->has_failed_; }

   private:
    SessionMarks* const marks_;
    const std::uint64_t session_id_;
    const std::uint32_t sequence_number_;
    Guarded<Bound> bound_{Bound{0, 0}};  // Locked during a write.
  };

  // `directory` must exist, and no other process may use it. Without a usable file, no session has a bound.
  SessionMarks(FileSystem& file_system, const std::filesystem::path& directory);

  // Returns nothing unless an earlier process had the session, and the file still has it.
  [[nodiscard]] std::optional<Bound> find_former_bound(std::uint64_t session_id) const;

 private:
  void run_operation(const std::function<void()>& operation);
  void write_bound(std::uint32_t sequence_number, std::uint64_t session_id, const Bound& bound, bool is_synced);

  std::unique_ptr<File> file_;
  std::map<std::uint64_t, Bound> former_bounds_;
  std::atomic<std::uint32_t> last_sequence_number_ = 0;
  std::atomic<bool> has_failed_ = false;
};

}  // namespace coreset
