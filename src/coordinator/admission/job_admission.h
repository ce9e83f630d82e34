#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "algorithm/budget/budget.h"
#include "api/job_parameters.h"
#include "proto/job_record.pb.h"
#include "rpc/cluster_config.h"

namespace coreset {

struct DatasetCatalog;

// Returns the specification, without a job_id, of a job on the cluster's current membership. Sorts the excluded sites.
// Throws kInvalidArgument, naming the parameter.
[[nodiscard]] proto::JobSpecification make_specification(const ClusterConfig& config, const DatasetCatalog& catalog,
                                                         proto::JobParameters parameters);

// Maps each site's name to its version. Keys and values point into `versions`, which must outlive the map.
[[nodiscard]] std::map<std::string_view, const proto::SiteVersion*> index_versions(const proto::VersionList& versions);

struct JobSize {
  JobShape shape;
  // As in JobRecord. The shares of the rows stand in for unknown ones.
  std::vector<double> region_shares;
  // Zero if there are no rows.
  MemoryEstimate memory;
};

// A site that is missing from `versions` counts as empty.
[[nodiscard]] JobSize compute_job_size(const proto::JobSpecification& specification, const proto::VersionList& versions,
                                       std::span<const double> region_shares = {});
[[nodiscard]] JobSize compute_job_size(const proto::JobRecord& record);

[[nodiscard]] std::uint64_t count_rows(const proto::VersionList& versions);

// Throws kInvalidArgument if the job has too few rows.
void check_row_count(const proto::JobSpecification& specification, const JobShape& shape);

// Throws kResourceExhausted, with both figures, if the job alone would exceed a limit.
void check_memory(const JobSize& size, const ClusterLimits& limits);

}  // namespace coreset
