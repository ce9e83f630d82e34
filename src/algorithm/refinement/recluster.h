#pragma once

#include "algorithm/refinement/center_choice.h"
#include "algorithm/solver/coreset_solver.h"

namespace coreset {

struct ReclusterStarts {
  // Empty, or a solution for the centers of the job that built the coreset.
  Float64Matrix merged_centers;
  double source_cost = 0;  // Of that job.
  // Empty, or the centers whose labels should stay.
  Float64Matrix warm_centers;
};

// Solves k-means on a stored coreset, without reservoirs.
RefineOutcome recluster_rows(CoresetSampler& sampler, const SolverOptions& options, std::size_t dimension,
                             const ReclusterStarts& starts);

}  // namespace coreset
