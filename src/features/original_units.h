#pragma once

#include <algorithm>
#include <cmath>
#include <span>
#include <vector>

#include "base/error.h"
#include "base/matrix.h"
#include "base/matrix_operations.h"

namespace coreset {

// Converts standardized `centers` to the rows' original units. Empty `means` and `scales` change nothing.
inline void restore_original_units(std::span<const double> means, std::span<const double> scales,
                                   Float64Matrix& centers) {
  for (std::size_t row = 0; !means.empty() && row < centers.get_row_count(); ++row) {
    const std::span<double> center = centers.get_row(row);
    check_argument(center.size() == means.size() && center.size() == scales.size(),
                   "the centers have dimension={}, but feature_mean has {} values and feature_scale {}", center.size(),
                   means.size(), scales.size());
    for (std::size_t column = 0; column < center.size(); ++column) {
      center[column] = center[column] * scales[column] + means[column];
    }
  }
}

// Like restore_original_units, for centers that may be directions. A standardized direction first gets the root mean
// square length of the standardized rows, in which each column has variance 1 unless it is 0 in every row.
inline void restore_original_centers(std::span<const double> means, std::span<const double> scales, bool is_cosine,
                                     Float64Matrix& centers) {
  if (is_cosine && !means.empty()) {
    std::vector<bool> is_varying(centers.get_dimension());
    for (std::size_t row = 0; row < centers.get_row_count(); ++row) {
      for (std::size_t column = 0; column < is_varying.size(); ++column) {
        if (centers.get_row(row)[column] != 0) is_varying[column] = true;
      }
    }
    scale_values(centers.get_mutable_view(), std::sqrt(static_cast<double>(std::ranges::count(is_varying, true))));
  }
  restore_original_units(means, scales, centers);
}

// Adds sign * offsets to every row. Empty `offsets` change nothing.
inline void translate_rows(Float64Matrix& rows, std::span<const double> offsets, double sign) {
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
    for (std::size_t column = 0; column < offsets.size(); ++column) rows.get_row(row)[column] += sign * offsets[column];
  }
}

}  // namespace coreset
