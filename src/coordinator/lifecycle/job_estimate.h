#pragma once

#include <cstdint>
#include <optional>

#include "coordinator/api/api_json.h"
#include "coordinator/lifecycle/job_lifecycle.h"
#include "rpc/cluster_config.h"

namespace coreset {

struct EstimateOptions {
  // Of each link between regions.
  double link_mbit = 20;
  double link_rtt_ms = 150;
  // These replace the recorded values. A given row count is divided equally among the sites.
  std::optional<std::uint64_t> row_count;
  std::optional<std::uint32_t> dimension;
};

// Returns the expected bytes, memory and time of a job on the recorded versions, in the API's form. Contacts no node.
// Throws kInvalidArgument if there are fewer than k rows or an option is out of range.
[[nodiscard]] Json estimate_job(const ClusterConfig& config, CatalogLeader& catalog, JobLifecycle& lifecycle,
                                const proto::JobParameters& parameters, const EstimateOptions& options);

}  // namespace coreset
