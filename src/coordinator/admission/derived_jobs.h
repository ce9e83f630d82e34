#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "api/job_parameters.h"
#include "proto/job_record.pb.h"
#include "rpc/cluster_config.h"

// The rules for jobs that build on a done job. Each function throws kConflict if `source` is not done, and
// kInvalidArgument, naming the parameter, if the new job does not fit it.
namespace coreset {

class CatalogState;

struct AssignOptions {
  std::uint32_t site_timeout_seconds = 0;
  // If not empty, every other site is excluded.
  std::vector<std::string> sites;
  std::vector<std::string> excluded_sites;
  // Labels the catalog's newest versions instead of the source's. Any of the next three implies it; if all are empty,
  // they are the source's.
  bool uses_newest_versions = false;
  std::string dataset;
  std::string first_partition;
  std::string last_partition;
  bool allow_empty_sites = false;
  std::string comparison_job_id;
};

struct ReclusterOptions {
  std::uint32_t k = 0;
  std::uint64_t seed = 0;
  std::string warm_start_job_id;
  std::uint32_t delete_after_seconds = 0;
  bool is_nested = false;
};

// These return a new job without its job_id and state.
[[nodiscard]] proto::JobRecord make_rerun_record(const ClusterConfig& config, const CatalogState& state,
                                                 const proto::JobRecord& source);
[[nodiscard]] proto::JobRecord make_assign_record(const ClusterConfig& config, const CatalogState& state,
                                                  const proto::JobRecord& source, const AssignOptions& options);
[[nodiscard]] proto::JobRecord make_recluster_record(const proto::JobRecord& source, const ReclusterOptions& options);

// Checks that the rows of both jobs have the same columns and units, as far as those of `record` are known yet.
// `operation` completes "cannot ... job_id".
void check_same_features(std::string_view operation, const proto::JobRecord& record, const proto::JobRecord& source);
// Also checks that `source` has at most k centers.
void check_earlier_centers(std::string_view operation, const proto::JobRecord& record, const proto::JobRecord& source);

}  // namespace coreset
