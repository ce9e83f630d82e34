#include "formats/table/csv_column_checks.h"

namespace coreset {
namespace {

constexpr std::size_t kGroupSize = 3;

bool is_digits(std::string_view text) { return text.find_first_not_of("0123456789") == std::string_view::npos; }

}  // namespace

void ThousandsPointDetector::add_field(std::size_t column_index, std::string_view field) {
  if (columns_.empty()) return;
  Column& column = columns_[column_index];
  const std::string_view digits = field.substr(field.starts_with('-') || field.starts_with('+') ? 1 : 0);
  const std::size_t point = digits.find('.');
  if (point == std::string_view::npos) {
    if (!is_digits(digits) || digits == "0") return;
    (digits.size() <= kGroupSize ? column.has_short_integer : column.has_long_integer) = true;
  } else if (point == 0 || point > kGroupSize || digits.front() == '0' || digits.size() != point + 1 + kGroupSize ||
             !is_digits(digits.substr(point + 1))) {
    columns_.clear();
  } else if (column.grouped_field.empty()) {
    column.grouped_field = field;
  }
}

std::optional<ThousandsPointDetector::Evidence> ThousandsPointDetector::find_evidence() const {
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    const Column& column = columns_[index];
    // A format with three decimal places would write them for integers too.
    if (!column.grouped_field.empty() && !column.has_long_integer && (column.has_short_integer || has_semicolons_))
      return Evidence{index, column.grouped_field};
  }
  return std::nullopt;
}

}  // namespace coreset
