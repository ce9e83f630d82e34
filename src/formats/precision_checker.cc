#include "formats/precision_checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>

namespace coreset {
namespace {

// A column must span this many times the range of its rounding errors.
constexpr double kMinStepCount = 64;
// With fewer rows a column can be narrow by chance, so its errors are compared with the widest column.
constexpr std::uint64_t kMinRowCount = 16;
// Separated groups that each collapse: at most kMaxRoundedCount float32 values, kCollapseFactor times more sources.
constexpr std::size_t kMaxRoundedCount = 32;
constexpr std::size_t kCollapseFactor = 8;
// Variation below both fractions, of the column's magnitude and of the widest column's range, is float64 noise.
constexpr double kNoiseFractionOfMagnitude = 0x1p-36;
constexpr double kNoiseFractionOfRange = 0x1p-24;

template <typename T>
void insert_distinct(std::vector<T>& sorted_values, const T& value) {
  const auto position = std::ranges::lower_bound(sorted_values, value);
  if (position == sorted_values.end() || *position != value) sorted_values.insert(position, value);
}

template <typename T>
void extend_ranges(std::span<const T> values, T* __restrict minimums, T* __restrict maximums) {
  for (std::size_t index = 0; index < values.size(); ++index) {
    const T value = values[index];
    minimums[index] = value < minimums[index] ? value : minimums[index];
    maximums[index] = value > maximums[index] ? value : maximums[index];
  }
}

}  // namespace

PrecisionChecker::PrecisionChecker(std::size_t dimension)
    : min_values_(dimension, std::numeric_limits<float>::max()),
      max_values_(dimension, std::numeric_limits<float>::lowest()),
      min_errors_(dimension, std::numeric_limits<double>::max()),
      max_errors_(dimension, std::numeric_limits<double>::lowest()),
      low_cardinality_columns_(dimension) {
  for (std::size_t column = 0; column < dimension; ++column) low_cardinality_columns_[column].column_index = column;
}

void PrecisionChecker::add_row(std::span<const float> row, std::span<const double> errors) {
  ++row_count_;
  extend_ranges(row, min_values_.data(), max_values_.data());
  extend_ranges(errors, min_errors_.data(), max_errors_.data());
  bool is_exact = true;
  for (const double error : errors) is_exact &= error == 0;
  if (is_exact) return;

  const auto has_many_values = [](const DistinctValues& column) { return column.rounded.size() > kMaxRoundedCount; };
  bool needs_removal = false;
  for (DistinctValues& column : low_cardinality_columns_) {
    const double error = errors[column.column_index];
    if (error == 0) continue;
    insert_distinct(column.rounded, row[column.column_index]);
    if (column.sources.size() < kMaxRoundedCount * kCollapseFactor) {
      insert_distinct(column.sources, {row[column.column_index], error});
    }
    needs_removal |= has_many_values(column);
  }
  if (needs_removal) std::erase_if(low_cardinality_columns_, has_many_values);
}

std::optional<PrecisionLoss> PrecisionChecker::find_loss() const {
  if (row_count_ == 0) return std::nullopt;
  const auto get_range = [&](std::size_t column) { return double{max_values_[column]} - double{min_values_[column]}; };
  const auto get_error_range = [&](std::size_t column) { return max_errors_[column] - min_errors_[column]; };
  double widest_range = 0;
  for (std::size_t column = 0; column < min_values_.size(); ++column) {
    widest_range = std::max(widest_range, get_range(column));
  }
  const auto is_noise = [&](std::size_t column, double variation) {
    const double magnitude = std::max(std::abs(min_values_[column]), std::abs(max_values_[column]));
    return variation <= std::min(kNoiseFractionOfMagnitude * magnitude, kNoiseFractionOfRange * widest_range);
  };

  for (std::size_t column = 0; column < min_values_.size(); ++column) {
    const double range = row_count_ < kMinRowCount ? widest_range : get_range(column);
    if (kMinStepCount * get_error_range(column) > range && !is_noise(column, get_error_range(column))) {
      return PrecisionLoss{column, fmt::format("its values round to [{}, {}], with rounding errors that span {:.3g}",
                                               min_values_[column], max_values_[column], get_error_range(column))};
    }
  }
  for (const DistinctValues& column : low_cardinality_columns_) {
    if (column.sources.empty() || column.sources.size() < kCollapseFactor * column.rounded.size()) continue;
    if (!is_noise(column.column_index, get_error_range(column.column_index))) {
      return PrecisionLoss{column.column_index, fmt::format("at least {} distinct values round to {} float32 values",
                                                            column.sources.size(), column.rounded.size())};
    }
  }
  return std::nullopt;
}

}  // namespace coreset
