#include "base/runtime.h"

#include <gtest/gtest.h>
#include <pthread.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <latch>
#include <set>
#include <thread>

#include "base/task_context.h"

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

// No stack of this size fits the address space, so pthread_create fails as it does at the host's limit.
constexpr std::size_t kUnavailableStackBytes = std::size_t{1} << 60;

// Returns the previous size.
std::size_t exchange_default_stack_size(std::size_t size_bytes) {
  pthread_attr_t attributes;
  pthread_getattr_default_np(&attributes);
  std::size_t previous_bytes = 0;
  pthread_attr_getstacksize(&attributes, &previous_bytes);
  pthread_attr_setstacksize(&attributes, size_bytes);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
  return previous_bytes;
}

TEST(RuntimeTest, ConcurrentCallsUseFewerTasksAtTheThreadLimit) {
  constexpr std::size_t kCallCount = 1000;
  std::atomic<std::size_t> call_count = 0;
  const std::size_t stack_bytes = exchange_default_stack_size(kUnavailableStackBytes);
  EXPECT_THROW(std::jthread([] {}), std::system_error);
  EXPECT_NO_THROW(
      run_concurrently(get_system_runtime(), kCallCount, kCallCount, [&](std::size_t /*index*/) { ++call_count; }));
  exchange_default_stack_size(stack_bytes);
  EXPECT_EQ(call_count, kCallCount);
}

TEST(RuntimeTest, TaskWaitsAtTheThreadLimit) {
  const auto progress = std::make_shared<ProgressCounter>();
  const TaskScope scope({.progress = progress});
  std::atomic<std::size_t> stack_bytes = 0;
  const std::jthread raise_limit([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested() && (stack_bytes == 0 || progress->get_value() == 0)) std::this_thread::yield();
    exchange_default_stack_size(stack_bytes);
  });
  stack_bytes = exchange_default_stack_size(kUnavailableStackBytes);
  bool has_run = false;
  get_system_runtime().start_task([&] { has_run = true; }).wait();
  EXPECT_TRUE(has_run);
}

}  // namespace
}  // namespace coreset
