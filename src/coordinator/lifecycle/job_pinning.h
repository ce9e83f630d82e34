// The first stage of a job: it commits a pin of its partitions, and has a holder of each site prove that it has them.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/lifecycle/leader_context.h"

namespace coreset {

// Moves the job from pinning to the queue.
void pin_job(const LeaderContext& leader, ActiveJob& job, const proto::JobRecord& record);

// Repeats `operation` while the catalog has no quorum. Throws kDeadlineExceeded once the job's site_timeout_seconds
// have passed since `start_time`, by default its submission.
void wait_for_catalog(const LeaderContext& leader, ActiveJob& job, const proto::JobRecord& record,
                      const std::function<void()>& operation, std::optional<Milliseconds> start_time = {});

// Commits the release or the deletion of each of `job_ids`. The same entry first pins the partitions of each accepted
// job that is to read them through another job's pin. A deletion also leaves its pin to the recluster jobs of its
// coreset.
void release_pins(const LeaderContext& leader, const std::vector<std::string>& job_ids, bool is_deletion);

// See JobDependencies.
[[nodiscard]] std::vector<proto::SiteHolders> find_late_holders(const LeaderContext& leader, ActiveJob& job,
                                                                const std::vector<std::string>& sites);

// Adds the bytes of the entry that pinned the job to its pin step.
void add_pin_bytes(const LeaderContext& leader, const std::string& job_id, proto::JobProgress& progress);

}  // namespace coreset
