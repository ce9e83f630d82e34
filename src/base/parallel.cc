#include "base/parallel.h"

#include <tbb/global_control.h>
#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <atomic>
#include <optional>

namespace coreset {
namespace {

std::atomic<bool> is_single_threaded = false;

}  // namespace

void set_thread_count(std::size_t thread_count) {
  static std::optional<tbb::global_control> control;
  control.reset();
  is_single_threaded = thread_count == 1;
  if (thread_count > 1) control.emplace(tbb::global_control::max_allowed_parallelism, thread_count);
}

void run_parallel(std::size_t count, const std::function<void(std::size_t)>& body) {
  if (count <= 1 || is_single_threaded) {
    for (std::size_t index = 0; index < count; ++index) body(index);
    return;
  }
  tbb::this_task_arena::isolate([&] { tbb::parallel_for(std::size_t{0}, count, body); });
}

}  // namespace coreset
