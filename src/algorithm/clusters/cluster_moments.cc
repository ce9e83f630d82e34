#include "algorithm/clusters/cluster_moments.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "algorithm/clusters/cluster_groups.h"
#include "algorithm/clusters/float64_centers.h"
#include "base/error.h"
#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "kernels/distance.h"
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

PartialSums sum_rows(MatrixView points, std::span<const double> weights, std::span<const float> costs,
                     std::span<const std::size_t> rows, std::span<const double> origin) {
  PartialSums sums{.differences = std::vector<double>(points.dimension)};
  for (std::size_t index = 0; index < rows.size(); ++index) {
    if (index + kPrefetchRowCount < rows.size()) {
      const std::size_t later_row = rows[index + kPrefetchRowCount];
      prefetch_values(points.get_row(later_row));
      __builtin_prefetch(&weights[later_row]);
      __builtin_prefetch(&costs[later_row]);
    }
    const double weight = weights[rows[index]];
    const std::span<const float> row = points.get_row(rows[index]);
    sums.weight += weight;
    sums.cost += weight * costs[rows[index]];
    for (std::size_t column = 0; column < row.size(); ++column) {
      sums.differences[column] = std::fma(weight, row[column] - origin[column], sums.differences[column]);
    }
  }
  return sums;
}

}  // namespace

void compute_moments_of_cluster(MatrixView points, std::span<const double> weights, std::span<const float> costs,
                                std::span<const std::size_t> rows, std::size_t cluster, ClusterMoments& moments) {
  moments.weights[cluster] = 0;
  moments.costs[cluster] = 0;
  if (rows.empty()) return;
  // Differences from the first row are zero in a cluster of identical rows, so that its mean is exact.
  const std::span<const float> first_row = points.get_row(rows.front());
  std::vector<double> origin(first_row.begin(), first_row.end());
  std::vector<PartialSums> blocks((rows.size() + kBlockRowCount - 1) / kBlockRowCount);
  run_parallel_blocks(rows.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    blocks[begin / kBlockRowCount] = sum_rows(points, weights, costs, rows.subspan(begin, end - begin), origin);
  });
  PartialSums& total = blocks.front();
  for (const PartialSums& block : std::span(blocks).subspan(1)) {
    total.weight += block.weight;
    total.cost += block.cost;
    std::ranges::transform(total.differences, block.differences, total.differences.begin(), std::plus{});
  }
  moments.weights[cluster] = total.weight;
  moments.costs[cluster] = total.cost;
  if (total.weight == 0) return;
  if (moments.origins.get_row_count() > 0)
    std::ranges::transform(origin, moments.origins.get_row(cluster), origin.begin(), std::minus());
  const std::span<float> mean = moments.means.get_row(cluster);
  for (std::size_t column = 0; column < mean.size(); ++column) {
    mean[column] = static_cast<float>(origin[column] + total.differences[column] / total.weight);
  }
}

ClusterMoments compute_cluster_moments(MatrixView points, std::span<const double> weights, const Assignment& assignment,
                                       MatrixView centers, MatrixView origins) {
  check_argument(weights.size() == points.row_count && assignment.labels.size() == points.row_count,
                 "cannot compute cluster moments: weight_count={} and label_count={}, expected row_count={}",
                 weights.size(), assignment.labels.size(), points.row_count);
  ClusterMoments moments{.weights = std::vector<double>(centers.row_count),
                         .means = Matrix(centers),
                         .costs = std::vector<double>(centers.row_count),
                         .origins = Matrix(origins)};
  const ClusterRows clusters = group_rows_by_label(assignment.labels, centers.row_count);
  run_parallel(centers.row_count, [&](std::size_t cluster) {
    compute_moments_of_cluster(points, weights, assignment.costs, clusters.get_items(cluster), cluster, moments);
  });
  return moments;
}

double sum_values(std::span<const double> values) { return std::accumulate(values.begin(), values.end(), 0.0); }

Float64Matrix compute_means(const ClusterMoments& moments) { return add_origins(moments.origins, moments.means); }

Matrix round_means(const ClusterMoments& moments) { return convert_matrix<float>(compute_means(moments).get_view()); }

std::vector<double> compute_scatters(const ClusterMoments& moments, MatrixView centers) {
  std::vector<double> scatters(moments.costs.size());
  for (std::size_t cluster = 0; cluster < scatters.size(); ++cluster) {
    const double offset = compute_squared_distance(moments.means.get_row(cluster), centers.get_row(cluster));
    scatters[cluster] = std::max(0.0, moments.costs[cluster] - moments.weights[cluster] * offset);
  }
  return scatters;
}

}  // namespace coreset
