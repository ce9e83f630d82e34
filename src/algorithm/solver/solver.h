#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "algorithm/clusters/cluster_moments.h"
#include "base/matrix.h"

namespace coreset {

// The fraction by which the cost from a warm start may exceed the cost from scratch, which fits a sample more closely.
inline constexpr double kWarmCostTolerance = 0.005;

enum class SolverEffort : std::uint8_t {
  kRough,  // For anchors: low latency, and a center in every separated cluster.
  kFull,
  kResume,  // Only improves initial_centers, a full solution for part of the rows.
};

struct SolverOptions {
  std::size_t k = 0;
  std::uint64_t seed = 0;
  SolverEffort effort = SolverEffort::kFull;
  // At most k rows, scaled like the points. The solution that starts from them is returned unless the one from scratch
  // is clearly better.
  MatrixView initial_centers;
  // The largest magnitude before scaling. If positive, a solution whose cost underflows is refused.
  float max_magnitude = 0;
};

// Returns the first distinct rows of `points`, at most `max_row_count`. 0 and -0 are equal.
Matrix list_distinct_rows(MatrixView points, std::size_t max_row_count);

// Solves weighted k-means on the compute threads. Returns min(k, distinct rows) distinct centers; if there are at most
// k distinct rows, exactly those. The result depends on neither the thread count nor the instruction set.
//
// `points` is scaled by compute_value_scale(), and `weights` has one positive finite entry per row. Throws
// kInvalidArgument if k is 0, the weights are invalid, or the cost underflows.
Matrix solve_kmeans(MatrixView points, std::span<const double> weights, const SolverOptions& options);

// Also returns each cluster's weight and cost in the solver's last partition. The means are the centers.
ClusterMoments solve_clusters(MatrixView points, std::span<const double> weights, const SolverOptions& options);

}  // namespace coreset
