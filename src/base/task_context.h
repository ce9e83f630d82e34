#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <stop_token>

#include "base/guarded.h"

namespace coreset {

// Shows whether a computation advances. Thread-safe.
class ProgressCounter {
 public:
  // Writes to memory only once between two calls of get_value, so threads do not contend.
  void record_progress() {
    if (!has_advanced_.load(std::memory_order_relaxed)) has_advanced_.store(true, std::memory_order_relaxed);
  }

  // Returns a value that differs from the previous one if there was progress in between.
  [[nodiscard]] std::uint64_t get_value();

  // From now on, the progress of `delegate` counts too.
  void set_delegate(std::shared_ptr<ProgressCounter> delegate) { *delegate_.lock() = std::move(delegate); }

 private:
  std::atomic<bool> has_advanced_ = false;
  std::atomic<std::uint64_t> value_ = 0;
  Guarded<std::shared_ptr<ProgressCounter>> delegate_;
};

// What a computation inherits from its caller, through run_parallel, run_concurrently and Runtime::start_task.
struct TaskContext {
  std::stop_token stop_token;
  std::shared_ptr<ProgressCounter> progress;  // May be null.
};

// Returns the calling thread's context, which is empty outside every TaskScope.
[[nodiscard]] const TaskContext& get_task_context();

// Sets the calling thread's context and returns the previous one. Both may be null. For schedulers only.
const TaskContext* exchange_task_context(const TaskContext* context);

// Replaces the calling thread's stop token, and its progress counter unless `context.progress` is null, until
// destruction. The replaced counter follows the new one.
class TaskScope {
 public:
  explicit TaskScope(TaskContext context);
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { exchange_task_context(previous_); }

 private:
  TaskContext context_;
  const TaskContext* previous_;
};

// Advances the context's counter. Every completed open, read and write of a file does so.
void record_task_progress();

// Records progress, and throws kCancelled if the context's stop token was signaled. Every iteration of a parallel loop
// does so; call it from a sequential loop that can run for seconds.
void report_progress();

}  // namespace coreset
