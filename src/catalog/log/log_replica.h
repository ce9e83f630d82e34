#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <set>

#include "base/runtime.h"
#include "catalog/log/log_storage.h"

namespace coreset {

// One replica of the catalog log. Performs I/O only through its storage. Thread-safe.
//
// Invariant: what a reply to KIND_SEAL or KIND_APPEND accepts is durable. The promise of one ID never decreases.
class LogReplica {
 public:
  // Loads the state at the first request. The references must outlive the object.
  LogReplica(LogStorage& storage, Runtime& runtime) : storage_(storage), runtime_(runtime) {}

  // Repeating a request is safe. Throws the storage's errors, and kInvalidArgument for a malformed request. After
  // kDataLoss, the next request loads the state again.
  [[nodiscard]] proto::LogReply handle_request(const proto::LogRequest& request);

 private:
  void load_state();
  void store_state();
  // Returns whether the request is accepted.
  bool apply_request(const proto::LogRequest& request, proto::LogReply& reply);
  bool append_entries(const proto::LogRequest& request);
  // Follows an accepted `request`. A failure of the storage only defers it.
  void compact_entries(const proto::LogRequest& request);

  LogStorage& storage_;
  Runtime& runtime_;
  std::mutex mutex_;
  std::optional<ReplicaState> state_;
  // How many leading entries of state_ the storage has.
  std::uint64_t stored_count_ = 0;
  // Whether the storage may differ from state_.
  bool is_dirty_ = false;
  // The entries whose removed attachments the storage may still have, and when it may next be asked to delete them.
  std::set<std::uint64_t> uncompacted_indexes_;
  Milliseconds compaction_time_ = Milliseconds::min();
};

}  // namespace coreset
