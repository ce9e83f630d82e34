#include "base/parallel.h"

#include <gtest/gtest.h>
#include <tbb/task_arena.h>

#include <atomic>
#include <optional>
#include <thread>

#include "base/error.h"
#include "base/runtime.h"
#include "base/task_context.h"

namespace coreset {
namespace {

constexpr int kThreadCount = 4;

// Runs `body` with kThreadCount compute threads, whatever the core count, and returns the code of its Error.
std::optional<ErrorCode> run_with_threads(const std::function<void()>& body) {
  set_thread_count(kThreadCount);
  try {
    tbb::task_arena(kThreadCount).execute(body);
  } catch (const Error& error) {
    return error.get_code();
  }
  return std::nullopt;
}

TEST(ParallelTest, NestedLoopFinishesWhenSiblingThrows) {
  constexpr std::size_t kIterationCount = 1000;
  std::atomic<bool> has_started = false;
  std::atomic<bool> is_throwing = false;
  std::atomic<std::size_t> iteration_count = 0;
  const auto run_outer_iteration = [&](std::size_t index) {
    if (index == 0) {
      has_started.wait(false);
      is_throwing = true;
      is_throwing.notify_all();
      throw Error(ErrorCode::kDataLoss, "injected failure");
    }
    run_parallel(kIterationCount, [&](std::size_t /*index*/) {
      has_started = true;
      has_started.notify_all();
      is_throwing.wait(false);
      std::this_thread::sleep_for(std::chrono::microseconds(200));
      ++iteration_count;
    });
  };

  EXPECT_EQ(run_with_threads([&] { run_parallel(2, run_outer_iteration); }), ErrorCode::kDataLoss);
  EXPECT_EQ(iteration_count, kIterationCount);
}

TEST(ParallelTest, StopTokenThrowsFromLoopsNestedInTasksAndLoops) {
  std::stop_source stop_source;
  std::atomic<std::size_t> iteration_count = 0;
  std::atomic<std::size_t> returned_loop_count = 0;
  const auto run_nested_loops = [&](std::size_t /*index*/) {
    run_parallel(8, [&](std::size_t /*index*/) {
      run_parallel(1'000'000, [&](std::size_t /*index*/) {
        if (++iteration_count >= 1000) stop_source.request_stop();
      });
      ++returned_loop_count;
    });
  };

  EXPECT_EQ(run_with_threads([&] {
              const TaskScope scope({.stop_token = stop_source.get_token()});
              run_concurrently(get_system_runtime(), 2, 2, run_nested_loops);
            }),
            ErrorCode::kCancelled);
  EXPECT_EQ(returned_loop_count, 0);
  EXPECT_LT(iteration_count, 1100);
  // The compute threads keep nothing of the cancelled context.
  EXPECT_EQ(run_with_threads([] { run_parallel(100'000, [](std::size_t /*index*/) {}); }), std::nullopt);
}

TEST(ParallelTest, OuterCounterFollowsLoopsOfInnerScope) {
  const auto outer_progress = std::make_shared<ProgressCounter>();
  const TaskScope outer_scope({.progress = outer_progress});
  const TaskScope inner_scope({.progress = std::make_shared<ProgressCounter>()});
  const std::uint64_t initial_value = outer_progress->get_value();
  EXPECT_EQ(outer_progress->get_value(), initial_value);

  run_parallel(4, [](std::size_t /*index*/) {});

  EXPECT_NE(outer_progress->get_value(), initial_value);
}

}  // namespace
}  // namespace coreset
