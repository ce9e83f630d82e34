#pragma once

#include <cstdint>

#include "job_store/catalog.h"
#include "proto/job_record.pb.h"
#include "rpc/cluster_config.h"

// The rules for jobs that build on a done job. Each function throws kConflict if `source` is not done, and
// kInvalidArgument, naming the parameter, if the new job does not fit it.
namespace coreset {

// These return a new job on the sites and versions of `source`, without its job_id and state.
[[nodiscard]] proto::JobRecord make_rerun_record(const ClusterConfig& config, Catalog& catalog,
                                                 const proto::JobRecord& source);
[[nodiscard]] proto::JobRecord make_assign_record(const ClusterConfig& config, Catalog& catalog,
                                                  const proto::JobRecord& source, std::uint32_t site_timeout_seconds);
[[nodiscard]] proto::JobRecord make_recluster_record(const proto::JobRecord& source, std::uint32_t k,
                                                     std::uint64_t seed);

// A `dimension` of 0 is not yet known.
void check_warm_start(const proto::JobParameters& parameters, std::uint32_t dimension, const proto::JobRecord& source);

}  // namespace coreset
