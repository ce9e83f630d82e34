#pragma once

#include <optional>

#include "algorithm/solver/center_moves.h"
#include "algorithm/solver/solver.h"

namespace coreset {

struct WarmSolution {
  Solution solution;
  // If most centers have changed, there are no stable labels to protect, and all converge like those of a cold start.
  Mobility mobility = Mobility::kSignificant;
};

struct WarmSample {
  WeightedView rows;
  // Among resize_centers(initial_centers, k), if the rows have been searched already.
  std::optional<SearchResult> search;
};

// Adapts `initial_centers` to new rows with as few changes as possible, so that rows keep their labels: a center moves
// or is relocated only for a gain that both samples show. The others stay bit for bit.
//
// Returns nothing if the samples have too few distinct rows.
std::optional<WarmSolution> try_warm_start(WarmSample training, WarmSample held_out, Float64MatrixView initial_centers,
                                           const SolverOptions& options);

}  // namespace coreset
