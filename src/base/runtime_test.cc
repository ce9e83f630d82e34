#include "base/runtime.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <latch>
#include <set>

namespace coreset {
namespace {

TEST(RuntimeTest, ConcurrentCallsRunTogetherAndReuseTheirThreads) {
  constexpr std::size_t kRoundCount = 200;
  std::set<pid_t> all_thread_ids;
  for (std::size_t round = 0; round < kRoundCount; ++round) {
    std::array<pid_t, 8> thread_ids{};
    std::latch all_running(thread_ids.size());
    run_concurrently(get_system_runtime(), thread_ids.size(), thread_ids.size(), [&](std::size_t index) {
      thread_ids[index] = gettid();
      all_running.arrive_and_wait();
    });
    all_thread_ids.insert_range(thread_ids);
  }
  EXPECT_LT(all_thread_ids.size(), kRoundCount);
}

}  // namespace
}  // namespace coreset
