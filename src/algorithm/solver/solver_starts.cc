#include "algorithm/solver/solver_starts.h"

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

#include "algorithm/clusters/cluster_moments.h"
#include "algorithm/solver/solver_seeding.h"
#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {
namespace {

constexpr std::size_t kSummaryRowCount = 256;

// Each step of the growth splits one cluster in this many.
constexpr std::size_t kGrowthDivisor = 3;
constexpr std::size_t kGrowthRowsPerCenter = 300;
constexpr SearchSchedule kGrowthSchedule{.annealing_iteration_count = 6, .initial_repulsion = 5};
// The distance of a split's centers from the mean, over a row's. It is small, so that other clusters keep their rows.
constexpr float kSplitOffset = 0.01F;

// Splits the `split_count` most expensive clusters, each along the direction to a random one of `points`.
Matrix split_clusters(const ClusterMoments& clusters, std::size_t split_count, MatrixView points,
                      RandomStream& random) {
  const std::size_t cluster_count = clusters.costs.size();
  std::vector<std::size_t> order(cluster_count);
  std::ranges::iota(order, 0);
  std::ranges::stable_sort(order, std::greater(), [&](std::size_t cluster) { return clusters.costs[cluster]; });
  order.resize(cluster_count + split_count);
  std::copy_n(order.begin(), split_count, &order[cluster_count]);
  Matrix centers = gather_rows(clusters.means, order);
  for (std::size_t split = 0; split < split_count; ++split) {
    const std::span<const float> row = points.get_row(random.draw_index(points.row_count));
    const std::span<float> first = centers.get_row(split);
    const std::span<float> second = centers.get_row(cluster_count + split);
    for (std::size_t column = 0; column < row.size(); ++column) {
      const float offset = kSplitOffset * (row[column] - first[column]);
      first[column] -= offset;
      second[column] += offset;
    }
  }
  return centers;
}

}  // namespace

Matrix search_summary(MatrixView points, std::span<const double> weights, std::size_t start_count,
                      const SolveFunction& solve, RandomStream& random) {
  NearestCenterTracker tracker(points);
  const Matrix seeds = seed_centers_greedily(tracker.get_rows(), weights, kSummaryRowCount, /*trial_count=*/1, random);
  const ClusterMoments summary = compute_cluster_moments(points, weights, tracker.assign(seeds), seeds);
  const std::uint64_t key = random.draw_bits();
  std::vector<Solution> starts(start_count);
  run_parallel(start_count,
               [&](std::size_t start) { starts[start] = solve(summary.means, summary.weights, {key, start}); });
  return std::move(std::ranges::min_element(starts, {}, &Solution::cost)->clusters.means);
}

WeightedPoints draw_subsample(MatrixView points, std::span<const double> weights, std::size_t max_row_count,
                              RandomStream& random) {
  std::vector<std::size_t> rows(points.row_count);
  std::ranges::iota(rows, 0);
  random.shuffle(std::span(rows));
  rows.resize(std::min(rows.size(), max_row_count));
  WeightedPoints sample{.points = gather_rows(points, rows)};
  for (const std::size_t row : rows) sample.weights.push_back(weights[row]);
  return sample;
}

Matrix grow_centers(MatrixView points, std::span<const double> weights, std::size_t k, RandomStream& random) {
  const WeightedPoints sample = draw_subsample(points, weights, kGrowthRowsPerCenter * k, random);
  const MatrixView first_row = sample.points.get_view().slice_rows(0, 1);
  ClusterMoments clusters =
      compute_cluster_moments(sample.points, sample.weights, find_nearest_centers(sample.points, first_row), first_row);
  while (clusters.costs.size() < k) {
    const std::size_t cluster_count = clusters.costs.size();
    const std::size_t split_count = std::clamp<std::size_t>(cluster_count / kGrowthDivisor, 1, k - cluster_count);
    const std::size_t row_count = std::min(sample.weights.size(), kGrowthRowsPerCenter * (cluster_count + split_count));
    clusters =
        improve_centers(sample.points.get_view().slice_rows(0, row_count), std::span(sample.weights).first(row_count),
                        split_clusters(clusters, split_count, sample.points, random), kGrowthSchedule, random)
            .clusters;
  }
  return std::move(clusters.means);
}

}  // namespace coreset
