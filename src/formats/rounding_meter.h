#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include <vector>

#include "formats/column_rounding.h"

namespace coreset {

// Whether source values near `value` that differ by `difference` count as equal, as 0.1 + 0.2 and 0.3 do. Distinct
// integers never do.
inline bool is_float64_noise(double difference, double value) {
  return std::abs(difference) < 1 && std::abs(difference) <= 0x1p-50 * std::abs(value);
}

// Finds columns in which different source values round to one float32 value. Time and memory are bounded, so it sees
// only the first values of each file.
class MergedValueFinder {
 public:
  MergedValueFinder(std::size_t dimension, bool compares_exact_values)
      : compares_exact_values_(compares_exact_values), has_merged_values_(dimension), deferred_values_(dimension) {}

  // Starts one of several files. Its column is not compared if all values there may be printed float32 values, and so
  // copies of another file's.
  void start_file();
  // `errors[i]` is the source value minus `row[i]`.
  void add_row(std::span<const float> row, std::span<const double> errors);

  [[nodiscard]] bool has_merged_values(std::size_t column) const { return has_merged_values_[column]; }

 private:
  struct RoundedValue {
    float rounded;
    double error;
  };

  void compare_value(std::size_t column, RoundedValue value);

  bool compares_exact_values_;
  std::vector<bool> has_merged_values_;
  std::size_t compared_value_count_ = 0;
  // The first error of each pair of column index and rounded value.
  boost::unordered_flat_map<std::uint64_t, double> first_errors_;
  // Per column, the current file's values while all of them may be printed float32 values.
  std::vector<std::optional<std::vector<RoundedValue>>> deferred_values_;
  // Caches the source values that are printed float32 values.
  boost::unordered_flat_set<double> printed_values_;
};

// Accumulates the ColumnRounding of one file. Not thread-safe.
class RoundingMeter {
 public:
  explicit RoundingMeter(std::size_t dimension);

  // `errors[i]` is the source value minus `row[i]`. Both are finite.
  void add_row(std::span<const float> row, std::span<const double> errors, double weight);

  [[nodiscard]] std::vector<ColumnRounding> get_column_rounding() const;

 private:
  // The sums are of the differences from the first row's errors, so that a constant column accumulates no noise.
  std::vector<double> reference_errors_;
  long double total_weight_ = 0;
  std::vector<double> error_sums_;
  std::vector<double> squared_error_sums_;
  MergedValueFinder merged_value_finder_;
};

}  // namespace coreset
