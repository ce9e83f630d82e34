#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "algorithm/solver/center_refinement.h"
#include "proto/job.pb.h"

// No local move tells the best centers from a plateau or a fixed point of Lloyd's iteration that costs several percent
// more. So a warm job on changed rows also solves and refines from scratch, and compares the two costs.
namespace coreset {

// Returns the solutions that a job refines: one, or a warm one followed by a cold one.
std::vector<CoresetSolution> solve_candidates(CoresetSampler& sampler, const SolverOptions& options,
                                              const InitialCenters& initial);

struct OverfitBound {
  // About the largest fraction of the cost by which centers can seem better on the reservoirs that they were fitted to
  // than they are on all rows.
  double max_fraction = 0;
  double unsampled_share = 0;  // Of the rows, outside the reservoirs.
};

OverfitBound bound_overfit(double explained_share, std::uint64_t reservoir_row_count, std::uint64_t row_count,
                           std::size_t k);

struct RefineOutcome {
  RefinedCenters clusters;
  proto::SolverStatistics statistics;
};

// Returns every region's reply to refinement.get_update(). `round` counts the rounds of all candidates.
using RoundFunction =
    std::function<std::vector<proto::RegionMoments>(const CenterRefinement& refinement, std::uint32_t round)>;

// Refines the encoded result of solve_candidates(), and returns the job's centers. The warm candidate wins unless the
// cold one gains enough to give up the stable labels.
RefineOutcome choose_centers(const proto::CenterCandidates& candidates, const RefinementOptions& options,
                             OverfitBound overfit_bound, const RoundFunction& run_round);

}  // namespace coreset
