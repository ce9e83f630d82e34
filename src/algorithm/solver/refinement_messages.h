#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/matrix.h"

// What both sides of refinement share. Centers and regional means travel as quantized differences from their last
// decoded value, so one round's quantization error is corrected in the next, and a vector at rest takes no bytes.
namespace coreset {

// Of one solution.
inline constexpr std::uint32_t kMaxRefinementRoundCount = 100;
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

// Returns each cluster's permitted squared error, such that errors of that size in all centers raise the total cost by
// the fraction `distortion`.
std::vector<float> compute_tolerances(std::span<const double> weights, std::span<const double> costs,
                                      double distortion);

// Encodes values - predictions. `tolerances` and `max_bit_count` are as for encode_differences().
std::string encode_changes(Float64MatrixView values, Float64MatrixView predictions, std::span<const float> tolerances,
                           int max_bit_count);

// These add the result of encode_changes(), or throw kInvalidArgument and change nothing. The second then rounds each
// center to float32, unless it changed by little more than that.
void apply_mean_changes(std::string_view bytes, Float64Matrix& means);
void apply_center_changes(std::string_view bytes, Float64Matrix& centers);

}  // namespace coreset
