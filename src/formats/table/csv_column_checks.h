#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace coreset {

// Recognizes a file in which a point may separate thousands, as in 6.031. docs/input-formats.md states the rule.
// Not thread-safe.
class ThousandsPointDetector {
 public:
  struct Evidence {
    std::size_t column_index = 0;
    std::string field;
  };

  // Semicolons delimit the fields in the locales that separate thousands by points.
  explicit ThousandsPointDetector(std::size_t column_count = 0, bool has_semicolons = false)
      : columns_(column_count), has_semicolons_(has_semicolons) {}

  // `field` is a valid number.
  void add_field(std::size_t column_index, std::string_view field);
  [[nodiscard]] std::optional<Evidence> find_evidence() const;

 private:
  struct Column {
    std::string grouped_field;       // The first such as 6.031.
    bool has_short_integer = false;  // Other than zero, which many writers format specially.
    bool has_long_integer = false;   // Of more than three digits.
  };

  std::vector<Column> columns_;  // Cleared once a field has shown that the point is decimal.
  bool has_semicolons_;
};

}  // namespace coreset
