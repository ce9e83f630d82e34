#include "base/runtime.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <exception>
#include <mutex>
#include <random>
#include <vector>

#include "base/task_context.h"

namespace coreset {
namespace {

class SystemRuntime final : public Runtime {
 public:
  Milliseconds get_monotonic_time() override {
    return std::chrono::duration_cast<Milliseconds>(std::chrono::steady_clock::now().time_since_epoch());
  }

  Milliseconds get_unix_time() override {
    return std::chrono::duration_cast<Milliseconds>(std::chrono::system_clock::now().time_since_epoch());
  }

  void sleep_for(Milliseconds duration, std::stop_token stop_token) override {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  }

  std::shared_future<void> start_task(std::function<void()> task) override {
    auto run_task = [context = get_task_context(), task = std::move(task)] {
      const TaskScope scope(context);
      task();
    };
    return std::async(std::launch::async, std::move(run_task)).share();
  }

  std::uint64_t generate_identifier() override {
    std::random_device device;
    return std::uniform_int_distribution<std::uint64_t>(1)(device);
  }
};

}  // namespace

Runtime& get_system_runtime() {
  static SystemRuntime runtime;
  return runtime;
}

void run_concurrently(Runtime& runtime, std::size_t count, std::size_t task_count,
                      const std::function<void(std::size_t)>& body) {
  std::vector<std::exception_ptr> failures(count);
  std::atomic<std::size_t> next_index = 0;
  const auto run_remaining = [&] {
    for (std::size_t index = next_index++; index < count; index = next_index++) {
      try {
        body(index);
      } catch (...) {
        failures[index] = std::current_exception();
      }
    }
  };
  std::vector<std::shared_future<void>> tasks;
  for (std::size_t index = 1; index < std::min(count, task_count); ++index) {
    tasks.push_back(runtime.start_task(run_remaining));
  }
  run_remaining();
  for (const auto& task : tasks) task.wait();
  for (const std::exception_ptr& failure : failures) {
    if (failure) std::rethrow_exception(failure);
  }
}

}  // namespace coreset
