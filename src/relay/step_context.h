#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "base/error.h"
#include "base/guarded.h"
#include "base/runtime.h"
#include "proto/protocol.pb.h"
#include "relay/prefetch_queue.h"
#include "relay/region_sites.h"
#include "relay/site_client.h"
#include "relay/slice_store.h"

namespace coreset {

// What a step caches between requests. Only the step's own file defines State. Thread-safe.
template <typename State>
class StepState {
 public:
  StepState() = default;
  // `is_damaged` must outlive the object.
  explicit StepState(const std::atomic<bool>* is_damaged) : is_damaged_(is_damaged) {}

  // Default-constructs the state on first use. The lock may be held while sites are called. Throws kDataLoss once
  // `is_damaged` is set.
  Locked<State> lock() {
    std::unique_lock lock(mutex_);
    if (!state_) state_ = std::make_shared<State>();
    lock.unlock();
    Locked<State> state(mutex_, *state_);
    if (is_damaged_ != nullptr && *is_damaged_)
      throw Error(ErrorCode::kDataLoss, "an earlier request has met a damaged slice");
    return state;
  }

 private:
  const std::atomic<bool>* is_damaged_ = nullptr;
  std::mutex mutex_;
  std::shared_ptr<State> state_;
};

// One job's states under one setup. A state may refer to those before it, and its lock may be held while theirs are
// taken.
struct JobStates {
  // Set if a step has met a damaged slice, and so may have left its state half updated. The next request then gets new
  // states, as after a restart.
  std::atomic<bool> is_damaged = false;
  StepState<struct PinState> pin{&is_damaged};
  StepState<struct ScanState> scan{&is_damaged};
  StepState<struct SampleState> sample{&is_damaged};
  StepState<struct AnchorState> anchors{&is_damaged};
  StepState<struct CoresetState> coreset{&is_damaged};
  StepState<struct ProvisionalAnchorState> provisional_anchors{&is_damaged};
  StepState<struct ProvisionalState> provisional{&is_damaged};
  StepState<struct RefineState> refine{&is_damaged};
};

// The states that all jobs of a relay process share.
struct SharedStates {
  SliceStore slice_store;
  SessionMarks* session_marks = nullptr;
  EntryCache entry_cache{std::size_t{256} << 20};
  StepState<class SentParts> sent_parts;
};

// What the handler of one request may use. All but `request`, `log` and `access` live as long as `states`, and so do
// the log's entries.
struct StepContext {
  // Returns the last entry of that kind, or null.
  [[nodiscard]] const proto::RelayLogEntry* find_entry(proto::RelayLogEntry::EntryCase kind) const;
  // These throw kInvalidArgument if the log has no such entry.
  [[nodiscard]] const proto::RelayLogEntry& get_entry(proto::RelayLogEntry::EntryCase kind) const;
  [[nodiscard]] const RegionSites& get_sites() const;

  const proto::RelayRequest& request;
  // The prefix of the job's log on which the request is evaluated, from its last setup on.
  std::vector<const proto::RelayLogEntry*> log;
  const RegionSites* sites = nullptr;  // Of the last setup in `log`.
  SiteAccess access;
  SiteClient& client;
  Runtime& runtime;
  JobStates& states;
  SharedStates& shared_states;
  PrefetchQueue& prefetch_queue;
};

}  // namespace coreset
