#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

namespace coreset {

struct PrecisionLoss {
  std::size_t column_index = 0;
  std::string description;
};

// Detects a column whose spread is lost by rounding to float32; docs/input-formats.md states the rules. The result
// does not depend on the order of the rows. Not thread-safe.
class PrecisionChecker {
 public:
  explicit PrecisionChecker(std::size_t dimension);

  // `errors[i]` is the source value minus `row[i]`. Both are finite.
  void add_row(std::span<const float> row, std::span<const double> errors);

  [[nodiscard]] std::optional<PrecisionLoss> find_loss() const;

 private:
  // The distinct inexact values of a column, while they round to few float32 values.
  struct DistinctValues {
    std::size_t column_index = 0;
    std::vector<float> rounded;                     // Sorted.
    std::vector<std::pair<float, double>> sources;  // Sorted pairs of rounded value and error.
  };

  std::uint64_t row_count_ = 0;
  std::vector<float> min_values_;
  std::vector<float> max_values_;
  std::vector<double> min_errors_;
  std::vector<double> max_errors_;
  std::vector<DistinctValues> low_cardinality_columns_;
};

}  // namespace coreset
