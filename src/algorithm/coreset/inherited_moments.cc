#include "algorithm/coreset/inherited_moments.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <ranges>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/clusters/cluster_moments.h"
#include "base/matrix_operations.h"
#include "base/parallel.h"

namespace coreset {
namespace {

// The stored means and the rows' costs have float32 precision.
constexpr double kMaxLossRatio = 1000;
constexpr double kMaxSamplingErrorMultiple = 4;

// Returns the cost of each of `rows` at `indexes` under `centers`.
Buffer<float> find_nearest_costs(Float64MatrixView rows, std::span<const std::size_t> indexes,
                                 Float64MatrixView centers) {
  if (indexes.empty()) return {};
  const Matrix points = convert_matrix<float>(gather_rows<double>(rows, indexes).get_view());
  return CenterIndex(centers, SearchAccuracy::kExact, {.row_count = indexes.size()}).find_nearest(points).costs;
}

}  // namespace

void InheritedWeights::add_part(const RowAttributes& attributes, std::span<const std::uint32_t> clusters,
                                std::span<const float> inherited_factors, std::span<const float> own_factors) {
  for (const auto [anchor, weight, cluster] : std::views::zip(attributes.labels, attributes.weights, clusters)) {
    const double factor = inherited_factors[anchor];
    weights_[cluster] += weight * factor;
    const double change = own_factors[anchor] / factor - 1;
    squared_change_sum_ += change * change;
  }
  row_count_ += clusters.size();
}

bool InheritedWeights::reset_weights(SampleMoments& moments, const proto::StoredMoments& earlier) const {
  for (const auto [cluster, weight] : std::views::enumerate(weights_)) {
    if (weight > 0 && kMaxLossRatio * weight <= earlier.weights(static_cast<int>(cluster))) return false;
    moments.reset_weight(cluster, weight);
  }
  return kMaxLossRatio * sum_values(moments.get_costs()) >= sum_values(std::span<const double>(earlier.costs()));
}

double InheritedWeights::compute_factor_change() const {
  return row_count_ > 0 ? std::sqrt(squared_change_sum_ / static_cast<double>(row_count_)) : 0;
}

proto::AnchorWeights inherit_anchor_weights(const proto::AnchorWeights& inherited, const proto::AnchorWeights& own) {
  proto::AnchorWeights weights;
  *weights.mutable_factors() = inherited.factors();
  for (const auto [factor, own_factor, total] : std::views::zip(inherited.factors(), own.factors(), own.totals()))
    weights.add_totals(own_factor > 0 ? total * (factor / own_factor) : 0);
  return weights;
}

double measure_anchor_cost_change(RowView anchors, std::span<const std::uint32_t> anchor_clusters,
                                  Float64MatrixView centers, std::span<const float> inherited_totals,
                                  std::span<const float> own_totals) {
  std::vector<float> row(centers.dimension);
  std::vector<double> float64_row(row.size());
  double cost_change = 0;
  for (std::size_t anchor = 0; anchor < anchors.row_count; ++anchor) {
    const double weight_change = std::abs(inherited_totals[anchor] - own_totals[anchor]);
    if (weight_change == 0) continue;
    anchors.copy_row(anchor, row);
    std::ranges::copy(row, float64_row.begin());
    cost_change += weight_change * compute_float64_cost(float64_row, centers.get_row(anchor_clusters[anchor]));
  }
  return cost_change;
}

// A center's move displaces its cluster's rows by that distance. If it is larger than the cluster, the center has been
// relocated instead: the cluster's shape is lost, and the rows at either end belong to the nearest center of the other
// set.
double measure_partition_drift(const SampleMoments& moments, Float64MatrixView centers, std::span<const double> weights,
                               std::span<const double> costs) {
  const Float64MatrixView earlier = moments.get_centers();
  if (centers.row_count != earlier.row_count) return std::numeric_limits<double>::infinity();
  const auto get_weight = [&](std::size_t cluster) { return weights.empty() ? 0 : weights[cluster]; };
  const auto get_cost = [&](std::size_t cluster) {
    return std::max(moments.get_costs()[cluster], costs.empty() ? 0 : costs[cluster]);
  };
  std::vector<double> drifts(centers.row_count);
  std::vector<std::size_t> far_clusters;
  for (std::size_t cluster = 0; cluster < centers.row_count; ++cluster) {
    drifts[cluster] = std::max(moments.get_weights()[cluster], get_weight(cluster)) *
                      compute_float64_cost(centers.get_row(cluster), earlier.get_row(cluster));
    if (drifts[cluster] > get_cost(cluster)) far_clusters.push_back(cluster);
  }
  for (const auto [cluster, departure_cost, arrival_cost] :
       std::views::zip(far_clusters, find_nearest_costs(earlier, far_clusters, centers),
                       find_nearest_costs(centers, far_clusters, earlier))) {
    drifts[cluster] = std::min(drifts[cluster], get_cost(cluster) + moments.get_weights()[cluster] * departure_cost +
                                                    get_weight(cluster) * arrival_cost);
  }
  // If most of a cluster's rows are in other clusters, as after a relocation, calibration gives their weight to the
  // remaining rows. Those may be a few outliers, whose variance is far above that of the rows they then represent.
  for (const auto [cluster, weight] : std::views::enumerate(moments.get_weights())) {
    if (2 * weight >= get_weight(cluster)) continue;
    const double variance = weight > 0 ? moments.compute_variance(cluster) : 0;
    drifts[cluster] = std::max({drifts[cluster], get_cost(cluster), get_weight(cluster) * variance});
  }
  return sum_values(drifts);
}

double measure_excess_shift(const SampleMoments& moments, const RefinedCenters& target, std::uint64_t row_count) {
  const double cost = sum_values(target.costs);
  // Rows are sampled in proportion to their cost, so each cluster's mean errs by the cost of about one coreset row.
  const double max_sampling_shift = kMaxSamplingErrorMultiple * cost / static_cast<double>(row_count);
  std::vector<double> excess_shifts(target.weights.size());
  run_parallel(excess_shifts.size(), [&](std::size_t cluster) {
    if (moments.get_weights()[cluster] == 0) return;
    const double weight = target.weights[cluster];
    // measure_partition_drift() counts the rows of a relocated center.
    const double movement =
        compute_float64_cost(moments.get_centers().get_row(cluster), target.partition_centers.get_row(cluster));
    if (weight * movement > target.costs[cluster]) return;
    const double shift = weight * moments.compute_mean_distance(cluster, target.means.get_row(cluster));
    excess_shifts[cluster] = std::max(0.0, shift - max_sampling_shift);
  });
  return cost > 0 ? sum_values(excess_shifts) / cost : 0;
}

Float64Matrix keep_near_centers(const SampleMoments& moments, Float64MatrixView centers, double max_share) {
  Float64Matrix kept(centers);
  const Float64MatrixView earlier = moments.get_centers();
  for (std::size_t cluster = 0; cluster < std::min(centers.row_count, earlier.row_count); ++cluster) {
    const double movement = compute_float64_cost(centers.get_row(cluster), earlier.get_row(cluster));
    if (moments.get_weights()[cluster] * movement < max_share * moments.get_costs()[cluster])
      std::ranges::copy(earlier.get_row(cluster), kept.get_row(cluster).begin());
  }
  return kept;
}

}  // namespace coreset
