#pragma once

#include <cstdint>
#include <functional>

#include "catalog/log_payload.h"
#include "proto/job.pb.h"

namespace coreset {

// The log of the catalog, as seen by a leader that has recovered it. Payloads are opaque. Thread-safe.
//
// Invariant: an appended entry keeps its index. It commits after all earlier ones, or this leader commits nothing more.
// Every method throws kFenced once a later leader is known.
class CatalogLog {
 public:
  using EntryVisitor = std::function<void(std::uint64_t index, const LogPayload& payload)>;

  virtual ~CatalogLog() = default;

  // Passes each committed payload to `visit_entry`, in order. Omits the log's own entries, so indexes have gaps.
  virtual void replay_entries(const EntryVisitor& visit_entry) = 0;

  // Queues an entry and returns its position, without any I/O. Concurrent entries commit in one batch. While earlier
  // entries cannot commit, throws as wait_for_commit does, and queues nothing.
  virtual proto::LogPosition append_entry(LogPayload payload) = 0;

  // Returns once the entry at `index` is committed. Throws kUnavailable without a quorum, or kResourceExhausted if a
  // full disk is the cause. The entry may then still commit.
  virtual void wait_for_commit(std::uint64_t index) = 0;

  // Returns once a round that began after this call has shown that no later leader exists. Throws like wait_for_commit.
  virtual void confirm_leadership() = 0;

  // These perform no I/O, and do not throw.
  [[nodiscard]] virtual proto::LogPosition get_committed_position() const = 0;
  // Whether this leader's log, including its queued entries, has that entry. True for index 0.
  [[nodiscard]] virtual bool has_position(const proto::LogPosition& position) const = 0;
  // Of the leader that began the log.
  [[nodiscard]] virtual std::uint64_t get_first_epoch() const = 0;
};

}  // namespace coreset
