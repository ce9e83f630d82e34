#include "formats/rounding_meter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <string_view>

namespace coreset {
namespace {

// Merged values are sought among this many at the start of a file, which bounds time and memory.
constexpr std::size_t kMaxComparedValueCount = std::size_t{1} << 16;

// Whether `value` is `rounded`, printed with some number of significant digits.
bool is_printed_float32(double value, float rounded) {
  std::array<char, 32> text{};
  const auto print_number = [&](double number, auto... precision) {
    const char* end = std::to_chars(text.begin(), text.end(), number, std::chars_format::scientific, precision...).ptr;
    return std::string_view(text.data(), end);
  };
  // The mantissa is one digit, or has a point after its first digit.
  const int precision = std::max(0, static_cast<int>(print_number(std::abs(value)).find('e')) - 2);
  const std::string_view printed = print_number(rounded, precision);
  double parsed = 0;
  std::from_chars(printed.begin(), printed.end(), parsed);
  return parsed == value;
}

}  // namespace

void MergedValueFinder::start_file() {
  compared_value_count_ = 0;
  deferred_values_.assign(has_merged_values_.size(), std::vector<RoundedValue>());
}

void MergedValueFinder::add_row(std::span<const float> row, std::span<const double> errors) {
  if (std::max({compared_value_count_, first_errors_.size(), printed_values_.size()}) >= kMaxComparedValueCount) return;
  compared_value_count_ += row.size();
  for (std::size_t column = 0; column < row.size(); ++column) {
    if (errors[column] == 0 && !compares_exact_values_) continue;
    if (auto& deferred = deferred_values_[column]) {
      const double value = row[column] + errors[column];
      if (printed_values_.contains(value) || is_printed_float32(value, row[column])) {
        printed_values_.insert(value);
        deferred->emplace_back(row[column], errors[column]);
        continue;
      }
      for (const RoundedValue& earlier : *deferred) compare_value(column, earlier);
      deferred.reset();
    }
    compare_value(column, {row[column], errors[column]});
  }
}

void MergedValueFinder::compare_value(std::size_t column, RoundedValue value) {
  const std::uint64_t key = column << 32U | std::bit_cast<std::uint32_t>(value.rounded);
  const double difference = first_errors_.try_emplace(key, value.error).first->second - value.error;
  if (!is_float64_noise(difference, value.rounded)) has_merged_values_[column] = true;
}

RoundingMeter::RoundingMeter(std::size_t dimension)
    : reference_errors_(dimension),
      error_sums_(dimension),
      squared_error_sums_(dimension),
      merged_value_finder_(dimension, /*compares_exact_values=*/true) {}

void RoundingMeter::add_row(std::span<const float> row, std::span<const double> errors, double weight) {
  if (total_weight_ == 0) reference_errors_.assign_range(errors);
  total_weight_ += weight;
  for (std::size_t column = 0; column < errors.size(); ++column) {
    const double difference = errors[column] - reference_errors_[column];
    error_sums_[column] += weight * difference;
    squared_error_sums_[column] += weight * difference * difference;
  }
  merged_value_finder_.add_row(row, errors);
}

std::vector<ColumnRounding> RoundingMeter::get_column_rounding() const {
  std::vector<ColumnRounding> rounding(error_sums_.size());
  for (std::size_t column = 0; column < rounding.size(); ++column) {
    const double reference = reference_errors_[column];
    const double error_sum = error_sums_[column] + static_cast<double>(total_weight_) * reference;
    const double squared_error_sum = squared_error_sums_[column] + reference * (error_sums_[column] + error_sum);
    rounding[column] = {error_sum, std::max(0.0, squared_error_sum), merged_value_finder_.has_merged_values(column)};
  }
  return rounding;
}

}  // namespace coreset
