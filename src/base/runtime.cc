#include "base/runtime.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <boost/scope/scope_exit.hpp>
#include <condition_variable>
#include <exception>
#include <mutex>
#include <random>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

#include "base/error.h"
#include "base/task_context.h"

namespace coreset {
namespace {

constexpr Milliseconds kThreadRetryDelay{20};
// Callers that wait may themselves hold all threads, so one must give up eventually.
constexpr Milliseconds kThreadTimeout{60'000};

// Runs each task on its own thread, and keeps a thread for a while after its task. Starting and ending a thread maps
// and unmaps its stack, which interrupts every core that runs the process, and a relay starts a task per site and page.
class ThreadCache {
 public:
  void run_task(std::move_only_function<void()> task) {
    std::unique_lock lock(mutex_);
    // A forked child has none of the threads.
    if (const pid_t process_id = getpid(); std::exchange(process_id_, process_id) != process_id) idle_workers_.clear();
    if (idle_workers_.empty()) {
      lock.unlock();
      std::thread(&ThreadCache::run_worker, this, std::move(task)).detach();
      return;
    }
    Worker& worker = *idle_workers_.back();
    idle_workers_.pop_back();
    worker.task = std::move(task);
    worker.has_task.notify_one();
  }

 private:
  static constexpr Milliseconds kIdleTimeout{2000};

  struct Worker {
    std::move_only_function<void()> task;
    std::condition_variable has_task;
  };

  void run_worker(std::move_only_function<void()> first_task) {
    Worker worker{std::move(first_task)};
    while (true) {
      std::exchange(worker.task, nullptr)();
      std::unique_lock lock(mutex_);
      idle_workers_.push_back(&worker);
      if (worker.has_task.wait_for(lock, kIdleTimeout, [&] { return worker.task != nullptr; })) continue;
      std::erase(idle_workers_, &worker);
      return;
    }
  }

  std::mutex mutex_;
  pid_t process_id_ = 0;
  std::vector<Worker*> idle_workers_;
};

// Like SystemRuntime::start_task, but the future's destructor does not wait. `task` must not throw.
std::shared_future<void> start_cached_task(std::function<void()> task) {
  // Never destroyed, since its threads outlive main().
  static auto* const threads = new ThreadCache();
  std::promise<void> promise;
  std::shared_future<void> future = promise.get_future().share();
  threads->run_task([context = get_task_context(), task = std::move(task), promise = std::move(promise)] mutable {
    {
      const TaskScope scope(context);
      task();
    }
    promise.set_value();
  });
  return future;
}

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
    const auto shared_task = std::make_shared<decltype(run_task)>(std::move(run_task));
    for (Milliseconds wait_time{0};; wait_time += kThreadRetryDelay) {
      try {
        return std::async(std::launch::async, [shared_task] { (*shared_task)(); }).share();
      } catch (const std::system_error& error) {
        if (wait_time >= kThreadTimeout) {
          throw Error(ErrorCode::kUnavailable,
                      "cannot start a thread within timeout_ms={}: {}; raise the host's limit on threads, or lower "
                      "max_concurrent_jobs",
                      kThreadTimeout.count(), error.what());
        }
      }
      report_progress();
      std::this_thread::sleep_for(kThreadRetryDelay);
    }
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
  {
    // Starting a task may throw.
    const boost::scope::scope_exit join_tasks([&] { std::ranges::for_each(tasks, &std::shared_future<void>::wait); });
    tasks.reserve(std::min(count, task_count));
    try {
      for (std::size_t index = 1; index < std::min(count, task_count); ++index)
        tasks.push_back(&runtime == &get_system_runtime() ? start_cached_task(run_remaining)
                                                          : runtime.start_task(run_remaining));
    } catch (const std::system_error&) {  // The tasks so far do the work.
    }
    run_remaining();
  }
  for (const std::exception_ptr& failure : failures) {
    if (failure) std::rethrow_exception(failure);
  }
}

}  // namespace coreset
