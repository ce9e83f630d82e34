#include "algorithm/spherical_kmeans.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <utility>
#include <vector>

#include "algorithm/cluster_moments.h"
#include "algorithm/row_transform.h"
#include "algorithm/solver_seeding.h"
#include "base/parallel.h"
#include "base/random.h"
#include "kernels/nearest_center.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxIterationCount = 20;
// Smaller gains fit the sample's noise rather than the rows.
constexpr double kCostTolerance = 1e-3;

// Wide clusters rank partitions differently under the cosine and the Euclidean cost, so the Euclidean optimum can lead
// to centers several percent above the best. With more centers than this, such losses average out.
constexpr std::size_t kMaxSearchedK = 32;
constexpr std::size_t kStartCount = 32;
constexpr std::size_t kSummaryRowCount = 256;
// The given centers were refined on more rows, or come from a warm start, so they stay unless clearly worse.
constexpr double kMinSearchGain = 0.005;

void normalize_centers(Matrix& centers) {
  for (std::size_t center = 0; center < centers.get_row_count(); ++center) {
    // If a cluster's rows cancel, every direction has the same cost.
    if (!normalize_row(centers.get_row(center))) centers.get_row(center).front() = 1;
  }
}

struct UnitSolution {
  Matrix centers;
  double cost = std::numeric_limits<double>::infinity();  // Before the last update of the centers, so an upper bound.
};

UnitSolution run_unit_lloyd(MatrixView points, std::span<const double> weights, Matrix centers) {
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
  return {std::move(centers), cost};
}

// Returns the best of many starts on the means of a fine partition, or fewer than k rows if the points have no more.
Matrix search_summary(MatrixView points, std::span<const double> weights, std::size_t k) {
  RandomStream random({k});
  NearestCenterTracker tracker(points);
  const Matrix seeds = seed_centers_greedily(tracker.get_rows(), weights, kSummaryRowCount, /*trial_count=*/1, random);
  const ClusterMoments summary = compute_cluster_moments(points, weights, tracker.assign(seeds), seeds);
  std::vector<UnitSolution> starts(kStartCount);
  run_parallel(starts.size(), [&](std::size_t start) {
    RandomStream start_random({k, start});
    Matrix centers = seed_centers_greedily(NearestCenterTracker(summary.means).get_rows(), summary.weights, k,
                                           /*trial_count=*/1, start_random);
    starts[start] = run_unit_lloyd(summary.means, summary.weights, std::move(centers));
  });
  return std::move(std::ranges::min_element(starts, {}, &UnitSolution::cost)->centers);
}

}  // namespace

Matrix fit_unit_centers(MatrixView points, std::span<const double> weights, Matrix centers) {
  const std::size_t k = centers.get_row_count();
  UnitSolution solution = run_unit_lloyd(points, weights, std::move(centers));
  if (k > 1 && k <= kMaxSearchedK) {
    UnitSolution other = run_unit_lloyd(points, weights, search_summary(points, weights, k));
    if (other.centers.get_row_count() == k && other.cost < (1 - kMinSearchGain) * solution.cost)
      return std::move(other.centers);
  }
  return std::move(solution.centers);
}

}  // namespace coreset
