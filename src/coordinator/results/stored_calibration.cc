#include "coordinator/results/stored_calibration.h"

#include <algorithm>
#include <ranges>

#include "algorithm/plan/job_plan.h"
#include "base/matrix_operations.h"
#include "base/message.h"
#include "codec/difference_codec.h"
#include "coordinator/results/stored_parts.h"

namespace coreset {
namespace {

// An offset's squared error over its cluster's mean cost. It changes the cost of any centers by at most its root.
constexpr double kOffsetDistortion = 1e-9;
constexpr std::size_t kMaxOffsetValueCount = std::size_t{1} << 31;

}  // namespace

void encode_calibration(const Calibration& calibration, const RefinedCenters& clusters, proto::StoredCoreset& stored) {
  stored.mutable_weight_factors()->Assign(calibration.weight_factors.begin(), calibration.weight_factors.end());
  stored.mutable_scales()->Assign(calibration.scales.begin(), calibration.scales.end());
  stored.mutable_appended_clusters()->Assign(calibration.appended_clusters.begin(),
                                             calibration.appended_clusters.end());
  std::vector<float> tolerances(calibration.scales.size());
  std::ranges::transform(clusters.costs, clusters.weights, tolerances.begin(), [](double cost, double weight) {
    return weight > 0 ? static_cast<float>(kOffsetDistortion * std::max(0.0, cost) / weight) : 0;
  });
  Matrix decoded(tolerances.size(), calibration.offsets.get_dimension(), 0);
  stored.set_offsets(encode_differences(convert_matrix<float>(calibration.offsets.get_view()), tolerances,
                                        kExactBitCount, decoded.get_mutable_view()));
}

Calibration decode_calibration(const proto::StoredCoreset& stored) {
  Calibration calibration{.weight_factors = {std::from_range, stored.weight_factors()},
                          .scales = {std::from_range, stored.scales()},
                          .appended_clusters = {std::from_range, stored.appended_clusters()}};
  const std::size_t cluster_count = calibration.scales.size();
  if (stored.format_version() < 4) {
    calibration.offsets = parse_matrix<double>(stored.offsets(), stored.dimension(), "stored offsets");
  } else if (!stored.offsets().empty() && cluster_count * stored.dimension() <= kMaxOffsetValueCount) {
    Matrix offsets(cluster_count, stored.dimension(), 0);
    apply_differences(stored.offsets(), offsets.get_mutable_view());
    calibration.offsets = convert_matrix<double>(offsets.get_view());
  }
  check_stored_fields(
      calibration.weight_factors.size() == cluster_count && calibration.offsets.get_row_count() == cluster_count,
      "scales, weight_factors and offsets");
  for (const std::uint32_t cluster : calibration.appended_clusters)
    check_stored_fields(cluster < cluster_count, "appended_clusters");
  return calibration;
}

void encode_clusters(std::span<const std::uint32_t> clusters, std::span<const std::uint32_t> predictions,
                     proto::CalibratedPart& part) {
  std::vector<std::uint32_t> flags;
  std::vector<std::uint32_t> exceptions;
  for (const auto [cluster, prediction] : std::views::zip(clusters, predictions)) {
    flags.push_back(cluster != prediction ? 1 : 0);
    if (cluster != prediction) exceptions.push_back(cluster);
  }
  part.set_cluster_flags(compress_sequence(flags));
  part.set_clusters(compress_sequence(exceptions));
}

std::vector<std::uint32_t> decode_clusters(const proto::CalibratedPart& part, std::span<const std::uint32_t> anchors,
                                           std::span<const std::uint32_t> anchor_clusters, std::size_t cluster_count) {
  std::vector<std::uint32_t> predictions(anchors.size());
  std::ranges::transform(anchors, predictions.begin(), [&](std::uint32_t anchor) { return anchor_clusters[anchor]; });
  const std::vector<std::uint32_t> flags = decompress_sequence(part.cluster_flags(), predictions.size(), 2);
  const std::vector<std::uint32_t> exceptions =
      decompress_sequence(part.clusters(), std::ranges::count(flags, 1), cluster_count);
  for (auto exception = exceptions.begin(); auto [cluster, flag] : std::views::zip(predictions, flags)) {
    if (flag != 0) cluster = *exception++;
  }
  return predictions;
}

}  // namespace coreset
