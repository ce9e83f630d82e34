#pragma once

#include <algorithm>
#include <cstddef>
#include <limits>
#include <span>
#include <vector>

namespace coreset {

// Each column's minimum and maximum before rounding to float32. Empty until a row is added.
struct ColumnRanges {
  std::vector<double> minimums;
  std::vector<double> maximums;

  // `errors[i]` is the source value minus `row[i]`.
  void add_row(std::span<const float> row, std::span<const double> errors) {
    add_values(row.size(), [=](std::size_t column) { return row[column] + errors[column]; });
  }

  void add_ranges(const ColumnRanges& other) {
    add_values(other.minimums.size(), [&](std::size_t column) { return other.minimums[column]; });
    add_values(other.maximums.size(), [&](std::size_t column) { return other.maximums[column]; });
  }

 private:
  void add_values(std::size_t column_count, const auto& get_value) {
    if (minimums.size() < column_count) {
      minimums.resize(column_count, std::numeric_limits<double>::infinity());
      maximums.resize(column_count, -std::numeric_limits<double>::infinity());
    }
    for (std::size_t column = 0; column < column_count; ++column) {
      const double value = get_value(column);
      minimums[column] = std::min(minimums[column], value);
      maximums[column] = std::max(maximums[column], value);
    }
  }
};

}  // namespace coreset
