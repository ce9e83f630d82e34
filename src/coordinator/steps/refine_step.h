#pragma once

#include <functional>

#include "algorithm/refinement/center_choice.h"
#include "base/matrix.h"
#include "coordinator/relay_client/region_client.h"
#include "proto/refinement.pb.h"

namespace coreset {

struct RefineRequest {
  const proto::JobSetup& job;
  const InitialCenters& initial;
  // The initial centers of a warm job, as every relay has decoded them.
  MatrixView shared_centers;
  bool is_complete = false;  // As for solve_cold().
  // Receives the partition centers before the first round.
  std::function<void(Float64MatrixView)> propose_partition;
  // See ChoiceSteps.
  std::function<void(const RefinedCenters&)> propose_clusters;
};

// Runs choose_centers() for the result of run_solve_step(), over the regions' reservoirs. Each round has a checkpoint.
[[nodiscard]] RefineOutcome run_refine_step(JobOperation& operation, const RegionClients& regions,
                                            CoresetSampler& sampler, const proto::CenterSolution& solution,
                                            const RefineRequest& request);

}  // namespace coreset
