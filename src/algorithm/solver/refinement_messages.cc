#include "algorithm/solver/refinement_messages.h"

#include <algorithm>
#include <functional>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/clusters/cluster_moments.h"
#include "algorithm/clusters/validation.h"
#include "base/parallel.h"
#include "codec/difference_codec.h"
#include "kernels/distance.h"

namespace coreset {
namespace {

// A round in which all centers move takes about half a byte per value, so this allows about 16 of them, and with few
// centers kMaxRefinementRoundCount.
constexpr std::uint64_t kBytesPerValue = 8;
constexpr std::uint64_t kMinByteLimit = 2 << 20;
// A cluster's gap, weight, cost and variance, and the other fields of a round's two messages.
constexpr std::uint64_t kClusterSizeBytes = 3 + 8 + 4 + 4;
constexpr std::uint64_t kRoundOverheadBytes = 128 + sizeof(ValidatedCost) + 4;
// The squared error of rounding a center, over its squared change.
constexpr double kMaxRelativeRoundingError = 0x1p-10;
constexpr std::size_t kBlockRowCount = 256;

void apply_changes(std::string_view bytes, bool should_round, Float64Matrix& vectors) {
  Matrix changes(vectors.get_row_count(), vectors.get_dimension(), 0);
  apply_differences(bytes, changes.get_mutable_view());
  run_parallel_blocks(vectors.get_row_count(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    for (std::size_t row = begin; row < end; ++row) {
      const std::span<double> vector = vectors.get_row(row);
      std::transform(vector.begin(), vector.end(), changes.get_row(row).begin(), vector.begin(), std::plus());
      if (should_round) round_center(vector, kMaxRelativeRoundingError * compute_squared_norm(changes.get_row(row)));
    }
  });
}

std::uint64_t bound_round_bytes(std::size_t k, std::size_t dimension) {
  return 2 * get_max_difference_size(k, dimension, kDifferenceBitCount) + kClusterSizeBytes * k + kRoundOverheadBytes;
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

std::vector<float> compute_tolerances(std::span<const double> weights, std::span<const double> costs,
                                      double distortion) {
  const auto cluster_count = static_cast<double>(costs.size());
  const double mean_cost = sum_values(costs) / cluster_count;
  const double mean_weight = sum_values(weights) / cluster_count;
  std::vector<float> tolerances(costs.size());
  for (std::size_t cluster = 0; cluster < tolerances.size(); ++cluster) {
    const double weight = weights[cluster] > 0 ? weights[cluster] : mean_weight;
    tolerances[cluster] =
        static_cast<float>(std::min(distortion * (0.9 * costs[cluster] + 0.1 * mean_cost) / weight, 1e38));
  }
  return tolerances;
}

std::string encode_changes(Float64MatrixView values, Float64MatrixView predictions, std::span<const float> tolerances,
                           int max_bit_count) {
  Matrix changes(values.row_count, values.dimension);
  std::transform(values.data, values.data + values.get_values().size(), predictions.data,
                 changes.get_mutable_view().data, std::minus());
  return encode_differences(changes, tolerances, max_bit_count,
                            Matrix(values.row_count, values.dimension, 0).get_mutable_view());
}

void apply_mean_changes(std::string_view bytes, Float64Matrix& means) { apply_changes(bytes, false, means); }

void apply_center_changes(std::string_view bytes, Float64Matrix& centers) { apply_changes(bytes, true, centers); }

}  // namespace coreset
