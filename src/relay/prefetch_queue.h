#pragma once

#include <cstdint>
#include <functional>
#include <set>

#include "base/guarded.h"
#include "base/runtime.h"
#include "catalog/log/change_signal.h"

namespace coreset {

// Holds a session's prefetch calls until the relay has the reservoir, and then runs one at a time, so that the link
// carries the first payload while the relay computes the others. See PrepareCall.prefetch_rank. Thread-safe.
class PrefetchQueue {
 public:
  explicit PrefetchQueue(Runtime& runtime) : runtime_(runtime) {}

  // Lets the calls run, unless the queue is closed.
  void open_queue();
  // Refuses the waiting calls and all later ones.
  void close_queue();
  // Closes the queue unless it has been opened.
  void close_unopened_queue();

  // Runs `body` once no call of a lower rank is waiting or running. Returns false instead if the queue is closed, or is
  // not opened within a few seconds. An exception of `body` closes the queue.
  [[nodiscard]] bool run_call(std::uint64_t rank, const std::function<void()>& body);

 private:
  enum class Phase : std::uint8_t { kPending, kOpen, kClosed };

  struct State {
    Phase phase = Phase::kPending;
    std::multiset<std::uint64_t> ranks;
    ChangeSignal signal;
  };

  void leave_pending_phase(Phase phase);

  Runtime& runtime_;
  Guarded<State> state_;
};

}  // namespace coreset
