#include "algorithm/solver/spherical_kmeans.h"

#include <limits>
#include <numeric>
#include <utility>

#include "algorithm/clusters/cluster_moments.h"
#include "algorithm/sampling/row_transform.h"
#include "algorithm/solver/solver_seeding.h"
#include "algorithm/solver/solver_starts.h"
#include "base/random.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxIterationCount = 20;
// Smaller gains fit the sample's noise rather than the rows.
constexpr double kCostTolerance = 1e-3;

// Wide clusters rank partitions differently under the cosine and the Euclidean cost, so the Euclidean optimum can lead
// to centers several percent above the best.
constexpr std::size_t kStartCount = 32;
// The given centers were refined on more rows, or come from a warm start, so they stay unless clearly worse.
constexpr double kMinSearchGain = 0.005;

void normalize_centers(Matrix& centers) {
  for (std::size_t center = 0; center < centers.get_row_count(); ++center) {
    // If a cluster's rows cancel, every direction has the same cost.
    if (!normalize_row(centers.get_row(center))) centers.get_row(center).front() = 1;
  }
}

// Sets only the means and the cost, which precedes the last update of the centers and so is an upper bound.
Solution run_unit_lloyd(MatrixView points, std::span<const double> weights, Matrix centers) {
  normalize_centers(centers);
  NearestCenterTracker tracker(points);
  double cost = std::numeric_limits<double>::infinity();
  for (std::size_t iteration = 0; iteration < kMaxIterationCount; ++iteration) {
    ClusterMoments moments = compute_cluster_moments(points, weights, tracker.update(centers), centers);
    centers = std::move(moments.means);
    normalize_centers(centers);
    const double previous_cost = std::exchange(cost, std::accumulate(moments.costs.begin(), moments.costs.end(), 0.0));
    if (previous_cost - cost <= kCostTolerance * cost) break;
  }
  return {.clusters = {.means = std::move(centers)}, .cost = cost};
}

}  // namespace

Matrix fit_unit_centers(MatrixView points, std::span<const double> weights, Matrix centers) {
  const std::size_t k = centers.get_row_count();
  Solution solution = run_unit_lloyd(points, weights, std::move(centers));
  if (k > 1 && k <= kMaxSummaryK) {
    const auto solve = [&](MatrixView means, std::span<const double> mean_weights, RandomStream random) {
      return run_unit_lloyd(
          means, mean_weights,
          seed_centers_greedily(NearestCenterTracker(means).get_rows(), mean_weights, k, /*trial_count=*/1, random));
    };
    RandomStream random({k});
    Solution other = run_unit_lloyd(points, weights, search_summary(points, weights, kStartCount, solve, random));
    if (other.clusters.means.get_row_count() == k && other.cost < (1 - kMinSearchGain) * solution.cost)
      solution = std::move(other);
  }
  return std::move(solution.clusters.means);
}

}  // namespace coreset
