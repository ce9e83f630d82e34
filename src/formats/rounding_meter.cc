#include "formats/rounding_meter.h"

#include <algorithm>
#include <bit>

namespace coreset {
namespace {

// Merged values are sought among this many at the start of a file, which bounds time and memory.
constexpr std::size_t kMaxComparedValueCount = std::size_t{1} << 16;

}  // namespace

void MergedValueFinder::add_row(std::span<const float> row, std::span<const double> errors) {
  if (std::max(compared_value_count_, first_errors_.size()) >= kMaxComparedValueCount) return;
  compared_value_count_ += row.size();
  for (std::size_t column = 0; column < row.size(); ++column) {
    if (errors[column] == 0 && !compares_exact_values_) continue;
    const std::uint64_t key = column << 32U | std::bit_cast<std::uint32_t>(row[column]);
    const double difference = first_errors_.try_emplace(key, errors[column]).first->second - errors[column];
    if (!is_float64_noise(difference, row[column])) has_merged_values_[column] = true;
  }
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
