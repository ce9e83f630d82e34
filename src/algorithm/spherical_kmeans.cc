#include "algorithm/spherical_kmeans.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "algorithm/cluster_moments.h"
#include "algorithm/row_transform.h"
#include "kernels/nearest_center.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxIterationCount = 20;
// Smaller gains fit the sample's noise rather than the rows.
constexpr double kCostTolerance = 1e-3;

void normalize_centers(Matrix& centers) {
  for (std::size_t center = 0; center < centers.get_row_count(); ++center) {
    // If a cluster's rows cancel, every direction has the same cost.
    if (!normalize_row(centers.get_row(center))) centers.get_row(center).front() = 1;
  }
}

}  // namespace

Matrix fit_unit_centers(MatrixView points, std::span<const double> weights, Matrix centers) {
  normalize_centers(centers);
  NearestCenterTracker tracker(points);
  double previous_cost = std::numeric_limits<double>::infinity();
  for (std::size_t iteration = 0; iteration < kMaxIterationCount; ++iteration) {
    ClusterMoments moments = compute_cluster_moments(points, weights, tracker.update(centers), centers);
    centers = std::move(moments.means);
    normalize_centers(centers);
    const double cost = std::accumulate(moments.costs.begin(), moments.costs.end(), 0.0);
    if (previous_cost - cost <= kCostTolerance * cost) break;
    previous_cost = cost;
  }
  return centers;
}

}  // namespace coreset
