#include "formats/table/total_detector.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

namespace coreset {
namespace {

// A spreadsheet sums the values before it rounds them for the file.
constexpr double kSumTolerance = 1e-3;
// A new maximum is common in sorted data. A sum of same-signed terms exceeds them by this factor.
constexpr double kMinSumRatio = 4;
// A match this far above its terms needs no second sum: a tail heavy enough for such a maximum rarely has such a sum.
constexpr double kConclusiveSumRatio = kMinSumRatio * kMinSumRatio;
// A mean may be rounded to two significant digits.
constexpr double kMeanTolerance = 0.05;

}  // namespace

void TotalDetector::Terms::add_term(float value) {
  sum += value;
  magnitude_sum += std::abs(value);
  max_magnitude = std::max(max_magnitude, std::abs(value));
  last_value = value;
  nonzero_count += value != 0 ? 1 : 0;
}

void TotalDetector::add_value(std::size_t column_index, float value) {
  if (!std::isfinite(value)) return;
  Column& column = columns_[column_index];
  column.terms.add_term(std::exchange(column.tail[column.value_count++ % kTailRowCount], value));
}

std::optional<TotalDetector::Total> TotalDetector::find_total(std::uint64_t min_last_term_count) const {
  std::vector<Terms> terms(std::from_range, columns_ | std::views::transform(&Column::terms));
  for (std::size_t end_index = 0; end_index < kTailRowCount; ++end_index) {
    const std::uint64_t min_term_count = end_index + 1 == kTailRowCount ? min_last_term_count : kMinTermCount;
    for (std::size_t row_index = end_index; row_index < kTailRowCount; ++row_index) {
      if (const std::optional<std::size_t> index = find_total_column(terms, end_index, row_index, min_term_count))
        return Total{kTailRowCount - 1 - row_index, *index};
    }
    for (std::size_t index = 0; index < terms.size(); ++index)
      terms[index].add_term(columns_[index].get_tail_value(end_index));
  }
  return std::nullopt;
}

std::optional<std::size_t> TotalDetector::find_total_column(std::span<const Terms> terms, std::size_t end_index,
                                                            std::size_t row_index, std::uint64_t min_term_count) const {
  std::size_t column_count = 0;
  std::size_t total_count = 0;
  std::size_t evidence_count = 0;
  std::size_t mean_count = 0;
  bool has_far_outlier = false;
  bool has_conclusive_sum = false;
  std::optional<std::size_t> outlier_index;
  for (std::size_t index = 0; index < terms.size(); ++index) {
    const Terms& column = terms[index];
    const double value = columns_[index].get_tail_value(row_index);
    // The first zero of a column is a placeholder for a sum that was not computed.
    const bool is_placeholder =
        value == 0 && column.nonzero_count + kTailRowCount - end_index == columns_[index].value_count;
    if (column.nonzero_count < min_term_count) continue;
    if (is_placeholder) {
      ++evidence_count;
      continue;
    }
    ++column_count;
    const double tolerance = kSumTolerance * column.magnitude_sum;
    if (std::abs(value - column.sum) > tolerance) {
      const auto term_count = static_cast<double>(columns_[index].value_count + end_index - kTailRowCount);
      mean_count += std::abs(value * term_count - column.sum) <= kMeanTolerance * column.magnitude_sum ? 1 : 0;
      continue;
    }
    ++total_count;
    // Where terms cancel, `tolerance` is as large as the values, and a match within it is no evidence.
    if (std::abs(value - column.sum) > kSumTolerance * std::abs(column.sum)) continue;
    ++evidence_count;
    // Among powers of two, every value is the sum of those above.
    const bool is_doubling = std::abs(column.sum - 2.0 * column.last_value) <= tolerance;
    if (is_doubling || std::abs(value) <= column.max_magnitude + tolerance) continue;
    has_conclusive_sum |= std::abs(value) > kConclusiveSumRatio * column.max_magnitude;
    if (!outlier_index) outlier_index = index;
    const double min_ratio = std::min(kMinSumRatio, static_cast<double>(column.nonzero_count) / kMinSumRatio);
    has_far_outlier |= std::abs(value) > min_ratio * column.max_magnitude;
  }
  if (has_conclusive_sum && 2 * (total_count + mean_count) > column_count) return outlier_index;
  const bool has_evidence =
      min_term_count < kMinTermCount ? has_far_outlier || evidence_count >= 2 : has_far_outlier && evidence_count >= 2;
  return has_evidence && 2 * total_count >= column_count ? outlier_index : std::nullopt;
}

}  // namespace coreset
