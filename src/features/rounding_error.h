// E is the weighted sum of the rows' squared errors from rounding to float32, and C the cost of the rounded rows.
#pragma once

#include <cmath>
#include <cstddef>
#include <span>

#include "base/matrix.h"

namespace coreset {

// The mean squared error of rounding to float32, over the squared value.
inline constexpr double kFloat32Distortion = 0x1p-50;
// The share of ε that rounding may take if all errors point at the centers. Independent errors take ε²/16.
inline constexpr double kRoundingShare = 0.5;

// Whether the cost of the source rows is within `max_relative_error` of C. By the triangle inequality, they differ by
// at most 2·√(E·C) + E.
inline bool is_cost_resolved(double rounding_cost, double cost, double max_relative_error) {
  return 2 * std::sqrt(rounding_cost * cost) + rounding_cost <= max_relative_error * cost;
}

inline double sum_weighted_squares(Float64MatrixView rows, std::span<const double> weights) {
  double sum = 0;
  for (std::size_t row = 0; row < rows.row_count && row < weights.size(); ++row) {
    for (const double value : rows.get_row(row)) sum += weights[row] * value * value;
  }
  return sum;
}

// Whether C is what rounding leaves of a cost of 0, for rows whose weighted squares sum to `square_sum`.
inline bool is_rounding_noise(double cost, double square_sum) { return cost <= 0x1p-44 * square_sum; }

}  // namespace coreset
