#include "algorithm/refinement/refinement_messages.h"

#include <algorithm>
#include <functional>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/clusters/cluster_moments.h"
#include "algorithm/clusters/compact_totals.h"
#include "algorithm/clusters/validation.h"
#include "algorithm/solver/solver.h"
#include "base/error.h"
#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "codec/difference_codec.h"
#include "kernels/distance.h"

namespace coreset {
namespace {

// A round in which all centers move takes about half a byte per value, so this allows about 16 of them, and with few
// centers kMaxRefinementRoundCount.
constexpr std::uint64_t kBytesPerValue = 8;
constexpr std::uint64_t kMinByteLimit = 2 << 20;
// A cluster's index in the reply and among the origins or the restarted ones, and the other fields of a round's two
// messages.
constexpr std::uint64_t kClusterSizeBytes = 3 + 3;
constexpr std::uint64_t kRoundOverheadBytes = 192 + sizeof(ValidatedCost) + 4;
// Weights, costs and variances. The total weights, with a quarter of their bytes, are not among them.
constexpr std::uint64_t kTotalsCount = 3;
// The squared error of rounding a center, over its squared change.
constexpr double kMaxRelativeRoundingError = 0x1p-10;
constexpr std::size_t kBlockRowCount = 256;

std::uint64_t bound_round_bytes(std::size_t k, std::size_t dimension) {
  return 2 * get_max_difference_size(k, dimension, kDifferenceBitCount) + kClusterSizeBytes * k +
         kTotalsCount * bound_compressed_totals(k) + bound_compressed_totals(k) / 4 + kRoundOverheadBytes;
}

// Of a solution's first `round_count` rounds.
std::uint64_t bound_first_round_bytes(std::size_t k, std::size_t dimension, std::uint64_t round_count) {
  return get_max_difference_size(k, dimension, kFirstCenterBitCount) + round_count * bound_round_bytes(k, dimension);
}

}  // namespace

std::uint64_t get_refinement_byte_limit(std::size_t k, std::size_t dimension) {
  return kMinByteLimit + kBytesPerValue * k * dimension;
}

std::uint64_t get_warm_byte_limit(std::size_t k, std::size_t dimension) {
  return get_refinement_byte_limit(k, dimension) / 8;
}

// The first centers take less than the limit, and the last round starts below it.
std::uint64_t bound_refinement_bytes(std::size_t k, std::size_t dimension) {
  static_assert(kFirstCenterBitCount + kDifferenceBitCount < 8 * kBytesPerValue);
  return std::min(get_refinement_byte_limit(k, dimension) + bound_round_bytes(k, dimension),
                  bound_first_round_bytes(k, dimension, kMaxRefinementRoundCount));
}

// Each solution's first round runs whatever the limit.
std::uint64_t bound_comparison_bytes(std::size_t k, std::size_t dimension) {
  const std::uint64_t first_round_bytes = bound_first_round_bytes(k, dimension, 1);
  const std::uint64_t warm_bytes =
      std::max(get_warm_byte_limit(k, dimension) + bound_round_bytes(k, dimension), first_round_bytes);
  return std::min(std::max(get_refinement_byte_limit(k, dimension) + bound_round_bytes(k, dimension),
                           warm_bytes + first_round_bytes),
                  2 * bound_refinement_bytes(k, dimension));
}

float compute_tolerance(double weight, double cost, double mean_cost, double distortion) {
  constexpr double kMaxTolerance = 1e38;
  return static_cast<float>(std::min(kMaxTolerance, distortion * blend_cluster_cost(cost, mean_cost) / weight));
}

std::vector<float> compute_tolerances(std::span<const double> weights, std::span<const double> costs,
                                      double distortion) {
  const auto cluster_count = static_cast<double>(costs.size());
  const double mean_cost = sum_values(costs) / cluster_count;
  const double mean_weight = sum_values(weights) / cluster_count;
  std::vector<float> tolerances(costs.size());
  for (std::size_t cluster = 0; cluster < tolerances.size(); ++cluster) {
    const double weight = weights[cluster] > 0 ? weights[cluster] : mean_weight;
    tolerances[cluster] = compute_tolerance(weight, costs[cluster], mean_cost, distortion);
  }
  return tolerances;
}

Float64Matrix make_first_origins(const proto::CenterUpdate& update, MatrixView shared_centers, std::size_t dimension) {
  const std::size_t center_count = update.center_count();
  if (!update.starts_from_shared_centers()) return {center_count, dimension, 0};
  check_argument(shared_centers.row_count > 0, "cannot refine from shared centers: the job has none");
  if (update.origin_indexes().empty()) return resize_centers(convert_matrix<double>(shared_centers), center_count);
  const std::vector<std::size_t> indexes(std::from_range, update.origin_indexes());
  check_argument(indexes.size() == center_count && std::ranges::max(indexes) < shared_centers.row_count,
                 "cannot refine from origin_count={} with max_index={}, expected center_count={} indexes below {}",
                 indexes.size(), std::ranges::max(indexes), center_count, shared_centers.row_count);
  return convert_matrix<double>(gather_rows<float>(shared_centers, indexes).get_view());
}

std::string encode_changes(MatrixView changes, std::span<const float> tolerances, int max_bit_count) {
  return encode_differences(changes, tolerances, max_bit_count,
                            Matrix(changes.row_count, changes.dimension, 0).get_mutable_view());
}

void apply_center_changes(std::string_view bytes, Float64Matrix& centers, Float64Matrix* sums,
                          std::span<const double> weights) {
  Matrix changes(centers.get_row_count(), centers.get_dimension(), 0);
  apply_differences(bytes, changes.get_mutable_view());
  run_parallel_blocks(centers.get_row_count(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    std::vector<double> previous;
    for (std::size_t row = begin; row < end; ++row) {
      const std::span<double> center = centers.get_row(row);
      previous.assign_range(center);
      std::ranges::transform(center, changes.get_row(row), center.begin(), std::plus());
      round_center(center, kMaxRelativeRoundingError * compute_squared_norm(changes.get_row(row)));
      if (sums == nullptr) continue;
      const std::span<double> sum = sums->get_row(row);
      for (std::size_t column = 0; column < sum.size(); ++column)
        sum[column] -= weights[row] * (center[column] - previous[column]);
    }
  });
}

void add_sum_changes(MatrixView changes, std::span<const std::uint32_t> clusters, std::span<const double> units,
                     Float64Matrix& sums) {
  run_parallel_blocks(clusters.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    for (std::size_t row = begin; row < end; ++row) {
      const std::span<const float> change = changes.get_row(row);
      const std::span<double> sum = sums.get_row(clusters[row]);
      for (std::size_t column = 0; column < sum.size(); ++column) sum[column] += units[row] * change[column];
    }
  });
}

std::vector<std::uint32_t> apply_total_weights(const proto::CenterUpdate& update, std::vector<double>& total_weights) {
  std::vector<std::uint32_t> clusters;
  for (std::uint32_t cluster = 0;
       const double weight : decompress_totals(update.total_weights(), total_weights.size())) {
    if (weight > 0) total_weights[clusters.emplace_back(cluster)] = weight;
    ++cluster;
  }
  return clusters;
}

}  // namespace coreset
