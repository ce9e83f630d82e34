#include "algorithm/refinement/moment_encoder.h"

#include <algorithm>
#include <ranges>

#include "algorithm/clusters/cluster_moments.h"
#include "algorithm/clusters/compact_totals.h"
#include "algorithm/coreset/row_attributes.h"
#include "algorithm/refinement/refinement_messages.h"
#include "base/error.h"
#include "codec/difference_codec.h"
#include "kernels/distance.h"

namespace coreset {
namespace {

constexpr int kTotalBitCount = 12;
constexpr int kVarianceBitCount = 3;
// A sum's error raises the total cost by at most this multiple of the distortion times the cost of its own rows.
constexpr double kMaxDistortionFactor = 4;

// Returns that multiple for a region with `share` of a cluster's weight. Errors of equal size in all regions take the
// fewest bits, and add up to the distortion. A region with most of the cluster gets the others' part too.
double get_distortion_factor(double share, double region_count) {
  return std::clamp(1 / (region_count * share), share, kMaxDistortionFactor);
}

std::string compress_listed(std::span<const double> values, std::span<const std::uint32_t> listed) {
  return compress_totals(
      std::vector(std::from_range, listed | std::views::transform([&](std::uint32_t index) { return values[index]; })));
}

}  // namespace

MomentEncoder::MomentEncoder(std::size_t cluster_count, std::size_t dimension)
    : weights_(cluster_count),
      costs_(cluster_count),
      sums_(cluster_count, dimension, 0),
      total_weights_(cluster_count),
      is_pending_(cluster_count) {}

void MomentEncoder::apply_update(const proto::CenterUpdate& update, Float64Matrix& centers) {
  for (const std::string& differences : update.differences())
    apply_center_changes(differences, centers, &sums_, weights_);
  for (const std::uint32_t cluster : apply_total_weights(update, total_weights_))
    is_pending_[cluster] |= weights_[cluster] > 0 ? 1 : 0;
  for (const std::uint32_t cluster : update.restarted_clusters()) {
    check_argument(cluster < weights_.size(), "cannot restart cluster_index={}, expected below {}", cluster,
                   weights_.size());
    std::ranges::fill(sums_.get_row(cluster), 0);
    is_pending_[cluster] = weights_[cluster] > 0 ? 1 : 0;
  }
}

proto::RegionMoments MomentEncoder::encode_moments(const proto::CenterUpdate& update, Float64MatrixView centers,
                                                   const ReservoirClusters& clusters, ClusterTotals totals) {
  round_estimates(totals.weights, totals.is_estimate, kTotalBitCount);
  round_estimates(totals.costs, totals.is_estimate, kTotalBitCount);
  for (double& variance : totals.variances) variance = round_significand(variance, kVarianceBitCount);
  std::vector<std::uint32_t> listed;
  for (std::uint32_t cluster = 0; cluster < weights_.size(); ++cluster) {
    if (is_pending_[cluster] != 0 || totals.changed_row_counts[cluster] > 0 ||
        totals.weights[cluster] != weights_[cluster] || totals.costs[cluster] != costs_[cluster])
      listed.push_back(cluster);
  }
  proto::RegionMoments reply;
  reply.set_reassignment_gain(totals.reassignment_gain);
  reply.set_fitted_cost(totals.validated_cost.fitted_cost);
  for (const double cost : totals.validated_cost.group_costs) reply.add_group_costs(cost);
  if (listed.empty()) return reply;
  reply.set_cluster_count(listed.size());
  reply.set_clusters(compress_sequence(listed));
  reply.set_weights(compress_listed(totals.weights, listed));
  reply.set_costs(compress_listed(totals.costs, listed));
  if (update.needs_noise()) reply.set_variances(compress_listed(totals.variances, listed));
  reply.set_sum_changes(encode_sums(update, centers, clusters, totals, listed));
  weights_ = std::move(totals.weights);
  costs_ = std::move(totals.costs);
  return reply;
}

std::string MomentEncoder::encode_sums(const proto::CenterUpdate& update, Float64MatrixView centers,
                                       const ReservoirClusters& clusters, const ClusterTotals& totals,
                                       std::span<const std::uint32_t> listed) {
  const double mean_cost = sum_values(totals.costs) / static_cast<double>(totals.costs.size());
  Matrix changes(listed.size(), centers.dimension);
  std::vector<double> units(listed.size());
  std::vector<float> tolerances(listed.size());
  clusters.visit_means(totals, centers, listed, [&](std::size_t index, std::span<const double> mean) {
    const std::uint32_t cluster = listed[index];
    const double weight = totals.weights[cluster];
    const double unit = units[index] = get_sum_unit(weight, weights_[cluster], total_weights_[cluster]);
    const double share = unit / std::max(unit, total_weights_[cluster]);
    const double distortion = update.mean_distortion() * get_distortion_factor(share, update.region_count());
    tolerances[index] = compute_tolerance(share * unit, totals.costs[cluster], mean_cost, distortion);
    const std::span<const double> center = centers.get_row(cluster);
    const std::span<const double> sum = sums_.get_row(cluster);
    const std::span<float> change = changes.get_row(index);
    for (std::size_t column = 0; column < change.size(); ++column) {
      const double offset = mean.empty() ? 0 : mean[column] - center[column];
      change[column] = static_cast<float>((weight * offset - sum[column]) / unit);
    }
  });
  // The limit is on the bits per value of all clusters.
  const auto bit_count = static_cast<int>(
      std::min<std::size_t>(kFirstCenterBitCount, kDifferenceBitCount * weights_.size() / listed.size()));
  Matrix decoded(listed.size(), centers.dimension, 0);
  std::string bytes = encode_differences(changes, tolerances, bit_count, decoded.get_mutable_view());
  add_sum_changes(decoded, listed, units, sums_);
  run_parallel_blocks(listed.size(), 256, [&](std::size_t begin, std::size_t end) {
    for (std::size_t index = begin; index < end; ++index) {
      const float error = compute_squared_distance(changes.get_row(index), decoded.get_row(index));
      is_pending_[listed[index]] = error > 2 * tolerances[index] ? 1 : 0;
    }
  });
  return bytes;
}

}  // namespace coreset
