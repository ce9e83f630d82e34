// The queue's policy. Jobs start in order of submission, within the limits. One further slot takes a job that is much
// shorter than all that run. It is offered only after the ordinary slots, and only while a long job runs, so it delays
// the head of the queue by at most one short job at a time.
#pragma once

#include <string>
#include <vector>

#include "coordinator/lifecycle/job_lifecycle.h"
#include "rpc/cluster_config.h"

namespace coreset {

struct ReadyJobs {
  std::vector<std::string> job_ids;
  // The one among them that would take the slot for short jobs, or empty.
  std::string short_job_id;
};

// Throws kResourceExhausted if the queue cannot take another job.
void check_queue_length(const ActiveJobs& jobs, const ClusterLimits& limits);

// Returns the jobs whose next stage can start at the monotonic time `now`.
[[nodiscard]] ReadyJobs select_ready_jobs(const ActiveJobs& jobs, const ClusterLimits& limits, Milliseconds now);

}  // namespace coreset
