#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <optional>
#include <span>
#include <vector>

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

  // Returns the column's rounding offset: the mean error if it is most of the squared error, as in a constant column,
  // and otherwise 0. Adding it to a result converts that from the rounded rows to the source rows.
  [[nodiscard]] double compute_offset(double total_weight) const {
    return 2 * compute_scatter(total_weight) < squared_error_sum ? error_sum / total_weight : 0;
  }

  // Returns the weighted sum of the errors' squared differences from compute_offset().
  [[nodiscard]] double compute_residual_error(double total_weight) const {
    return compute_offset(total_weight) == 0 ? squared_error_sum : compute_scatter(total_weight);
  }
};

// Returns a bound, by the triangle inequality, on how much rounding errors of that scatter can change `cost`.
inline double bound_cost_change(double error_scatter, double cost) {
  return 2 * std::sqrt(error_scatter * cost) + error_scatter;
}

// Returns the column with the largest rounding error if `cost`, the weighted sum of the rounded rows' squared distances
// to their centers, may differ from that of the source rows by more than `max_relative_error`. `deviations` holds the
// columns' standard deviations if the rows were standardized, and is otherwise empty.
//
// The caller adds choose_rounding_offsets() to its result, so those are left out. A cost of 0 is right unless distinct
// values were merged.
inline std::optional<std::size_t> find_unresolved_column(std::span<const ColumnRounding> rounding, double total_weight,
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
    const double error = column.compute_residual_error(total_weight) / (deviation * deviation);
    total_error += error;
    if (error > max_error) {
      max_error = error;
      worst_index = index;
    }
  }
  return bound_cost_change(total_error, cost) > max_relative_error * cost ? worst_index : std::nullopt;
}

// Returns each column's rounding offset for centers that have `cost` on the rounded rows, or none if they are
// negligible. Centers with a cost of 0 remain rows: only a column whose errors are all equal has an offset.
inline std::vector<double> choose_rounding_offsets(std::span<const ColumnRounding> rounding, double total_weight,
                                                   std::optional<double> cost = std::nullopt) {
  constexpr double kNegligibleCostChange = 1e-3;  // A tenth of the least epsilon.
  std::vector<double> offsets;
  double offset_cost = 0;
  for (const ColumnRounding& column : rounding) {
    offsets.push_back(cost == 0 && column.compute_scatter(total_weight) > 0 ? 0 : column.compute_offset(total_weight));
    offset_cost += total_weight * offsets.back() * offsets.back();
  }
  if (bound_cost_change(offset_cost, cost.value_or(0)) <= kNegligibleCostChange * cost.value_or(0)) offsets.clear();
  return offsets;
}

}  // namespace coreset
