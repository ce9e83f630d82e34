#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/matrix.h"
#include "proto/refinement.pb.h"

// What both sides of refinement share. Centers and residual sums travel as quantized differences from their last
// decoded value, so one round's quantization error is corrected in the next, and a vector at rest takes no bytes.
namespace coreset {

// Of one solution.
inline constexpr std::uint32_t kMaxRefinementRoundCount = 100;
// The centers' squared error, relative to the cost. They merely steer the partition.
inline constexpr double kCenterDistortion = 2e-3;
// Bit limits per value of the first centers, and of all other differences.
inline constexpr int kFirstCenterBitCount = 32;
inline constexpr int kDifferenceBitCount = 6;

// Returns the bytes on one region's link after which no further round starts.
std::uint64_t get_refinement_byte_limit(std::size_t k, std::size_t dimension);

// Returns the part of that limit for a warm solution that a cold one follows. The cold one gets what remains.
std::uint64_t get_warm_byte_limit(std::size_t k, std::size_t dimension);

// Returns an upper bound on the payloads of one solution's rounds on one region's link, in both directions.
std::uint64_t bound_refinement_bytes(std::size_t k, std::size_t dimension);
// The same for a warm and a cold solution together.
std::uint64_t bound_comparison_bytes(std::size_t k, std::size_t dimension);

// Returns the cost to which a cluster's errors are relative. A part of `mean_cost` spares tight clusters many bits.
inline double blend_cluster_cost(double cost, double mean_cost) { return 0.9 * cost + 0.1 * mean_cost; }

// Returns the squared error that, with `weight`, costs the fraction `distortion` of that.
float compute_tolerance(double weight, double cost, double mean_cost, double distortion);

// Returns each cluster's permitted squared error, such that errors of that size in all centers raise the total cost by
// the fraction `distortion`.
std::vector<float> compute_tolerances(std::span<const double> weights, std::span<const double> costs,
                                      double distortion);

// Returns the centers to which the first `update` of a solution adds its differences. Throws kInvalidArgument if it
// names a center that `shared_centers` lacks.
Float64Matrix make_first_origins(const proto::CenterUpdate& update, MatrixView shared_centers, std::size_t dimension);

// `tolerances` and `max_bit_count` are as for encode_differences().
std::string encode_changes(MatrixView changes, std::span<const float> tolerances, int max_bit_count);

// Adds the result of encode_changes(), or throws kInvalidArgument and changes nothing. Then rounds each center to
// float32, unless it changed by little more than that. Unless `sums` is null, it has the weighted residuals from the
// centers of rows with `weights`, and keeps that meaning.
void apply_center_changes(std::string_view bytes, Float64Matrix& centers, Float64Matrix* sums = nullptr,
                          std::span<const double> weights = {});

// Returns the weight by which the change of a region's residual sum is divided, so that it has the range of a mean.
inline double get_sum_unit(double weight, double previous_weight, double total_weight) {
  return weight + previous_weight > 0 ? std::max(weight, previous_weight) : total_weight;
}

// Adds row i of `changes`, times units[i], to the row clusters[i] of `sums`. The clusters are distinct.
void add_sum_changes(MatrixView changes, std::span<const std::uint32_t> clusters, std::span<const double> units,
                     Float64Matrix& sums);

// Replaces the entries of `total_weights` that `update` has, and returns the indexes of those.
std::vector<std::uint32_t> apply_total_weights(const proto::CenterUpdate& update, std::vector<double>& total_weights);

}  // namespace coreset
