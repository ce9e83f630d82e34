#pragma once

#include <functional>

#include "algorithm/solver/refined_centers.h"
#include "base/matrix.h"
#include "coordinator/relay_client/region_client.h"
#include "proto/refinement.pb.h"

namespace coreset {

struct RefineOutcome {
  RefinedCenters clusters;
  proto::SolverStatistics statistics;
};

// Improves `solution` by Lloyd rounds over the regions' reservoirs. Each round has a checkpoint. `shared_centers` has
// the initial centers of a warm job, as every relay has decoded them. `propose_partition` receives the partition
// centers before each round that is likely to be the last.
[[nodiscard]] RefineOutcome run_refine_step(JobOperation& operation, const RegionClients& regions,
                                            const proto::JobSetup& job, const proto::CenterSolution& solution,
                                            MatrixView shared_centers,
                                            const std::function<void(Float64MatrixView)>& propose_partition);

}  // namespace coreset
