#include "job_store/connection_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <chrono>
#include <functional>
#include <stdexcept>
#include <thread>

#include "base/runtime.h"

namespace coreset {
namespace {

using Clock = std::chrono::steady_clock;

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

void spin_for(std::chrono::nanoseconds duration) {
  for (const auto end_time = Clock::now() + duration; Clock::now() < end_time;) {
  }
}

// Holds `slot_count` slots during `body`.
void use_slots(ConnectionPool<int>& pool, int slot_count, const std::function<void()>& body) {
  pool.use_connection([] { return std::make_unique<int>(); },
                      [&](int& /*connection*/) { slot_count == 1 ? body() : use_slots(pool, slot_count - 1, body); });
}

TEST(ConnectionPoolTest, ThreadThatLosesTheRaceForTheLastSlotWakesUp) {
  constexpr std::int64_t kEnd = -1;
  ConnectionPool<int> pool;
  std::atomic<std::int64_t> started_count = 0;
  std::atomic<std::int64_t> ended_count = 0;
  const std::jthread competitor([&] {
    while (started_count != kEnd) {
      if (started_count <= ended_count) continue;
      use_slots(pool, 1, [] {});
      ++ended_count;
    }
  });
  for (const auto end_time = Clock::now() + std::chrono::seconds(8); Clock::now() < end_time;) {
    use_slots(pool, ConnectionPool<int>::kMaxConnectionCount - 1, [&] {
      const std::int64_t index = ++started_count;
      spin_for(std::chrono::nanoseconds(index % 199));
      use_slots(pool, 1, [&] { spin_for(std::chrono::nanoseconds(index * 37 % 8000)); });
    });
    for (const auto deadline = Clock::now() + std::chrono::seconds(30); ended_count < started_count;) {
      if (Clock::now() < deadline) continue;
      ADD_FAILURE() << "a thread waits although every slot is free, at started_count=" << started_count;
      use_slots(pool, ConnectionPool<int>::kMaxConnectionCount, [] {});  // Wakes it.
      break;
    }
  }
  started_count = kEnd;
}

}  // namespace
}  // namespace coreset
