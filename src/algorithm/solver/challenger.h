#pragma once

#include "algorithm/coreset/coreset_sampler.h"
#include "algorithm/solver/refined_centers.h"
#include "algorithm/solver/solver.h"
#include "proto/refinement.pb.h"

// Decides, for a tenth of the work, whether a warm job needs a solution from scratch.
namespace coreset {

// Describes the rows of a job that has solved from scratch, and whose result is `clusters`.
proto::ChallengerBaseline measure_baseline(CoresetSampler& sampler, const RefinedCenters& clusters);

// Returns whether the coreset's cost profile has changed since `baseline`, or a search beats `warm_centers`: on the
// outliers, on the newest rows, or inside a few blocks of clusters. Those find gains that leave the profile as it was.
bool challenge_centers(CoresetSampler& sampler, const SolverOptions& options, const proto::ChallengerBaseline& baseline,
                       Float64MatrixView warm_centers);

}  // namespace coreset
