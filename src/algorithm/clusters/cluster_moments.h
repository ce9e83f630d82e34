#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/matrix.h"
#include "kernels/nearest/nearest_center.h"

// These sum in float64 and in row order, on the compute threads. `weights` has one non-negative entry per row.
namespace coreset {

// One entry per center.
template <typename T>
struct BasicClusterMoments {
  std::vector<double> weights;
  // The mean of an empty cluster is its center. The mean of identical rows is exactly that row.
  BasicMatrix<T> means;
  // The sum of weight times assignment cost: the cost around the center, not around the mean.
  std::vector<double> costs;
};

using ClusterMoments = BasicClusterMoments<float>;
using Float64Moments = BasicClusterMoments<double>;

ClusterMoments compute_cluster_moments(RowView points, std::span<const double> weights, const Assignment& assignment,
                                       MatrixView centers);
Float64Moments compute_cluster_moments(RowView points, std::span<const double> weights, const Assignment& assignment,
                                       Float64MatrixView centers);

struct RowMoments {
  double weight = 0;
  std::vector<double> mean;  // Empty if the weight is 0.
  double cost = 0;
};

struct WeightedIndexes {
  std::span<const std::size_t> indexes;  // Ascending.
  std::span<const double> weights;       // Of all rows.
};

// Calls visit(cluster, moments) concurrently for each cluster, whose rows are get_rows(cluster). Reads `points` window
// by window. Empty `costs` are all 0.
void visit_moments(RowView points, std::span<const float> costs, std::size_t cluster_count,
                   const std::function<WeightedIndexes(std::size_t cluster)>& get_rows,
                   const std::function<void(std::size_t cluster, const RowMoments& moments)>& visit);

// Returns the moments of `rows` from the mean of `previous_rows`, reading only the rows that are not in both. Returns
// nothing if that would save little time or lose precision. The mean has the rounding errors of the previous one.
std::optional<RowMoments> update_moments(RowView points, std::span<const float> costs, WeightedIndexes rows,
                                         std::span<const std::size_t> previous_rows,
                                         std::span<const double> previous_mean);

// Returns each cluster's sum of weight^2 * cost. Over the cluster's weight, that is its sampling noise: the expected
// gain on the sample of moving its center from the true mean to the sample's.
std::vector<double> sum_sampling_variances(std::span<const double> weights, const Assignment& assignment,
                                           std::size_t cluster_count);

// Adds in index order.
double sum_values(std::span<const double> values);

}  // namespace coreset
