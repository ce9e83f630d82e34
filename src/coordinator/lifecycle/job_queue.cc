#include "coordinator/lifecycle/job_queue.h"

#include <algorithm>
#include <optional>

#include "coordinator/lifecycle/active_job.h"

namespace coreset {
namespace {

// Bounds the threads that wait for unreachable nodes on behalf of jobs that have ended.
constexpr std::size_t kMaxConcurrentReleases = 8;

// A short job takes at most this share of the computation of each running job.
constexpr double kMaxShortJobShare = 0.1;
// A job with less computation mostly waits for messages, as every job does.
constexpr double kMinLongJobSeconds = 0.1;

// The jobs that count against the limits.
struct ResourceUsage {
  std::size_t job_count = 0;
  std::size_t short_job_count = 0;
  MemoryEstimate memory;
  // Of the unfinished jobs in ordinary slots.
  std::optional<double> min_computation_seconds;

  void add_job(const MemoryEstimate& job_memory, bool has_short_slot) {
    ++job_count;
    short_job_count += has_short_slot ? 1 : 0;
    memory.relay_bytes += job_memory.relay_bytes;
    memory.coordinator_bytes += job_memory.coordinator_bytes;
  }

  void add_computation(double seconds) {
    min_computation_seconds = std::min(seconds, min_computation_seconds.value_or(seconds));
  }

  [[nodiscard]] bool is_short(double computation_seconds) const {
    const double long_seconds = min_computation_seconds.value_or(0);
    return long_seconds >= kMinLongJobSeconds && computation_seconds <= kMaxShortJobShare * long_seconds;
  }

  // A single job always passes, and is refused when it starts if the limits have been lowered since its submission.
  [[nodiscard]] bool can_add_job(const MemoryEstimate& job_memory, bool has_short_slot,
                                 const ClusterLimits& limits) const {
    const bool has_slot =
        has_short_slot ? short_job_count == 0 : job_count - short_job_count < limits.max_concurrent_jobs;
    return job_count == 0 ||
           (has_slot && memory.relay_bytes + job_memory.relay_bytes <= limits.relay_memory_bytes &&
            memory.coordinator_bytes + job_memory.coordinator_bytes <= limits.coordinator_memory_bytes);
  }
};

}  // namespace

void check_queue_length(const ActiveJobs& jobs, const ClusterLimits& limits) {
  const std::size_t job_count =
      std::ranges::count_if(jobs, [](const auto& entry) { return !is_final_state(entry.second->record.state()); });
  if (job_count >= limits.max_concurrent_jobs + limits.max_queued_jobs) {
    throw Error(ErrorCode::kResourceExhausted,
                "the queue is full: active_job_count={} with max_concurrent_jobs={} and max_queued_jobs={}; "
                "submit again when a job has ended",
                job_count, limits.max_concurrent_jobs, limits.max_queued_jobs);
  }
}

ReadyJobs select_ready_jobs(const ActiveJobs& jobs, const ClusterLimits& limits, Milliseconds now) {
  std::vector<const ActiveJob*> idle_jobs;
  ResourceUsage usage;
  std::size_t release_count = 0;
  for (const auto& [job_id, job] : jobs) {
    if (job->is_admitted) usage.add_job(job->memory, job->has_short_slot);
    if (job->is_admitted && !job->has_short_slot && !is_final_state(job->record.state())) {
      usage.add_computation(job->computation_seconds);
    }
    if (!job->is_advancing) idle_jobs.push_back(job.get());
    if (job->is_advancing && is_final_state(job->record.state())) ++release_count;
  }
  // Jobs that an earlier leader was running come first, since the nodes may still hold their memory.
  std::ranges::sort(idle_jobs, {}, [](const ActiveJob* job) {
    return std::pair(job->record.state() != proto::JOB_STATE_RUNNING, job->record.sequence());
  });

  ReadyJobs ready_jobs;
  bool is_queue_blocked = false;
  for (const ActiveJob* job : idle_jobs) {
    if (is_final_state(job->record.state())) continue;
    if (job->record.state() != proto::JOB_STATE_PINNING && !job->is_admitted) {
      is_queue_blocked = is_queue_blocked || !usage.can_add_job(job->memory, false, limits);
      if (is_queue_blocked) {
        if (!usage.is_short(job->computation_seconds) || !usage.can_add_job(job->memory, true, limits)) continue;
        ready_jobs.short_job_id = job->job_id;
      }
      usage.add_job(job->memory, is_queue_blocked);
      if (!is_queue_blocked) usage.add_computation(job->computation_seconds);
    }
    ready_jobs.job_ids.push_back(job->job_id);
  }
  // By sequence, the repeated releases of earlier jobs could occupy every slot while a node is silent.
  std::ranges::stable_sort(idle_jobs, {}, &ActiveJob::next_release_time);
  for (const ActiveJob* job : idle_jobs) {
    if (!is_final_state(job->record.state())) continue;
    const bool is_due = now >= job->next_release_time;
    if (job->is_admitted ? is_due || is_queue_blocked : is_due && release_count++ < kMaxConcurrentReleases) {
      ready_jobs.job_ids.push_back(job->job_id);
    }
  }
  return ready_jobs;
}

}  // namespace coreset
