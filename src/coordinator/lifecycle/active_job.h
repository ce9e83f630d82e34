#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>

#include "algorithm/budget/budget.h"
#include "coordinator/admission/job_admission.h"
#include "coordinator/lifecycle/stored_job_context.h"
#include "coordinator/steps/job_runner.h"
#include "proto/catalog_entry.pb.h"

namespace coreset {

// The in-memory state of an unreleased job.
struct ActiveJob {
  ActiveJob(JobStore& store, Runtime& runtime, const proto::JobSpecification& specification)
      : job_id(specification.job_id()), context(store, runtime, specification, stop_source.get_token()) {}

  [[nodiscard]] std::shared_ptr<JobRunner> get_runner() const {
    const std::scoped_lock lock(runner_mutex_);
    return runner_;
  }

  void set_runner(std::shared_ptr<JobRunner> runner) {
    const std::scoped_lock lock(runner_mutex_);
    runner_.swap(runner);
  }

  void set_late_nodes(std::vector<proto::BlockingNode> nodes) {
    const std::scoped_lock lock(runner_mutex_);
    late_nodes_ = std::move(nodes);
  }

  [[nodiscard]] proto::JobProgress get_progress() const {
    const std::shared_ptr<JobRunner> runner = get_runner();
    proto::JobProgress progress = runner ? runner->get_progress() : proto::JobProgress();
    const std::scoped_lock lock(runner_mutex_);
    progress.mutable_blocking_nodes()->Add(late_nodes_.begin(), late_nodes_.end());
    if (const auto outage = context.get_outage()) *progress.add_blocking_nodes() = *outage;
    return progress;
  }

  // Requires the lock of JobLifecycle::lock_active_jobs. `size` is that of `record`.
  void set_size(const JobSize& size);

  const std::string job_id;
  // Signaled when the job is cancelled or the life cycle stops.
  std::stop_source stop_source;
  StoredJobContext context;

  struct Ending {
    proto::JobEnd end;
    proto::JobProgress progress;
  };
  // Set before the end is sent to the catalog. The job then takes no other final state. Guarded by JobLifecycle's lock
  // of writes.
  std::optional<Ending> ending;
  // Set when this leader plans the first entry with the job's has_result. No earlier leader has then made it done.
  std::atomic<bool> has_first_result = false;

  // The lock of JobLifecycle::lock_active_jobs guards these fields.
  proto::JobRecord record;
  MemoryEstimate memory;
  // Estimated. Decides which jobs count as short.
  double computation_seconds = 0;
  // Set once the job has reserved the memory of its reservoirs. See JobRecord.
  std::vector<double> region_shares;
  // Whether a call of advance_job is working on the job.
  bool is_advancing = false;
  // Whether the job counts against the limits: from leaving the queue to the end of its first release attempt.
  bool is_admitted = false;
  // Whether it was admitted to the slot for short jobs.
  bool has_short_slot = false;
  // On the monotonic clock.
  Milliseconds next_release_time = Milliseconds::min();
  Milliseconds release_delay{1000};

 private:
  mutable std::mutex runner_mutex_;
  // One runner serves all stages, so that the job's byte counts and step times are continuous.
  std::shared_ptr<JobRunner> runner_;
  // What keeps the job from selecting its versions.
  std::vector<proto::BlockingNode> late_nodes_;
};

}  // namespace coreset
