#include "relay/prefetch_queue.h"

#include <boost/scope/scope_exit.hpp>

namespace coreset {
namespace {

// The request that opens the queue may have been lost. A prefetch saves little after a longer one.
constexpr Milliseconds kOpenTimeout{5000};

}  // namespace

void PrefetchQueue::leave_pending_phase(Phase phase) {
  const auto state = state_.lock();
  if (state->phase == Phase::kPending) state->phase = phase;
  state->signal.notify_waiters();
}

void PrefetchQueue::open_queue() { leave_pending_phase(Phase::kOpen); }

void PrefetchQueue::close_unopened_queue() { leave_pending_phase(Phase::kClosed); }

void PrefetchQueue::close_queue() {
  const auto state = state_.lock();
  state->phase = Phase::kClosed;
  state->signal.notify_waiters();
}

bool PrefetchQueue::run_call(std::uint64_t rank, const std::function<void()>& body) {
  const Milliseconds deadline = runtime_.get_monotonic_time() + kOpenTimeout;
  auto state = state_.lock();
  const auto position = state->ranks.insert(rank);
  const boost::scope::scope_exit remove_rank([&] {
    if (!state.owns_lock()) state.lock();
    state->ranks.erase(position);
    state->signal.notify_waiters();
  });
  while (state->phase != Phase::kOpen || position != state->ranks.begin()) {
    const Milliseconds timeout = state->phase == Phase::kOpen ? kOpenTimeout : deadline - runtime_.get_monotonic_time();
    if (state->phase == Phase::kClosed || timeout <= Milliseconds(0)) return false;
    state->signal.wait_for_change(state, runtime_, timeout);
  }
  state.unlock();
  boost::scope::scope_exit close_after_failure([this] { close_queue(); });
  body();
  close_after_failure.set_active(false);
  return true;
}

}  // namespace coreset
