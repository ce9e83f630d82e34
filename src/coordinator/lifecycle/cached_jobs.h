#pragma once

#include <vector>

#include "job_store/job_store.h"

namespace coreset {

// Returns the jobs whose coresets probably share the most rows with that of a job with `parameters`: the most similar
// recent job that is done, preceded by later or more similar ones that ended early.
[[nodiscard]] std::vector<proto::JobRecord> list_cached_jobs(JobStore& store, const proto::JobParameters& parameters);

}  // namespace coreset
