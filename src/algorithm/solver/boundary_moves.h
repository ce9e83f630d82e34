#pragma once

#include <span>

#include "algorithm/clusters/cluster_moments.h"
#include "base/matrix.h"

namespace coreset {

// Lowers the cost of `solution` by moving groups of rows from a cluster's boundary to the neighboring cluster, or
// returns it unchanged. If a column has few values per cluster, all rows with one value can be almost equally far
// from two centers. Lloyd's iteration then stops, although moving them together gains much, and it need not stop on
// another sample. Parallel and deterministic; the arguments are as for solve_clusters().
[[nodiscard]] ClusterMoments move_boundaries(MatrixView points, std::span<const double> weights,
                                             ClusterMoments solution);

}  // namespace coreset
