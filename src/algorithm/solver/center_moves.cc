#include "algorithm/solver/center_moves.h"

#include <algorithm>
#include <utility>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/clusters/fitted_cluster.h"
#include "algorithm/clusters/underflow.h"
#include "algorithm/solver/cost_comparison.h"
#include "base/parallel.h"

namespace coreset {
namespace {

// A move is significant if it gains this multiple of its sampling noise,
constexpr double kMinNoiseMultiple = 4;
// or this fraction of the mean cluster cost, as a center of a few outliers can.
constexpr double kSufficientMoveGain = 0.005;
// Per row, it must also gain this fraction of the mean row cost. The mean of a heavy cluster has less sampling noise
// than quantization error, and moving its center changes many labels.
constexpr double kMinRowGain = 1e-3;
constexpr std::size_t kMaxLocalStepCount = 4;
// A cluster of fewer sampled rows, as of outliers, moves at once: its mean changes with every row that comes or goes.
constexpr double kMinWellSampledRowCount = 32;

// A cluster's variance is its cost times its weight over its effective row count.
bool is_well_sampled(const MergedClusters& clusters, std::size_t cluster) {
  return clusters.moments.costs[cluster] * clusters.moments.weights[cluster] >
         kMinWellSampledRowCount * clusters.variances[cluster];
}

// The weights and costs are those of all rows. A mean is that of a FittedCluster, or else of the validation rows.
Float64Moments compute_fitted_moments(const CoresetSample& sample, const Assignment& assignment,
                                      Float64MatrixView centers) {
  std::vector<double> fitted_weights = sample.rows.weights;
  std::vector<double> weights(centers.row_count);
  std::vector<double> costs(centers.row_count);
  std::vector<FittedCluster> clusters(centers.row_count);
  for (std::size_t row = 0; row < fitted_weights.size(); ++row) {
    const std::uint32_t label = assignment.labels[row];
    weights[label] += fitted_weights[row];
    costs[label] += fitted_weights[row] * assignment.costs[row];
    clusters[label].add_row(sample.roles[row], fitted_weights[row], assignment.costs[row]);
  }
  for (std::size_t row = 0; row < fitted_weights.size(); ++row) {
    if (clusters[assignment.labels[row]].has_fitted_row())
      fitted_weights[row] *= get_training_factor(sample.roles[row]);
  }
  Float64Matrix means = compute_cluster_moments(sample.rows.points, fitted_weights, assignment, centers).means;
  for (std::size_t cluster = 0; cluster < clusters.size(); ++cluster)
    clusters[cluster].limit_mean(means.get_row(cluster), centers.get_row(cluster));
  return {std::move(weights), std::move(means), std::move(costs)};
}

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

MovingCenters::MovingCenters(Float64Matrix centers, Mobility mobility, bool is_cosine)
    : centers_(std::move(centers)),
      mobility_(mobility),
      is_cosine_(is_cosine),
      is_free_(centers_.get_row_count(), mobility == Mobility::kAll ? 1 : 0) {}

double MovingCenters::compute_free_share() const {
  return static_cast<double>(std::ranges::count(is_free_, 1)) / static_cast<double>(is_free_.size());
}

std::vector<double> MovingCenters::free_significant_centers(const MergedClusters& clusters) {
  const std::size_t k = centers_.get_row_count();
  const double mean_cost = sum_values(clusters.moments.costs) / static_cast<double>(k);
  const double mean_weight = sum_values(clusters.moments.weights) / static_cast<double>(k);
  if (compute_free_share() > kMaxSelectiveShare) std::ranges::fill(is_free_, 1);
  std::vector<double> gains(k);
  run_parallel(k, [&](std::size_t cluster) {
    const double weight = clusters.moments.weights[cluster];
    if (weight == 0) return;
    const double gain =
        weight * compute_mean_offset(clusters.moments.means.get_row(cluster), centers_.get_row(cluster), is_cosine_);
    const double min_gain =
        std::max(std::min(kMinNoiseMultiple * clusters.variances[cluster] / weight, kSufficientMoveGain * mean_cost),
                 kMinRowGain * mean_cost * weight / mean_weight);
    if (mobility_ == Mobility::kSignificant && gain > min_gain) is_free_[cluster] = 1;
    if (is_free(cluster)) gains[cluster] = gain;
  });
  return gains;
}

CenterMoves MovingCenters::move_centers(const MergedClusters& clusters, Float64MatrixView partition_centers) {
  const std::size_t k = centers_.get_row_count();
  const double mean_cost = sum_values(clusters.moments.costs) / static_cast<double>(k);
  std::vector<double> gains = free_significant_centers(clusters);
  const bool is_selective = compute_free_share() <= kMaxSelectiveShare;
  std::vector<double> costs(k);
  run_parallel(k, [&](std::size_t cluster) {
    const double offset =
        compute_float64_cost(clusters.moments.means.get_row(cluster), partition_centers.get_row(cluster));
    costs[cluster] = std::max(0.0, clusters.moments.costs[cluster] - clusters.moments.weights[cluster] * offset);
  });
  double well_sampled_gain = 0;
  for (std::size_t cluster = 0; cluster < k; ++cluster)
    well_sampled_gain += is_well_sampled(clusters, cluster) ? gains[cluster] : 0;
  const bool is_deferred = is_selective && well_sampled_gain <= kNegligibleGain * sum_values(costs);
  std::vector<double> remaining_gains(k);
  run_parallel(k, [&](std::size_t cluster) {
    const double weight = clusters.moments.weights[cluster];
    if (weight == 0) return;
    const std::span<const double> mean = clusters.moments.means.get_row(cluster);
    const std::span<double> center = centers_.get_row(cluster);
    if (is_deferred && is_well_sampled(clusters, cluster)) {
      gains[cluster] = 0;
    } else if (is_free(cluster)) {
      std::ranges::copy(mean, center.begin());
      if (is_cosine_) normalize_center(center);
    }
    if (mobility_ != Mobility::kNone) round_center(center, kMaxRoundingCost * mean_cost / weight);
    costs[cluster] += weight * compute_float64_cost(mean, center);
    remaining_gains[cluster] = weight * compute_mean_offset(mean, center, is_cosine_);
  });
  // If some centers need float64, rounding the others saves no bytes, and they keep their exact length instead.
  if (is_cosine_ && !is_float32(centers_)) {
    for (std::size_t cluster = 0; cluster < k; ++cluster) {
      if (is_free(cluster)) normalize_center(centers_.get_row(cluster));
    }
  }
  return {sum_values(gains), sum_values(costs), /*are_weights_stale=*/is_selective && !is_deferred,
          sum_values(remaining_gains)};
}

RefinedCenters collect_centers(const MovingCenters& centers, const CenterMoves& moves, Float64Matrix partition_centers,
                               MergedClusters clusters) {
  auto& [weights, means, costs] = clusters.moments;
  // The last step is small, and gains about as much on the rows that it did not see.
  clusters.validated_cost.fitted_cost += moves.cost - sum_values(costs);
  return {centers.get_centers(), moves.cost,       std::move(partition_centers), std::move(weights),
          std::move(means),      std::move(costs), clusters.validated_cost,      moves.remaining_gain};
}

RefinedCenters refine_locally(const std::function<void(const RowVisitor&)>& visit_rows, Float64Matrix initial_centers,
                              Mobility mobility, bool is_cosine) {
  MovingCenters moving(std::move(initial_centers), mobility, is_cosine);
  for (std::size_t step = 1;; ++step) {
    Float64Matrix centers = moving.get_centers();
    const CenterIndex index(centers, SearchAccuracy::kApproximate);
    MergedClusters clusters(centers);
    visit_rows([&](const CoresetSample& part) {
      const auto& [points, weights] = part.rows;
      Assignment assignment = index.find_nearest(points);
      resolve_underflows(points, centers, assignment);
      clusters.add_part(compute_fitted_moments(part, assignment, centers),
                        sum_sampling_variances(weights, assignment, centers.get_row_count()));
      clusters.validated_cost.add_part(sum_coreset_costs(part, assignment));
    });
    const CenterMoves moves = moving.move_centers(clusters, centers);
    if (moves.is_settled() || step == kMaxLocalStepCount)
      return collect_centers(moving, moves, std::move(centers), std::move(clusters));
  }
}

}  // namespace coreset
