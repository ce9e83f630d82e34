#include "algorithm/solver/center_moves.h"

#include <algorithm>
#include <utility>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/clusters/underflow.h"
#include "base/parallel.h"

namespace coreset {
namespace {

// A move is significant if it gains this multiple of its sampling noise,
constexpr double kMinNoiseMultiple = 4;
// or this fraction of the mean cluster cost, as a center of a few outliers can.
constexpr double kSufficientMoveGain = 0.005;
constexpr std::size_t kMaxLocalStepCount = 4;

}  // namespace

MergedClusters::MergedClusters(Float64MatrixView partition_centers)
    : moments{std::vector<double>(partition_centers.row_count), Float64Matrix(partition_centers),
              std::vector<double>(partition_centers.row_count)},
      variances(partition_centers.row_count) {}

void MergedClusters::add_part(const Float64Moments& part, std::span<const double> part_variances) {
  run_parallel(variances.size(), [&](std::size_t cluster) {
    if (part.weights[cluster] == 0) return;
    moments.weights[cluster] += part.weights[cluster];
    moments.costs[cluster] += part.costs[cluster];
    variances[cluster] += part_variances[cluster];
    // The mean of one part, or of parts with equal means, is exact.
    const double previous_share = 1 - part.weights[cluster] / moments.weights[cluster];
    const std::span<double> mean = moments.means.get_row(cluster);
    const std::span<const double> part_mean = part.means.get_row(cluster);
    for (std::size_t column = 0; column < mean.size(); ++column)
      mean[column] = part_mean[column] + previous_share * (mean[column] - part_mean[column]);
  });
}

CenterMoves move_centers(const MergedClusters& clusters, Float64MatrixView partition_centers, Mobility mobility,
                         bool is_cosine, Float64Matrix& centers) {
  const std::size_t k = centers.get_row_count();
  const double mean_cost = sum_values(clusters.moments.costs) / static_cast<double>(k);
  CenterMoves moves{.has_moved = std::vector<std::uint8_t>(k)};
  std::vector<double> gains(k);
  std::vector<double> costs(k);
  run_parallel(k, [&](std::size_t cluster) {
    const double weight = clusters.moments.weights[cluster];
    if (weight == 0) return;
    const std::span<const double> mean = clusters.moments.means.get_row(cluster);
    const std::span<double> center = centers.get_row(cluster);
    const double gain = weight * compute_mean_offset(mean, center, is_cosine);
    const double min_gain =
        std::min(kMinNoiseMultiple * clusters.variances[cluster] / weight, kSufficientMoveGain * mean_cost);
    if (mobility == Mobility::kAll || (mobility == Mobility::kSignificant && gain > min_gain)) {
      moves.has_moved[cluster] = 1;
      gains[cluster] = gain;
      std::ranges::copy(mean, center.begin());
      if (is_cosine) normalize_center(center);
    }
    if (mobility != Mobility::kNone) round_center(center, kMaxRoundingCost * mean_cost / weight);
    const double scatter =
        clusters.moments.costs[cluster] - weight * compute_float64_cost(mean, partition_centers.get_row(cluster));
    costs[cluster] = std::max(0.0, scatter) + weight * compute_float64_cost(mean, center);
  });
  moves.gain = sum_values(gains);
  moves.cost = sum_values(costs);
  return moves;
}

RefinedCenters refine_locally(const std::function<void(const RowVisitor&)>& visit_rows, Float64Matrix centers,
                              Mobility mobility, bool is_cosine) {
  for (std::size_t step = 1;; ++step) {
    Float64Matrix partition_centers = centers;
    const CenterIndex index(centers, SearchAccuracy::kApproximate);
    MergedClusters clusters(centers);
    visit_rows([&](WeightedView part) {
      Assignment assignment = index.find_nearest(part.points);
      resolve_underflows(part.points, centers, assignment);
      clusters.add_part(compute_cluster_moments(part.points, part.weights, assignment, centers),
                        sum_sampling_variances(part.weights, assignment, centers.get_row_count()));
    });
    const CenterMoves moves = move_centers(clusters, partition_centers, mobility, is_cosine, centers);
    if (!moves.is_negligible() && step < kMaxLocalStepCount) continue;
    auto& [weights, means, costs] = clusters.moments;
    return {std::move(centers), moves.cost,       std::move(partition_centers),
            std::move(weights), std::move(means), std::move(costs)};
  }
}

}  // namespace coreset
