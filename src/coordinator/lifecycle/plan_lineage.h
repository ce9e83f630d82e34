// Which jobs may pass on their plan, and for which jobs nodes may keep data. Performs no I/O.
//
// A job's lineage is the job and the lineage of its plan source. Its plan and its slices at the relays
// may hold traces of every row that those jobs selected. The catalog keeps the selections, and the job store the plan
// sources, also of deleted jobs.
#pragma once

#include <string>
#include <vector>

#include "catalog/state/catalog_state.h"
#include "coordinator/lifecycle/job_index.h"

namespace coreset {

// Returns the index of the entry that last purged rows of the site, or 0.
[[nodiscard]] std::uint64_t get_purge_index(const SiteState& site);

// Jobs with equal descriptions can use one plan.
[[nodiscard]] std::string describe_plan_parameters(const proto::JobSpecification& specification);

// Returns whether a job of the lineage of `job_id` has selected a purged partition, or may have. The lineage
// follows the member `predecessor`.
[[nodiscard]] bool has_purged_lineage(const CatalogState& state, const JobIndex& job_index, const std::string& job_id,
                                      std::string JobSummary::* predecessor = &JobSummary::plan_source_job_id);

// Returns the unfinished jobs, and the recent ones whose slices a later job is likely to use: of each series, a few
// done jobs that have no successor in it, and the jobs that ended without a result since. Omits deleted jobs, those
// with a purged lineage or start, and those with a partition that the sites no longer keep once a later job is done.
[[nodiscard]] std::vector<std::string> list_retained_jobs(const CatalogState& state, const JobIndex& job_index);

// Returns the newest few jobs of the lineage of `job_id`, without itself and the deleted ones.
[[nodiscard]] std::vector<std::string> list_recent_plan_sources(const JobIndex& job_index, const std::string& job_id);

}  // namespace coreset
