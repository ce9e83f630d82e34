#include "base/rate_limiter.h"

#include <gtest/gtest.h>

namespace coreset {
namespace {

class VirtualRuntime final : public Runtime {
 public:
  Milliseconds get_monotonic_time() override { return time; }
  Milliseconds get_unix_time() override { return time; }
  void sleep_for(Milliseconds duration, std::stop_token /*stop_token*/) override { time += duration; }
  std::shared_future<void> start_task(std::function<void()> /*task*/) override { return {}; }
  std::uint64_t generate_identifier() override { return 1; }

  Milliseconds time = std::chrono::hours(1);
};

TEST(RateLimiterTest, KeepsTheRateWhileTheCallerWorksAndAllowsNoBurstAfterIdleTime) {
  VirtualRuntime runtime;
  RateLimiter limiter;
  for (int round = 0; round < 2; ++round) {
    const Milliseconds start_time = runtime.time += std::chrono::hours(1);
    for (int chunk = 0; chunk < 100; ++chunk) {
      limiter.wait_for_bytes(runtime, 4 << 20, 40);
      runtime.time += Milliseconds(60);
    }
    EXPECT_NEAR((runtime.time - start_time).count(), 10'000, 250);
  }
}

}  // namespace
}  // namespace coreset
