#include "coordinator/relay_client/window_factor.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

namespace coreset {
namespace {

constexpr std::size_t kBatchSize = 24;
constexpr double kLinkRate = 2500;
constexpr double kTargetLatencyMs = 300;

// Returns the mean rate of a long transfer. Ranges take `duration_ms`, and one per batch waits for a retransmission.
double simulate_transfer(WindowFactor& factor, int duration_ms) {
  constexpr int kBatchCount = 200;
  std::deque<double> rates(4, kLinkRate);
  double rate_sum = 0;
  for (int batch = 0; batch < kBatchCount; ++batch) {
    const double window_bytes = std::ranges::max(rates) * kTargetLatencyMs * factor.get_value();
    rates.pop_front();
    rate_sum += rates.emplace_back(std::min(kLinkRate, window_bytes / duration_ms));
    for (std::size_t range = 0; range < kBatchSize; ++range)
      factor.record_range(Milliseconds(range == 0 ? 900 : duration_ms), rates.back(), Milliseconds(150),
                          kTargetLatencyMs);
  }
  return rate_sum / kBatchCount;
}

TEST(WindowFactorTest, WindowShrinksWhileTheLinkStaysFull) {
  WindowFactor factor(kBatchSize);
  EXPECT_EQ(simulate_transfer(factor, /*duration_ms=*/185), kLinkRate);
  EXPECT_LT(factor.get_value(), 0.7);
}

TEST(WindowFactorTest, RandomLossOnPacedConnectionsKeepsMostOfTheRate) {
  WindowFactor factor(kBatchSize);
  EXPECT_GT(simulate_transfer(factor, /*duration_ms=*/250), 0.8 * kLinkRate);
}

}  // namespace
}  // namespace coreset
