#include "algorithm/solver/solver_starts.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>
#include <vector>

#include "algorithm/solver/solver_seeding.h"
#include "base/matrix_operations.h"
#include "base/parallel.h"

namespace coreset {
namespace {

constexpr std::size_t kMinSummaryRowCount = 256;
constexpr std::size_t kSummaryRowsPerCenter = 8;

// Each step of the growth splits one cluster in this many.
constexpr std::size_t kGrowthDivisor = 3;
constexpr std::size_t kGrowthRowsPerCenter = 300;
constexpr std::size_t kGrowthIterationCount = 6;
constexpr std::size_t kUpperLevelCenterCount = 16;
// The distance of a split's centers from the mean, over a row's. It is small, so that other clusters keep their rows.
constexpr double kSplitOffset = 0.01;

// Splits the `split_count` most expensive clusters, each along the direction to a random one of `points`.
Float64Matrix split_clusters(const Float64Moments& clusters, std::size_t split_count, RowView points,
                             RandomStream& random) {
  const std::size_t cluster_count = clusters.costs.size();
  std::vector<std::size_t> order(cluster_count);
  std::ranges::iota(order, 0);
  std::ranges::stable_sort(order, std::greater(), [&](std::size_t cluster) { return clusters.costs[cluster]; });
  Float64Matrix centers = clusters.means;
  centers.resize_rows(cluster_count + split_count);
  Matrix buffer = points.make_buffer();
  for (std::size_t split = 0; split < split_count; ++split) {
    const std::span<const float> row = points.read_row(random.draw_index(points.row_count), buffer);
    const std::span<double> first = centers.get_row(order[split]);
    const std::span<double> second = centers.get_row(cluster_count + split);
    for (std::size_t column = 0; column < row.size(); ++column) {
      const double offset = kSplitOffset * (row[column] - first[column]);
      second[column] = first[column] + offset;
      first[column] -= offset;
    }
  }
  return centers;
}

// Returns at most `max_row_count` uniformly drawn rows in random order, with their weights unchanged.
WeightedSubset shuffle_rows(WeightedView rows, std::size_t max_row_count, RandomStream& random) {
  std::vector<std::size_t> order(rows.weights.size());
  std::ranges::iota(order, 0);
  random.shuffle(std::span(order));
  order.resize(std::min(order.size(), max_row_count));
  WeightedSubset sample{.points = {rows.points, order}};
  for (const std::size_t row : order) sample.weights.push_back(rows.weights[row]);
  return sample;
}

}  // namespace

Solution search_summary(WeightedView rows, std::size_t k, std::size_t start_count, const SolveFunction& solve,
                        RandomStream& random) {
  Clustering clustering(rows);
  const std::size_t row_count = std::max(kMinSummaryRowCount, kSummaryRowsPerCenter * k);
  clustering.update(seed_centers_greedily(rows, row_count, /*trial_count=*/1, random));
  const WeightedPoints summary{convert_matrix<float>(clustering.get_clusters().means.get_view()),
                               clustering.get_clusters().weights};
  const std::uint64_t key = random.draw_bits();
  std::vector<Solution> starts(start_count);
  run_parallel(start_count, [&](std::size_t start) { starts[start] = solve(summary, {key, start}); });
  return std::move(*std::ranges::min_element(starts, {}, &Solution::cost));
}

Solution grow_centers(WeightedView rows, std::size_t k, bool is_cosine, RandomStream& random) {
  const WeightedSubset subset = shuffle_rows(rows, kGrowthRowsPerCenter * k, random);
  const WeightedView sample = subset;
  Solution solution{.clusters = {.means = convert_matrix<double>(sample.points.gather_rows(std::array{0}).get_view())}};
  while (true) {
    const std::size_t cluster_count = solution.clusters.means.get_row_count();
    const std::size_t row_count = std::min(sample.weights.size(), kGrowthRowsPerCenter * cluster_count);
    const WeightedView prefix(sample.points.slice_rows(0, row_count), sample.weights.first(row_count));
    // Later steps cannot repair the upper levels of the hierarchy, whose steps have few rows.
    const std::size_t iteration_count = kGrowthIterationCount * (cluster_count < kUpperLevelCenterCount ? 3 : 1);
    solution =
        LocalSearch(prefix, std::move(solution), random, is_cosine).anneal_centers(iteration_count).get_solution();
    if (cluster_count == k) return solution;
    const std::size_t split_count = std::clamp<std::size_t>(cluster_count / kGrowthDivisor, 1, k - cluster_count);
    solution.clusters.means = split_clusters(solution.clusters, split_count, sample.points, random);
  }
}

}  // namespace coreset
