#include "job_store/connection_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <stdexcept>
#include <thread>

#include "base/runtime.h"

namespace coreset {
namespace {

TEST(ConnectionPoolTest, EveryCallerOfABurstGetsOneOfFourConnectionsAlsoAfterFailures) {
  constexpr std::size_t kBurstCount = 200;
  constexpr std::size_t kCallerCount = 12;
  ConnectionPool<int> pool;
  std::atomic<int> open_count = 0;
  std::atomic<std::size_t> call_count = 0;
  const auto connect = [] { return std::make_unique<int>(); };
  for (std::size_t burst = 0; burst < kBurstCount; ++burst) {
    EXPECT_THROW(pool.use_connection(connect, [](int&) { throw std::runtime_error("lost"); }), std::runtime_error);
    run_concurrently(get_system_runtime(), kCallerCount, kCallerCount, [&](std::size_t /*index*/) {
      pool.use_connection(connect, [&](int& /*connection*/) {
        EXPECT_LE(++open_count, ConnectionPool<int>::kMaxConnectionCount);
        std::this_thread::yield();
        --open_count;
        ++call_count;
      });
    });
  }

  EXPECT_EQ(call_count, kBurstCount * kCallerCount);
}

}  // namespace
}  // namespace coreset
