#include "formats/table/csv_column_checks.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace coreset {
namespace {

// With fewer terms, small integers equal a sum by chance.
constexpr std::uint64_t kMinTermCount = 3;
// A spreadsheet sums the values before it rounds them for the file.
constexpr double kSumTolerance = 1e-3;
constexpr std::size_t kGroupSize = 3;
// Fewer fields do not show a format.
constexpr std::uint64_t kMinFormatFieldCount = 16;

bool is_digits(std::string_view text) { return text.find_first_not_of("0123456789") == std::string_view::npos; }

}  // namespace

void TotalDetector::add_value(std::size_t column_index, double value) {
  if (!std::isfinite(static_cast<float>(value))) return;
  Column& column = columns_[column_index];
  const double previous = std::exchange(column.last_value, value);
  column.sum += previous;
  column.magnitude_sum += std::abs(previous);
  column.max_magnitude = std::max(column.max_magnitude, std::abs(previous));
  column.nonzero_count += previous != 0 ? 1 : 0;
}

std::optional<std::size_t> TotalDetector::find_total_column() const {
  std::size_t column_count = 0;
  std::size_t total_count = 0;
  std::optional<std::size_t> outlier_index;
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    const Column& column = columns_[index];
    if (column.nonzero_count < kMinTermCount) continue;
    ++column_count;
    const double tolerance = kSumTolerance * column.magnitude_sum;
    if (std::abs(column.last_value - column.sum) > tolerance) continue;
    ++total_count;
    if (!outlier_index && std::abs(column.last_value) > column.max_magnitude + tolerance) outlier_index = index;
  }
  return 2 * total_count >= column_count ? outlier_index : std::nullopt;
}

void ThousandsPointDetector::add_field(std::size_t column_index, std::string_view field) {
  if (columns_.empty()) return;
  Column& column = columns_[column_index];
  const std::string_view digits = field.substr(field.starts_with('-') || field.starts_with('+') ? 1 : 0);
  const std::size_t point = digits.find('.');
  if (point == std::string_view::npos) {
    if (is_digits(digits)) (digits.size() <= kGroupSize ? column.has_short_integer : column.has_long_integer) = true;
  } else if (point == 0 || point > kGroupSize || digits.front() == '0' || digits.size() != point + 1 + kGroupSize ||
             !is_digits(digits.substr(point + 1))) {
    columns_.clear();
  } else if (column.grouped_field.empty()) {
    column.grouped_field = field;
  }
}

std::optional<ThousandsPointDetector::Evidence> ThousandsPointDetector::find_evidence(bool has_semicolons) const {
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    const Column& column = columns_[index];
    // A format with three decimal places would write them for integers too.
    if (!column.grouped_field.empty() && !column.has_long_integer && (column.has_short_integer || has_semicolons))
      return Evidence{index, column.grouped_field};
  }
  return std::nullopt;
}

void TruncationDetector::add_field(std::string_view field) {
  if (field_count_++ > 0) {
    min_size_ = std::min(min_size_, last_size_);
    max_size_ = std::max(max_size_, last_size_);
  }
  last_size_ = field.end() - std::ranges::find_if(field, [](char symbol) { return symbol == '.' || symbol == ','; });
}

bool TruncationDetector::is_last_field_truncated() const {
  // Where the lengths vary, the last field may be the shortest by chance, but not by half.
  return field_count_ > kMinFormatFieldCount && (min_size_ == max_size_ ? 1 : 2) * last_size_ < min_size_;
}

}  // namespace coreset
