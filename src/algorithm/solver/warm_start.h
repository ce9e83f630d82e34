#pragma once

#include <functional>
#include <optional>

#include "algorithm/solver/center_moves.h"
#include "algorithm/solver/solver.h"

namespace coreset {

// The fraction by which another solution must be better on the same rows to replace a warm start.
inline constexpr double kMinRestartGain = 0.005;

struct WarmSolution {
  Solution solution;
  // If most centers have changed, there are no stable labels to protect, and all converge like those of a cold start.
  Mobility mobility = Mobility::kSignificant;
};

// Adapts `initial_centers` to new rows with as few changes as possible, so that rows keep their labels: a center moves
// or is relocated only for a gain that both samples show. The others stay bit for bit.
//
// Returns nothing if the samples have too few distinct rows, or if the centers from solve_cold() are better on
// `held_out` by the fraction `min_restart_gain`. On the rows that they were fitted to, they would often seem so.
std::optional<WarmSolution> try_warm_start(WeightedView training, WeightedView held_out,
                                           Float64MatrixView initial_centers, const SolverOptions& options,
                                           std::optional<double> min_restart_gain,
                                           const std::function<Float64MatrixView()>& solve_cold);

}  // namespace coreset
