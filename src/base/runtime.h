#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <future>
#include <stop_token>

namespace coreset {

using Milliseconds = std::chrono::milliseconds;

// Every source of nondeterminism other than the network and the disk. The simulation substitutes a virtual clock and
// runs tasks on one thread, so service logic may wait for a task only through the future that start_task returns.
// Thread-safe.
class Runtime {
 public:
  virtual ~Runtime() = default;

  // Monotonic, from an arbitrary origin.
  [[nodiscard]] virtual Milliseconds get_monotonic_time() = 0;
  [[nodiscard]] virtual Milliseconds get_unix_time() = 0;

  // Returns early when `stop_token` is signaled.
  virtual void sleep_for(Milliseconds duration, std::stop_token stop_token) = 0;

  // Runs `task`, which may block, concurrently with the caller. The caller must wait for the future.
  // The task inherits the caller's TaskContext. At the host's limit on threads it waits for one, and throws
  // kUnavailable after a minute, or kCancelled.
  [[nodiscard]] virtual std::shared_future<void> start_task(std::function<void()> task) = 0;

  // Returns a random non-zero value that differs between processes. No job result depends on it.
  [[nodiscard]] virtual std::uint64_t generate_identifier() = 0;
};

// Returns the runtime that uses the system's clocks and threads.
Runtime& get_system_runtime();

// Calls body(index) for each index in [0, count), which may block, on at most `task_count` tasks. Waits for all calls,
// then rethrows the exception of the lowest index that failed. At the host's limit on threads it uses fewer tasks, so
// no call may wait for one with a higher index.
void run_concurrently(Runtime& runtime, std::size_t count, std::size_t task_count,
                      const std::function<void(std::size_t)>& body);

}  // namespace coreset
