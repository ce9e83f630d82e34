#pragma once

#include <span>
#include <vector>

#include "base/matrix.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {

// One entry per center.
struct ClusterMoments {
  std::vector<double> weights;
  // The mean of an empty cluster is its center. The mean of identical rows is exactly that row.
  Matrix means;
  // The sum of weight times assignment cost: the cost around the center, not around the mean.
  std::vector<double> costs;
  // Empty, unless float32 is too coarse for the means. Each mean, and each center that it is compared with, is then
  // relative to its row of this matrix (float64_centers.h).
  Matrix origins;
};

// Sums in float64 and in row order, on the compute threads. `weights` has one non-negative entry per row.
// `centers` is relative to `origins`, if that has rows.
ClusterMoments compute_cluster_moments(MatrixView points, std::span<const double> weights, const Assignment& assignment,
                                       MatrixView centers, MatrixView origins = {});

// Adds in index order.
double sum_values(std::span<const double> values);

// These return the means with their origins added.
Float64Matrix compute_means(const ClusterMoments& moments);
Matrix round_means(const ClusterMoments& moments);

// Returns each cluster's cost around its own mean.
std::vector<double> compute_scatters(const ClusterMoments& moments, MatrixView centers);

// Recomputes entry `cluster` of `moments` from that cluster's `rows`. The mean is unchanged if their weight is 0.
// Concurrent calls for different clusters are safe.
void compute_moments_of_cluster(MatrixView points, std::span<const double> weights, std::span<const float> costs,
                                std::span<const std::size_t> rows, std::size_t cluster, ClusterMoments& moments);

}  // namespace coreset
