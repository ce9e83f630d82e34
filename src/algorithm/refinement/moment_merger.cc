#include "algorithm/refinement/moment_merger.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <ranges>

#include "algorithm/clusters/compact_totals.h"
#include "algorithm/coreset/row_attributes.h"
#include "algorithm/refinement/refinement_messages.h"
#include "algorithm/solver/value_range.h"
#include "base/error.h"
#include "base/parallel.h"
#include "codec/difference_codec.h"

namespace coreset {
namespace {

// The regions learn a cluster's weight to this many bits, and again once it has changed by kMaxWeightRatio.
constexpr int kWeightBitCount = 1;
constexpr double kMaxWeightRatio = 2;
// A sum keeps the quantization and rounding errors of its earlier, larger terms.
constexpr double kMaxMagnitudeRatio = 1024;
constexpr double kMaxErrorRatio = 4;

ValidatedCost decode_validated_cost(const proto::RegionMoments& reply) {
  check_argument(reply.group_costs_size() == ValidatedCost::kGroupCount,
                 "cannot merge moments: group_count={}, expected {}", reply.group_costs_size(),
                 ValidatedCost::kGroupCount);
  ValidatedCost cost{.fitted_cost = reply.fitted_cost()};
  std::ranges::copy(reply.group_costs(), cost.group_costs.begin());
  const double total_cost = cost.fitted_cost + sum_values(cost.group_costs);
  check_argument(std::isfinite(total_cost), "cannot merge moments: validated_cost={}, expected a finite value",
                 total_cost);
  return cost;
}

}  // namespace

MomentMerger::MomentMerger(std::size_t cluster_count, std::size_t dimension, std::size_t region_count)
    : weights_(cluster_count),
      sums_(cluster_count, dimension, 0),
      sent_weights_(cluster_count),
      max_magnitudes_(cluster_count) {
  regions_.assign(region_count, {weights_, weights_, weights_});
}

void MomentMerger::move_centers(std::string_view differences, Float64Matrix& centers) {
  apply_center_changes(differences, centers, &sums_, weights_);
}

void MomentMerger::describe_clusters(std::span<const double> weights, proto::CenterUpdate& update) {
  std::vector<double> changed_weights(weights.size());
  for (const auto [changed, weight, sent] : std::views::zip(changed_weights, weights, sent_weights_)) {
    if (std::max(weight, sent) > kMaxWeightRatio * std::min(weight, sent))
      changed = round_significand(weight, kWeightBitCount);
  }
  update.set_region_count(regions_.size());
  update.set_total_weights(compress_totals(changed_weights));
  apply_total_weights(update, sent_weights_);
  update.mutable_restarted_clusters()->Assign(restarted_clusters_.begin(), restarted_clusters_.end());
  for (const std::uint32_t cluster : restarted_clusters_) std::ranges::fill(sums_.get_row(cluster), 0);
}

void MomentMerger::apply_reply(const proto::RegionMoments& reply, bool has_variances, RegionTotals& region) {
  const std::size_t count = reply.cluster_count();
  if (count == 0) return;
  const std::vector<std::uint32_t> clusters = decompress_sequence(reply.clusters(), count, weights_.size());
  check_argument(std::ranges::adjacent_find(clusters, std::greater_equal()) == clusters.end(),
                 "cannot merge moments: the indexes of cluster_count={} clusters do not ascend", count);
  const std::vector<double> weights = decompress_totals(reply.weights(), count);
  const std::vector<double> costs = decompress_totals(reply.costs(), count);
  const std::vector<double> variances = decompress_totals(has_variances ? reply.variances() : "", count);
  std::vector<double> units(count);
  for (std::size_t index = 0; const std::uint32_t cluster : clusters) {
    units[index] = get_sum_unit(weights[index], region.weights[cluster], sent_weights_[cluster]);
    region.weights[cluster] = weights[index];
    region.costs[cluster] = costs[index];
    region.variances[cluster] = variances[index++];
  }
  Matrix changes(count, sums_.get_dimension(), 0);
  apply_differences(reply.sum_changes(), changes.get_mutable_view());
  add_sum_changes(changes, clusters, units, sums_);
}

void MomentMerger::restart_shrunken_sums(const Float64Moments& moments) {
  const double mean_cost = sum_values(moments.costs) / static_cast<double>(weights_.size());
  restarted_clusters_.clear();
  for (std::uint32_t cluster = 0; cluster < weights_.size(); ++cluster) {
    const double magnitude = weights_[cluster] * blend_cluster_cost(moments.costs[cluster], mean_cost);
    const bool has_shrunk = kMaxMagnitudeRatio * magnitude < max_magnitudes_[cluster];
    max_magnitudes_[cluster] = has_shrunk ? 0 : std::max(max_magnitudes_[cluster], magnitude);
    if (has_shrunk) restarted_clusters_.push_back(cluster);
  }
}

MergedClusters MomentMerger::merge_replies(std::span<const proto::RegionMoments> replies, bool has_variances,
                                           Float64MatrixView centers) {
  MergedClusters clusters(centers);
  const auto add_values = [](std::vector<double>& sums, std::span<const double> values) {
    std::ranges::transform(sums, values, sums.begin(), std::plus());
  };
  for (const auto [reply, region] : std::views::zip(replies, regions_)) {
    apply_reply(reply, has_variances, region);
    add_values(clusters.moments.weights, region.weights);
    add_values(clusters.moments.costs, region.costs);
    add_values(clusters.variances, region.variances);
    clusters.validated_cost.add_part(decode_validated_cost(reply));
  }
  weights_ = clusters.moments.weights;
  restart_shrunken_sums(clusters.moments);
  run_parallel(weights_.size(), [&](std::size_t cluster) {
    if (weights_[cluster] == 0 || std::ranges::binary_search(restarted_clusters_, cluster)) return;
    const std::span<const double> sum = sums_.get_row(cluster);
    const std::span<double> mean = clusters.moments.means.get_row(cluster);
    for (std::size_t column = 0; column < mean.size(); ++column) mean[column] += sum[column] / weights_[cluster];
  });
  check_moment_range(clusters.moments);
  return clusters;
}

// The tolerances were too wide where a cluster is lighter than the regions assumed.
bool MomentMerger::are_sums_precise(const Float64Moments& moments, double distortion) const {
  double error = 0;
  for (const std::uint32_t cluster : restarted_clusters_) error += moments.costs[cluster];
  for (const auto [weight, cost, sent_weight] : std::views::zip(moments.weights, moments.costs, sent_weights_)) {
    if (weight > 0) error += cost * std::min(1.0, distortion * sent_weight / weight);
  }
  return error <= kMaxErrorRatio * distortion * sum_values(moments.costs);
}

}  // namespace coreset
