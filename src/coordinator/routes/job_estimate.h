#pragma once

#include "api/job_json.h"
#include "api/job_parameters.h"
#include "catalog/catalog_leader.h"
#include "coordinator/lifecycle/job_lifecycle.h"
#include "rpc/cluster_config.h"

namespace coreset {

// Returns the expected bytes, memory and time of a job on the recorded versions, in the API's form. Contacts no node.
// Throws kInvalidArgument if there are fewer than k rows or an option is out of range.
[[nodiscard]] Json estimate_job(const ClusterConfig& config, CatalogLeader& catalog, JobLifecycle& lifecycle,
                                const proto::JobParameters& parameters, const EstimateOptions& options);

}  // namespace coreset
