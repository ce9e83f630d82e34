#pragma once

#include <functional>
#include <optional>

#include "algorithm/refinement/center_choice.h"
#include "base/matrix.h"
#include "coordinator/relay_client/region_client.h"
#include "coordinator/steps/solve_step.h"
#include "proto/refinement.pb.h"

namespace coreset {

struct RefineRequest {
  const proto::JobSetup& job;
  const InitialCenters& initial;
  // The initial centers of a warm job, as every relay has decoded them.
  MatrixView shared_centers;
  const std::optional<ColdSolver>& cold_solver;  // As for run_solve_step().
  // Receives the partition centers before the first round.
  std::function<void(Float64MatrixView)> propose_partition;
  // See ChoiceSteps.
  std::function<void(const RefineOutcome&)> propose_outcome;
};

// Runs choose_centers() for the result of run_solve_step(), over the regions' reservoirs. Each round has a checkpoint.
[[nodiscard]] RefineOutcome run_refine_step(JobOperation& operation, const RegionClients& regions,
                                            const proto::CenterSolution& solution, const RefineRequest& request);

}  // namespace coreset
