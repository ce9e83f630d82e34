#pragma once

#include "algorithm/coreset/coreset_sampler.h"
#include "algorithm/solver/refined_centers.h"
#include "algorithm/solver/solver.h"
#include "proto/refinement.pb.h"

// Decides, for a tenth of the work, whether a warm job needs a solution from scratch.
namespace coreset {

// Describes the rows of a job that has solved from scratch, and whose result is `clusters`.
proto::ChallengerBaseline measure_baseline(CoresetSampler& sampler, const RefinedCenters& clusters);

// Returns whether the coreset's cost profile has changed since `baseline`, or a short search from scratch beats
// `warm_centers` on the newest rows. The second finds strong structure that leaves the profile as it was.
bool challenge_centers(CoresetSampler& sampler, const SolverOptions& options, const proto::ChallengerBaseline& baseline,
                       Float64MatrixView warm_centers);

}  // namespace coreset
