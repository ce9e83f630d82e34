#include "coordinator/relay_client/link_window.h"

#include <algorithm>
#include <boost/scope/scope_exit.hpp>
#include <utility>

namespace coreset {
namespace {

// Within the congestion window that a loss-based algorithm keeps at 1% packet loss.
constexpr std::uint64_t kMinRangeBytes = 16 << 10;
constexpr std::uint64_t kMaxRangeBytes = 1 << 20;
constexpr std::uint64_t kMinInlineBytes = 2 * kMinRangeBytes;
constexpr std::size_t kRateSampleCount = 4 * LinkWindow::kMaxConnectionCount;
constexpr Milliseconds kInitialRoundTrip{150};
// Covers the scheduling delays of both hosts.
constexpr double kLatencySlackMs = 40;
// Ranges start at up to this multiple of the measured rate, since a whole window at once overflows a short queue.
constexpr double kPacingFactor = 1.5;

double compute_rate(std::uint64_t size_bytes, Milliseconds duration) {
  return static_cast<double>(size_bytes) / static_cast<double>(duration.count() + 1);
}

}  // namespace

double LinkWindow::State::get_target_latency_ms() const {
  return 1.75 * static_cast<double>(min_round_trip.value_or(kInitialRoundTrip).count()) + kLatencySlackMs;
}

std::uint64_t LinkWindow::State::get_window_bytes() const {
  return std::max(2 * kMinRangeBytes, static_cast<std::uint64_t>(std::ranges::max(link_rates) *
                                                                 get_target_latency_ms() * window_factor.get_value()));
}

std::uint64_t LinkWindow::State::get_range_bytes() const {
  return std::clamp(get_window_bytes() / kMaxConnectionCount, kMinRangeBytes, kMaxRangeBytes);
}

// Follows the window, which has a minimum, whereas an outage reduces link_rates without bound.
double LinkWindow::State::get_pacing_rate() const {
  return kPacingFactor * static_cast<double>(get_window_bytes()) /
         (get_target_latency_ms() * window_factor.get_value());
}

bool LinkWindow::State::can_start_range(std::uint64_t rank) const {
  return open_call_count < kMaxConnectionCount && open_bytes < get_window_bytes() &&
         (preceding_ranks.empty() || rank <= *preceding_ranks.begin());
}

void LinkWindow::State::wake_next_task() const {
  if (!waiting_tasks.empty() && can_start_range(waiting_tasks.begin()->first))
    waiting_tasks.begin()->second->notify_one();
}

void LinkWindow::State::record_round_trip(Milliseconds duration) {
  min_round_trip = std::min(min_round_trip.value_or(duration), duration);
}

void LinkWindow::State::record_rate(double bytes_per_ms) {
  link_rates.push_back(bytes_per_ms);
  if (link_rates.size() > kRateSampleCount) link_rates.pop_front();
}

std::uint64_t LinkWindow::get_inline_limit() const {
  const auto state = state_.lock();
  // On a busy link, one connection gets only its share.
  if (state->open_call_count > 0) return kMinInlineBytes;
  return std::clamp(static_cast<std::uint64_t>(state->connection_rate * state->get_target_latency_ms()),
                    kMinInlineBytes, kMaxRangeBytes);
}

std::uint64_t LinkWindow::get_first_range_bytes() const { return std::max(kMinInlineBytes, get_inline_limit() / 8); }

void LinkWindow::record_inline_call(std::uint64_t size_bytes, Milliseconds duration) {
  const auto state = state_.lock();
  if (size_bytes >= kMinInlineBytes && state->open_call_count == 0 && state->min_round_trip &&
      duration >= *state->min_round_trip) {
    const double rate = compute_rate(size_bytes, duration - *state->min_round_trip);
    // A message that fits the congestion window says little about a much larger one.
    const double max_rate = 4 * static_cast<double>(size_bytes) / state->get_target_latency_ms();
    state->connection_rate = std::min(rate, std::max(state->connection_rate, max_rate));
    // A link may pass one message as a burst, so this rate serves only until ranges have measured it.
    if (state->link_rates.size() < kRateSampleCount)
      state->record_rate(std::min(rate, max_rate * kMaxConnectionCount / 4));
  }
  state->record_round_trip(duration);
}

void LinkWindow::record_interruption() {
  const Milliseconds now = runtime_.get_monotonic_time();
  const auto state = state_.lock();
  // One fault breaks all open calls.
  if (state->interruption_time && now - *state->interruption_time <= state->min_round_trip.value_or(kInitialRoundTrip))
    return;
  state->interruption_time = now;
  state->connection_rate /= 2;
  if (std::exchange(state->has_delivered_since_interruption, false)) return;
  for (double& rate : state->link_rates) rate /= 2;
}

void LinkWindow::run_with_precedence(std::uint64_t rank, const std::function<void()>& body) {
  const auto position = state_.lock()->preceding_ranks.insert(rank);
  const boost::scope::scope_exit remove_rank([&] {
    const auto state = state_.lock();
    state->preceding_ranks.erase(position);
    state->wake_next_task();
  });
  body();
}

void LinkWindow::transfer_ranges(std::uint64_t rank, std::size_t max_connection_count, std::vector<ByteRange>& missing,
                                 const std::function<RangeOutcome(ByteRange)>& move_range) {
  bool has_ended = false;  // Guarded by state_, like `missing`.
  std::condition_variable state_changed;
  const auto move_next_range = [&] {
    auto state = state_.lock();
    const auto position = state->waiting_tasks.emplace(rank, &state_changed);
    state_changed.wait(state, [&] {
      return has_ended || missing.empty() ||
             (rank == state->waiting_tasks.begin()->first && state->can_start_range(rank));
    });
    state->waiting_tasks.erase(position);
    if (has_ended || missing.empty()) {
      state->wake_next_task();
      return false;
    }

    ByteRange& remainder = missing.back();
    const ByteRange range{remainder.offset, std::min(remainder.size_bytes, state->get_range_bytes())};
    remainder = {range.offset + range.size_bytes, remainder.size_bytes - range.size_bytes};
    if (remainder.size_bytes == 0) missing.pop_back();
    if (missing.empty()) state_changed.notify_all();
    state->open_bytes += range.size_bytes;
    ++state->open_call_count;
    state->wake_next_task();
    const auto now_ms = static_cast<double>(runtime_.get_monotonic_time().count());
    const double start_ms = state->open_call_count > 1 ? std::max(now_ms, state->next_start_ms) : now_ms;
    state->next_start_ms = start_ms + static_cast<double>(range.size_bytes) / state->get_pacing_rate();
    std::uint64_t initial_delivered_bytes = state->delivered_bytes;
    state.unlock();

    RangeOutcome outcome;
    const boost::scope::scope_exit close_call([&] {
      state.lock();
      state->open_bytes -= range.size_bytes;
      --state->open_call_count;
      if (outcome.size_bytes < range.size_bytes) {
        missing.push_back({range.offset + outcome.size_bytes, range.size_bytes - outcome.size_bytes});
      }
      has_ended |= outcome.size_bytes == 0;
      if (outcome.size_bytes > 0) {
        state->delivered_bytes += outcome.size_bytes;
        state->has_delivered_since_interruption = true;
        state->record_round_trip(outcome.duration);
        // Ranges tend to end together, so a quick one sees more bytes arrive than the link carried meanwhile.
        state->mean_range_duration += (outcome.duration - state->mean_range_duration) / 4;
        state->record_rate(compute_rate(state->delivered_bytes - initial_delivered_bytes,
                                        std::max(outcome.duration, state->mean_range_duration)));
        state->window_factor.record_range(outcome.duration, state->link_rates.back(), state->min_round_trip.value(),
                                          state->get_target_latency_ms());
      }
      if (has_ended) state_changed.notify_all();
      state->wake_next_task();
    });
    if (const Milliseconds delay(static_cast<std::int64_t>(start_ms - now_ms)); delay.count() > 0) {
      runtime_.sleep_for(delay, {});
      initial_delivered_bytes = state_.lock()->delivered_bytes;
    }
    outcome = move_range(range);
    return true;
  };

  std::uint64_t missing_bytes = 0;
  for (const ByteRange& range : missing) missing_bytes += range.size_bytes;
  const std::size_t task_count =
      std::min(max_connection_count, missing.size() + missing_bytes / state_.lock()->get_range_bytes());
  run_concurrently(runtime_, task_count, task_count, [&](std::size_t /*index*/) {
    while (move_next_range()) {
    }
  });
}

}  // namespace coreset
