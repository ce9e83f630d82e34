#pragma once

#include <functional>

#include "algorithm/solver/refined_centers.h"
#include "base/matrix.h"
#include "coordinator/relay_client/region_client.h"
#include "proto/refinement.pb.h"

namespace coreset {

struct RefineOptions {
  // In a warm job, the initial centers as every relay has decoded them. See RegionRefinement.
  MatrixView shared_centers;
  // If set, called with the result's partition_centers as soon as they are known, one round before the step ends.
  std::function<void(Float64MatrixView)> publish_partition;
};

struct RefineOutcome {
  RefinedCenters clusters;
  proto::CenterStatistics statistics;  // For JobResult.center_statistics.
};

// Improves `solution` by Lloyd rounds over the regions' reservoirs. Each round has a checkpoint.
[[nodiscard]] RefineOutcome run_refine_step(JobOperation& operation, const RegionClients& regions,
                                            const proto::JobSetup& job, const proto::CenterSolution& solution,
                                            const RefineOptions& options = {});

}  // namespace coreset
