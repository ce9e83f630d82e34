// Checks of CSV columns that need all rows. docs/input-formats.md states the rules. None is thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace coreset {

// Recognizes a last row that holds the sums of the columns.
class TotalDetector {
 public:
  explicit TotalDetector(std::size_t column_count = 0) : columns_(column_count) {}

  void add_value(std::size_t column_index, double value);
  // Returns a column whose last value is the sum of the others and exceeds them, if most columns end with their sum.
  [[nodiscard]] std::optional<std::size_t> find_total_column() const;

 private:
  // The other members exclude last_value.
  struct Column {
    double last_value = 0;
    double sum = 0;
    double magnitude_sum = 0;
    double max_magnitude = 0;
    std::uint64_t nonzero_count = 0;
  };

  std::vector<Column> columns_;
};

// Recognizes a file in which a point may separate thousands, as in 6.031.
class ThousandsPointDetector {
 public:
  struct Evidence {
    std::size_t column_index = 0;
    std::string field;
  };

  explicit ThousandsPointDetector(std::size_t column_count = 0) : columns_(column_count) {}

  // `field` is a valid number.
  void add_field(std::size_t column_index, std::string_view field);
  // Where semicolons separate the fields, the locale usually has a decimal comma.
  [[nodiscard]] std::optional<Evidence> find_evidence(bool has_semicolons) const;

 private:
  struct Column {
    std::string grouped_field;  // The first such as 6.031.
    bool has_short_integer = false;
    bool has_long_integer = false;  // Of more than three digits.
  };

  std::vector<Column> columns_;  // Cleared once a field has shown that the point is decimal.
};

// Recognizes a last number that has lost digits, by the length of the fractions above it.
class TruncationDetector {
 public:
  void add_field(std::string_view field);
  [[nodiscard]] bool is_last_field_truncated() const;

 private:
  std::uint64_t field_count_ = 0;
  // From the decimal separator on. The range excludes the last field.
  std::size_t last_size_ = 0;
  std::size_t min_size_ = std::numeric_limits<std::size_t>::max();
  std::size_t max_size_ = 0;
};

}  // namespace coreset
