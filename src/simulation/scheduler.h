#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "base/random.h"
#include "base/runtime.h"

namespace coreset {

// Runs tasks as fibers on the calling thread, in a seeded random order and on a virtual clock. Computation takes no
// virtual time. Not thread-safe; a process has at most one scheduler at a time.
//
// A task that would block on a std::mutex, a std::condition_variable or a std::future yields instead, because the
// linker redirects those calls (CMakeLists.txt). Production code therefore runs unchanged.
class Scheduler {
 public:
  static constexpr Milliseconds kNoDeadline = Milliseconds::max();

  Scheduler(std::uint64_t seed, bool prints_trace);
  ~Scheduler();

  [[nodiscard]] Milliseconds get_time() const { return time_; }
  [[nodiscard]] RandomStream& get_random() { return random_; }
  // Uniform on [0, max_delay].
  [[nodiscard]] Milliseconds draw_delay(Milliseconds max_delay);

  // `task` must not throw.
  void start_task(std::function<void()> task);

  // These suspend the calling task. `condition` must have no side effect; it is evaluated before every switch.
  void wait_until(std::function<bool()> condition, Milliseconds deadline = kNoDeadline);
  void sleep_for(Milliseconds duration);

  // Runs `operation`, whose waits block the thread. For code that shares locks with a real thread.
  static void run_atomically(const std::function<void()>& operation);

  // Runs until no task remains, and returns true. Returns false on a deadlock or after `max_switch_count` switches.
  [[nodiscard]] bool run_tasks(std::uint64_t max_switch_count);
  // Ends the process instead of returning false, because tasks that wait for each other cannot be unwound.
  void run_tasks_or_exit(std::uint64_t max_switch_count, std::uint64_t seed);

  // Adds an event and its time to the trace, whose digest also covers the order in which tasks ran.
  void record_event(std::string_view event);
  [[nodiscard]] std::uint64_t get_trace_digest() const { return trace_digest_; }

 private:
  struct Task;

  RandomStream random_;
  bool prints_trace_;
  Milliseconds time_{0};
  std::uint64_t trace_digest_ = 0;
  std::vector<std::unique_ptr<Task>> tasks_;
  Task* current_task_ = nullptr;
};

}  // namespace coreset
