// An origin is a float64 point that is subtracted from rows before they are rounded to float32, so that a column such
// as Unix times keeps its differences. An empty origin stands for zeros.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <limits>
#include <span>
#include <vector>

#include "base/matrix.h"

namespace coreset {

// Rounds `center` to a multiple of the first power of two above `width`, unless that is 0. Such an origin keeps
// integers exact, and seldom changes when some of the rows do.
inline double round_origin(double center, double width) {
  if (width == 0) return center;
  const double step = std::ldexp(2.0, std::ilogb(width));
  return std::round(center / step) * step + 0.0;
}

inline void clear_if_zero(std::vector<double>& origin) {
  if (std::ranges::all_of(origin, [](double value) { return value == 0; })) origin.clear();
}

// The least and the greatest value of each column.
class ColumnRanges {
 public:
  explicit ColumnRanges(std::size_t dimension) : minimums_(dimension, kInfinity), maximums_(dimension, -kInfinity) {}

  template <typename GetValue>
  void add_row(const GetValue& get_value) {
    for (std::size_t column = 0; column < minimums_.size(); ++column) {
      const double value = get_value(column);
      minimums_[column] = value < minimums_[column] ? value : minimums_[column];
      maximums_[column] = value > maximums_[column] ? value : maximums_[column];
    }
  }

  // Returns 0 unless the column is narrow beside its distance from 0. Once it is 0, more rows do not change it.
  [[nodiscard]] double choose_origin(std::size_t column) const {
    constexpr double kMinDistanceOverRange = 4;
    const double nearest = std::clamp(0.0, minimums_[column], maximums_[column]);
    const double range = maximums_[column] - minimums_[column];
    return std::abs(nearest) > kMinDistanceOverRange * range ? round_origin(nearest, range) : 0;
  }

 private:
  static constexpr double kInfinity = std::numeric_limits<double>::infinity();

  std::vector<double> minimums_;
  std::vector<double> maximums_;
};

// Returns one value per column. `rows` is not empty.
template <typename T>
std::vector<double> choose_origin(BasicMatrixView<const T> rows) {
  ColumnRanges ranges(rows.dimension);
  for (std::size_t row = 0; row < rows.row_count; ++row)
    ranges.add_row([values = rows.get_row(row)](std::size_t column) { return values[column]; });
  std::vector<double> origin(rows.dimension);
  for (std::size_t column = 0; column < rows.dimension; ++column) origin[column] = ranges.choose_origin(column);
  return origin;
}

// Unit rows get an origin if they lie within about this distance of each other.
inline constexpr double kMaxUnitRowSpread = 0x1p-10;

// Replaces the float32 roundings `rows` by those of their source values minus `origin`. `errors` is empty, or has the
// source values minus `rows`.
inline void subtract_origin(MutableMatrixView rows, std::span<const double> errors, std::span<const double> origin) {
  const std::span<float> values = rows.get_values();
  for (std::size_t column = 0; column < origin.size(); ++column) {
    for (std::size_t index = column; origin[column] != 0 && index < values.size(); index += rows.dimension)
      values[index] = static_cast<float>(values[index] + (errors.empty() ? 0.0 : errors[index]) - origin[column]);
  }
}

}  // namespace coreset
