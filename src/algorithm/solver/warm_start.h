#pragma once

#include <optional>

#include "algorithm/solver/solver.h"

namespace coreset {

// Adapts `initial_centers` to new rows with as few changes as possible, so that rows keep their labels: a center moves
// or is relocated only for a gain that both samples show. The others stay bit for bit.
//
// Returns nothing if `cold`, a solution from scratch, is clearly better on `held_out`. On the rows that it was fitted
// to, it would often seem so.
std::optional<Solution> try_warm_start(WeightedView training, WeightedView held_out, Float64MatrixView initial_centers,
                                       const Solution& cold, const SolverOptions& options);

}  // namespace coreset
