#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <optional>
#include <span>

namespace coreset {

// The mean squared error of rounding to float32, over the squared value.
inline constexpr double kFloat32Distortion = 0x1p-50;

// What rounding to float32 did to one column. With e = source value - rounded value, and w = the row's weight:
struct ColumnRounding {
  double error_sum = 0;          // The sum of w * e.
  double squared_error_sum = 0;  // The sum of w * e * e.
  // Whether two source values that differ by more than float64 noise were seen to round to one value.
  bool has_merged_values = false;

  ColumnRounding& operator+=(const ColumnRounding& other) {
    error_sum += other.error_sum;
    squared_error_sum += other.squared_error_sum;
    has_merged_values |= other.has_merged_values;
    return *this;
  }

  // Returns the weighted sum of the errors' squared differences from their mean.
  [[nodiscard]] double compute_scatter(double total_weight) const {
    const double scatter = squared_error_sum - error_sum * (error_sum / total_weight);
    // The sums and the weight are float64 totals over thousands of files.
    const double cancellation_error = 0x1p-40 * squared_error_sum;
    if (scatter > cancellation_error) return scatter;
    return has_merged_values ? cancellation_error : 0;
  }

  // For callers whose results a translation by the mean error does not change.
  void remove_mean_error(double total_weight) {
    squared_error_sum = compute_scatter(total_weight);
    error_sum = 0;
  }
};

// Returns a bound, by the triangle inequality, on how much rounding errors with `squared_error_sum` can change `cost`.
inline double bound_cost_change(double squared_error_sum, double cost) {
  return 2 * std::sqrt(squared_error_sum * cost) + squared_error_sum;
}

// Returns the column with the largest rounding error if `cost`, the weighted sum of the rounded rows' squared distances
// to their centers, may differ from that of the source rows by more than `max_relative_error`. `deviations` holds the
// columns' standard deviations if the rows were standardized, and is otherwise empty.
//
// A column's mean error counts too: it translates the centers and the coreset against the source rows. A cost of 0 is
// right unless distinct values were merged.
inline std::optional<std::size_t> find_unresolved_column(std::span<const ColumnRounding> rounding,
                                                         std::span<const double> deviations, double cost,
                                                         double max_relative_error) {
  double total_error = 0;
  double max_error = 0;
  std::optional<std::size_t> worst_index;
  for (std::size_t index = 0; index < rounding.size(); ++index) {
    const ColumnRounding& column = rounding[index];
    const double deviation = deviations.empty() ? 1 : deviations[index];
    if (cost == 0 || deviation == 0) {
      if (column.has_merged_values) return index;
      continue;
    }
    const double error = column.squared_error_sum / (deviation * deviation);
    total_error += error;
    if (error > max_error) {
      max_error = error;
      worst_index = index;
    }
  }
  return bound_cost_change(total_error, cost) > max_relative_error * cost ? worst_index : std::nullopt;
}

}  // namespace coreset
