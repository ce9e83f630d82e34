#include "formats/rounding_meter.h"

#include <bit>
#include <cmath>

namespace coreset {
namespace {

// Merged values are sought among this many at the start of a file, which bounds time and memory.
constexpr std::size_t kMaxComparedValueCount = std::size_t{1} << 16;
// Source values that differ by less than this fraction, such as 0.1 + 0.2 and 0.3, count as equal.
constexpr double kFloat64NoiseFraction = 0x1p-50;

}  // namespace

RoundingMeter::RoundingMeter(std::size_t dimension)
    : error_sums_(dimension), squared_error_sums_(dimension), has_merged_values_(dimension) {}

void RoundingMeter::add_row(std::span<const float> row, std::span<const double> errors, double weight) {
  for (std::size_t column = 0; column < errors.size(); ++column) {
    const double weighted_error = weight * errors[column];
    error_sums_[column] += weighted_error;
    squared_error_sums_[column] += weighted_error * errors[column];
  }
  if (compared_value_count_ < kMaxComparedValueCount) find_merged_values(row, errors);
}

void RoundingMeter::find_merged_values(std::span<const float> row, std::span<const double> errors) {
  compared_value_count_ += row.size();
  for (std::size_t column = 0; column < row.size(); ++column) {
    const std::uint64_t key = column << 32U | std::bit_cast<std::uint32_t>(row[column]);
    const double difference = std::abs(first_errors_.try_emplace(key, errors[column]).first->second - errors[column]);
    // Distinct integers are never noise.
    if (difference >= 1 || difference > kFloat64NoiseFraction * std::abs(row[column]))
      has_merged_values_[column] = true;
  }
}

std::vector<ColumnRounding> RoundingMeter::get_column_rounding() const {
  std::vector<ColumnRounding> rounding(error_sums_.size());
  for (std::size_t column = 0; column < rounding.size(); ++column) {
    rounding[column] = {error_sums_[column], squared_error_sums_[column], has_merged_values_[column]};
  }
  return rounding;
}

}  // namespace coreset
