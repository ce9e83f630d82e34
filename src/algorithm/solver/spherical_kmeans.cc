#include "algorithm/solver/spherical_kmeans.h"

#include <limits>
#include <utility>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/solver/solver_seeding.h"
#include "algorithm/solver/solver_starts.h"
#include "base/parallel.h"
#include "base/random.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxIterationCount = 20;
// Smaller gains fit the sample's noise rather than the rows.
constexpr double kCostTolerance = 1e-3;
// Wide clusters rank partitions differently under the cosine and the Euclidean cost, so the Euclidean optimum can lead
// to centers several percent above the best.
constexpr std::size_t kStartCount = 32;

Solution run_unit_lloyd(WeightedView rows, Solution solution) {
  for (std::size_t center = 0; center < solution.clusters.means.get_row_count(); ++center)
    normalize_center(solution.clusters.means.get_row(center));
  Clustering clustering(rows);
  solution.cost = std::numeric_limits<double>::infinity();
  for (std::size_t iteration = 0; iteration < kMaxIterationCount; ++iteration) {
    clustering.update(solution.clusters.means);
    solution.clusters = compute_best_centers(clustering, /*is_cosine=*/true);
    ++solution.iteration_count;
    const double previous_cost = std::exchange(solution.cost, sum_values(solution.clusters.costs));
    if (previous_cost - solution.cost <= kCostTolerance * solution.cost) break;
  }
  return solution;
}

}  // namespace

Float64Moments compute_best_centers(const Clustering& clustering, bool is_cosine) {
  Float64Moments clusters = clustering.get_clusters();
  run_parallel(clusters.weights.size(), [&](std::size_t cluster) {
    const std::span<double> center = clusters.means.get_row(cluster);
    if (is_cosine) normalize_center(center);
    clustering.round_cluster_center(cluster, center);
    clusters.costs[cluster] +=
        clusters.weights[cluster] * compute_float64_cost(center, clustering.get_clusters().means.get_row(cluster));
  });
  return clusters;
}

void fit_unit_centers(WeightedView rows, Solution& solution) {
  const std::size_t k = solution.clusters.means.get_row_count();
  solution = run_unit_lloyd(rows, std::move(solution));
  if (k == 1 || k > kMaxSummaryK) return;
  const auto solve = [&](WeightedView means, RandomStream random) {
    return run_unit_lloyd(means, {.clusters = {.means = seed_centers_greedily(means, k, /*trial_count=*/1, random)}});
  };
  RandomStream random({k});
  Solution other = run_unit_lloyd(rows, search_summary(rows, kStartCount, solve, random));
  if (other.clusters.weights.size() == k && other.cost < solution.cost) solution = std::move(other);
}

}  // namespace coreset
