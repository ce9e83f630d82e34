#include "base/parallel.h"

#include <tbb/global_control.h>
#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>
#include <tbb/task_group.h>

#include <atomic>
#include <exception>
#include <optional>
#include <vector>

#include "base/runtime.h"
#include "base/task_context.h"

namespace coreset {
namespace {

std::atomic<bool> is_single_threaded = false;

void run_iterations(const TaskContext& context, std::size_t begin, std::size_t end,
                    const std::function<void(std::size_t)>& body) {
  struct ContextRestorer {
    ~ContextRestorer() { exchange_task_context(previous); }
    const TaskContext* previous;
  };
  const ContextRestorer restorer{exchange_task_context(&context)};
  for (std::size_t index = begin; index < end; ++index) {
    report_progress();
    body(index);
  }
}

}  // namespace

void set_thread_count(std::size_t thread_count) {
  static std::optional<tbb::global_control> control;
  control.reset();
  is_single_threaded = thread_count == 1;
  if (thread_count > 1) control.emplace(tbb::global_control::max_allowed_parallelism, thread_count);
}

std::size_t get_thread_count() {
  return is_single_threaded ? 1 : tbb::global_control::active_value(tbb::global_control::max_allowed_parallelism);
}

void run_parallel(std::size_t count, const std::function<void(std::size_t)>& body) {
  const TaskContext& context = get_task_context();
  if (count <= 1 || is_single_threaded) {
    run_iterations(context, 0, count, body);
    return;
  }
#ifdef __SANITIZE_THREAD__
  // TBB is not instrumented, so ThreadSanitizer would see none of its synchronization. Plain threads let it check the
  // loop bodies without suppressions.
  run_concurrently(get_system_runtime(), count, 3,
                   [&](std::size_t index) { run_iterations(context, index, index + 1, body); });
#else
  // By default a loop joins the group of the enclosing loop, and returns normally but unfinished when that one fails.
  tbb::task_group_context group(tbb::task_group_context::isolated);
  using Range = tbb::blocked_range<std::size_t>;
  const auto run_range = [&](const Range& range) { run_iterations(context, range.begin(), range.end(), body); };
  tbb::this_task_arena::isolate([&] { tbb::parallel_for(Range(0, count), run_range, group); });
#endif
}

void run_parallel_in_order(std::size_t count, std::size_t max_concurrency,
                           const std::function<void(std::size_t index, std::size_t worker_index)>& body) {
  std::vector<std::exception_ptr> failures(count);
  std::atomic<std::size_t> next_index = 0;
  run_parallel(std::min(count, max_concurrency), [&](std::size_t worker_index) {
    for (std::size_t index = next_index++; index < count; index = next_index++) {
      try {
        body(index, worker_index);
      } catch (...) {
        failures[index] = std::current_exception();
        next_index = count;
      }
    }
  });
  for (const std::exception_ptr& failure : failures) {
    if (failure) std::rethrow_exception(failure);
  }
}

}  // namespace coreset
