#include "algorithm/clusters/cluster_moments.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "algorithm/clusters/cluster_groups.h"
#include "base/error.h"
#include "base/parallel.h"
#include "kernels/distance_lanes.h"

namespace coreset {
namespace {

// Larger clusters are summed in parallel blocks of this many rows.
constexpr std::size_t kBlockRowCount = 2048;
constexpr std::size_t kPrefetchRowCount = 4;

struct PartialSums {
  double weight = 0;
  double cost = 0;
  std::vector<double> differences;
};

PartialSums sum_rows(RowView points, std::span<const double> weights, std::span<const float> costs,
                     std::span<const std::size_t> rows, std::span<const double> origin) {
  PartialSums sums{.differences = std::vector<double>(points.dimension)};
  Matrix buffer = points.make_buffer();
  for (std::size_t index = 0; index < rows.size(); ++index) {
    if (index + kPrefetchRowCount < rows.size()) {
      const std::size_t later_row = rows[index + kPrefetchRowCount];
      points.prefetch_row(rows, index + kPrefetchRowCount);
      __builtin_prefetch(&weights[later_row]);
      if (!costs.empty()) __builtin_prefetch(&costs[later_row]);
    }
    const double weight = weights[rows[index]];
    const std::span<const float> row = points.read_row(rows[index], buffer);
    sums.weight += weight;
    if (!costs.empty()) sums.cost += weight * costs[rows[index]];
    for (std::size_t column = 0; column < row.size(); ++column) {
      sums.differences[column] = std::fma(weight, row[column] - origin[column], sums.differences[column]);
    }
  }
  return sums;
}

template <typename T>
BasicClusterMoments<T> compute_moments(RowView points, std::span<const double> weights, const Assignment& assignment,
                                       BasicMatrixView<const T> centers) {
  check_argument(weights.size() == points.row_count && assignment.labels.size() == points.row_count,
                 "cannot compute cluster moments: weight_count={} and label_count={}, expected row_count={}",
                 weights.size(), assignment.labels.size(), points.row_count);
  BasicClusterMoments<T> moments{.weights = std::vector<double>(centers.row_count),
                                 .means = BasicMatrix<T>(centers.row_count, centers.dimension),
                                 .costs = std::vector<double>(centers.row_count)};
  const ClusterRows clusters = group_rows_by_label(assignment.labels, centers.row_count);
  run_parallel(centers.row_count, [&](std::size_t cluster) {
    const RowMoments rows = compute_row_moments(points, weights, assignment.costs, clusters.get_items(cluster));
    moments.weights[cluster] = rows.weight;
    moments.costs[cluster] = rows.cost;
    if (rows.mean.empty()) std::ranges::copy(centers.get_row(cluster), moments.means.get_row(cluster).begin());
    std::ranges::copy(rows.mean, moments.means.get_row(cluster).begin());
  });
  return moments;
}

}  // namespace

RowMoments compute_row_moments(RowView points, std::span<const double> weights, std::span<const float> costs,
                               std::span<const std::size_t> rows) {
  if (rows.empty()) return {};
  // Differences from the first row are zero in a cluster of identical rows, so that its mean is exact.
  Matrix buffer = points.make_buffer();
  const std::span<const float> first_row = points.read_row(rows.front(), buffer);
  std::vector<double> mean(first_row.begin(), first_row.end());
  std::vector<PartialSums> blocks((rows.size() + kBlockRowCount - 1) / kBlockRowCount);
  run_parallel_blocks(rows.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    blocks[begin / kBlockRowCount] = sum_rows(points, weights, costs, rows.subspan(begin, end - begin), mean);
  });
  PartialSums& total = blocks.front();
  for (const PartialSums& block : std::span(blocks).subspan(1)) {
    total.weight += block.weight;
    total.cost += block.cost;
    std::ranges::transform(total.differences, block.differences, total.differences.begin(), std::plus{});
  }
  if (total.weight == 0) return {};
  for (std::size_t column = 0; column < mean.size(); ++column) mean[column] += total.differences[column] / total.weight;
  return {total.weight, std::move(mean), total.cost};
}

ClusterMoments compute_cluster_moments(RowView points, std::span<const double> weights, const Assignment& assignment,
                                       MatrixView centers) {
  return compute_moments(points, weights, assignment, centers);
}

Float64Moments compute_cluster_moments(RowView points, std::span<const double> weights, const Assignment& assignment,
                                       Float64MatrixView centers) {
  return compute_moments(points, weights, assignment, centers);
}

std::vector<double> sum_sampling_variances(std::span<const double> weights, const Assignment& assignment,
                                           std::size_t cluster_count) {
  std::vector<double> variances(cluster_count);
  for (std::size_t row = 0; row < weights.size(); ++row)
    variances[assignment.labels[row]] += weights[row] * weights[row] * assignment.costs[row];
  return variances;
}

double sum_values(std::span<const double> values) { return std::accumulate(values.begin(), values.end(), 0.0); }

}  // namespace coreset
