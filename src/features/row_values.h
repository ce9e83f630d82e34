// Operations on rows that a caller supplies as float32 or float64.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <span>

#include "base/error.h"
#include "base/matrix.h"

namespace coreset {

// The result is not finite if a value is not, or exceeds the range of float32.
template <typename T>
float find_max_magnitude(std::span<const T> values) {
  // The bit patterns of magnitudes order like their values, and an integer maximum vectorizes.
  std::uint32_t max_bits = 0;
  for (const T value : values)
    max_bits = std::max(max_bits, std::bit_cast<std::uint32_t>(std::abs(static_cast<float>(value))));
  return std::bit_cast<float>(max_bits);
}

// Returns find_max_magnitude(), or throws kInvalidArgument if that is not finite.
template <typename T>
float check_rows_are_finite(BasicMatrixView<const T> rows, std::uint64_t first_row_index) {
  const std::span<const T> values = rows.get_values();
  const float max_magnitude = find_max_magnitude(values);
  if (std::isfinite(max_magnitude)) return max_magnitude;
  const auto position = std::ranges::find_if(values, [](T value) { return !std::isfinite(static_cast<float>(value)); });
  const auto index = static_cast<std::size_t>(position - values.begin());
  throw Error(ErrorCode::kInvalidArgument, "X contains {} at row_index={}, column_index={}, expected finite values",
              std::isnan(*position) ? "NaN" : "infinity or a value too large for float32",
              first_row_index + index / rows.dimension, index % rows.dimension);
}

// Returns the sum of get_term(index) squared, in an order that vectorizes.
template <typename Function>
double sum_squares(std::size_t count, const Function& get_term) {
  std::array<double, 8> sums{};
  std::size_t index = 0;
  for (; index + sums.size() <= count; index += sums.size()) {
    for (std::size_t lane = 0; lane < sums.size(); ++lane)
      sums[lane] += get_term(index + lane) * get_term(index + lane);
  }
  double sum = ((sums[0] + sums[4]) + (sums[2] + sums[6])) + ((sums[1] + sums[5]) + (sums[3] + sums[7]));
  for (; index < count; ++index) sum += get_term(index) * get_term(index);
  return sum;
}

}  // namespace coreset
