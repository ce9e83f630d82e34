#include "coordinator/relay_client/window_factor.h"

#include <algorithm>
#include <utility>

namespace coreset {
namespace {

// Leaves a window just above the bandwidth-delay product.
constexpr double kMinValue = 0.62;
constexpr double kDecrease = 0.85;
constexpr double kIncrease = 1.005;
constexpr double kMinRelativeRate = 0.9;

}  // namespace

void WindowFactor::record_range(Milliseconds duration, double bytes_per_ms, Milliseconds min_round_trip,
                                double target_latency_ms) {
  durations_.push_back(duration);
  rate_sum_ += bytes_per_ms;
  if (durations_.size() < batch_size_) return;
  const auto [shortest, longest] = std::ranges::minmax(std::exchange(durations_, {}));
  max_rate_sum_ = value_ < 1 ? std::max(max_rate_sum_, rate_sum_) : rate_sum_;
  // In an overflowing queue, every range waits and some wait for a retransmission. Paced connections with random loss
  // look the same, but there a smaller window lowers the rate, from which the window is computed in turn.
  const bool may_overflow =
      5 * shortest > 6 * min_round_trip && static_cast<double>(longest.count()) > 2 * target_latency_ms;
  const bool has_rate_fallen = std::exchange(rate_sum_, 0) < kMinRelativeRate * max_rate_sum_;
  const double change = may_overflow ? kDecrease : kIncrease;
  value_ = std::clamp(has_rate_fallen ? value_ / kDecrease : value_ * change, kMinValue, 1.0);
}

}  // namespace coreset
