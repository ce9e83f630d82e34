#pragma once

#include <exception>
#include <functional>
#include <mutex>
#include <stop_token>
#include <string>

#include "base/error.h"
#include "base/task_context.h"
#include "coordinator/relay_client/byte_ledger.h"
#include "coordinator/relay_client/job_dependencies.h"
#include "coordinator/relay_client/progress_tracker.h"

namespace coreset {

// What the concurrent tasks of one JobRunner call share. The first task that fails stops the others, as does the stop
// token of the caller's TaskContext. The job's cancellation also stops parallel loops. Thread-safe; one thread
// constructs and destroys it.
class JobOperation {
 public:
  JobOperation(const proto::JobSpecification& job, const JobDependencies& job_dependencies, ByteLedger& job_ledger,
               ProgressTracker& job_progress)
      : specification(job),
        dependencies(job_dependencies),
        ledger(job_ledger),
        progress(job_progress),
        stop_callback_(dependencies.stop_token, [this] { stop_tasks(); }),
        caller_stop_callback_(get_task_context().stop_token, [this] { stop_tasks(); }) {}
  // No write to the job store outlives the call, even one that fails.
  ~JobOperation() { ledger.wait_for_renewal(); }

  [[nodiscard]] std::stop_token get_stop_token() const { return stop_source_.get_token(); }
  void stop_tasks() { stop_source_.request_stop(); }

  // Once the operation has stopped, rethrows its first failure, or throws kCancelled if there was none.
  void check_running() const {
    if (!stop_source_.stop_requested()) return;
    const std::lock_guard lock(mutex_);
    if (first_failure_) std::rethrow_exception(first_failure_);
    throw Error(ErrorCode::kCancelled, "job_id={} was cancelled", specification.job_id());
  }

  // Runs `task`. If it throws, stops the other tasks and rethrows the operation's first failure.
  void run_task(const std::function<void()>& task) {
    try {
      task();
    } catch (...) {
      std::unique_lock lock(mutex_);
      if (!first_failure_) first_failure_ = std::current_exception();
      const std::exception_ptr failure = first_failure_;
      lock.unlock();
      stop_tasks();
      std::rethrow_exception(failure);
    }
  }

  // Steps that a job repeats under another plan need other checkpoints. No task may be running.
  void set_checkpoint_prefix(std::string prefix) { checkpoint_prefix_ = std::move(prefix); }
  [[nodiscard]] std::string get_checkpoint_key(const std::string& name) const { return checkpoint_prefix_ + name; }

  const proto::JobSpecification& specification;
  const JobDependencies& dependencies;
  ByteLedger& ledger;
  ProgressTracker& progress;

 private:
  std::stop_source stop_source_;
  std::stop_callback<std::function<void()>> stop_callback_;
  std::stop_callback<std::function<void()>> caller_stop_callback_;
  TaskScope scope_{{.stop_token = dependencies.stop_token}};
  mutable std::mutex mutex_;
  std::exception_ptr first_failure_;
  std::string checkpoint_prefix_;
};

}  // namespace coreset
