// The first stage of a job: it commits a pin of its partitions, and has a holder of each site prove that it has them.
#pragma once

#include <string>
#include <vector>

#include "coordinator/lifecycle/leader_context.h"

namespace coreset {

// Moves the job from pinning to the queue.
void pin_job(const LeaderContext& leader, ActiveJob& job, const proto::JobRecord& record);

// Commits the entry that `plan_release` returns for each of `job_ids`. The same entry first pins the partitions of each
// accepted job that is to read them through one of those.
void release_pins(const LeaderContext& leader, const std::vector<std::string>& job_ids,
                  proto::CatalogEntry (*plan_release)(const CatalogState&, const std::string&));

// See JobDependencies.
[[nodiscard]] std::vector<proto::SiteHolders> find_late_holders(const LeaderContext& leader, ActiveJob& job,
                                                                const std::vector<std::string>& sites);

// Adds the bytes of the entry that pinned the job to its pin step.
void add_pin_bytes(const LeaderContext& leader, const std::string& job_id, proto::JobProgress& progress);

}  // namespace coreset
