#pragma once

#include <cstdint>
#include <span>

#include "algorithm/clusters/cluster_moments.h"
#include "algorithm/solver/solver.h"
#include "base/matrix.h"

namespace coreset {

// Returns `solution`, from solve_clusters() on the same rows, unless rounding its centers to float32 adds more than
// about 0.01% to the cost. In that case solves again on translated rows, and returns as many clusters, with origins.
// `initial_centers` is empty, or as in SolverOptions. As deterministic as solve_clusters().
[[nodiscard]] ClusterMoments resolve_center_rounding(MatrixView points, std::span<const double> weights,
                                                     ClusterMoments solution, std::uint64_t seed,
                                                     Float64MatrixView initial_centers = {});

// solve_kmeans(), followed by resolve_center_rounding(). `options` has no initial centers.
[[nodiscard]] Float64Matrix solve_float64_kmeans(MatrixView points, std::span<const double> weights,
                                                 const SolverOptions& options);

}  // namespace coreset
