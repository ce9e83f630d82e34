#pragma once

namespace coreset {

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
};

}  // namespace coreset
