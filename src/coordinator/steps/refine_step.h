#pragma once

#include <functional>

#include "algorithm/solver/center_choice.h"
#include "base/matrix.h"
#include "coordinator/relay_client/region_client.h"
#include "proto/refinement.pb.h"

namespace coreset {

// Runs choose_centers() over the regions' reservoirs. Each round has a checkpoint. `shared_centers` has the initial
// centers of a warm job, as every relay has decoded them. `propose_partition` receives the partition centers before
// each round that is likely to give the result.
[[nodiscard]] RefineOutcome run_refine_step(JobOperation& operation, const RegionClients& regions,
                                            const proto::JobSetup& job, const proto::CenterCandidates& candidates,
                                            MatrixView shared_centers, OverfitBound overfit_bound,
                                            const std::function<void(Float64MatrixView)>& propose_partition);

}  // namespace coreset
