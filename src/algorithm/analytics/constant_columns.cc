#include "algorithm/analytics/constant_columns.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <ranges>
#include <utility>

#include "algorithm/analytics/center_matching.h"

namespace coreset {

std::vector<ColumnShift> measure_column_shifts(std::span<const double> origin, Float64MatrixView centers,
                                               std::span<const double> sizes) {
  const double total_size = std::accumulate(sizes.begin(), sizes.end(), 0.0);
  std::vector<ColumnShift> shifts;
  for (std::size_t column = 0; column < centers.dimension; ++column) {
    std::vector<std::pair<double, double>> weighted_shifts;
    for (const auto [cluster, size] : std::views::enumerate(sizes))
      weighted_shifts.emplace_back(std::abs(centers.get_row(cluster)[column] - origin[column]), size);
    std::ranges::sort(weighted_shifts);
    ColumnShift& column_shift = shifts.emplace_back();
    double cumulative_size = 0;
    for (const auto& [shift, size] : weighted_shifts) {
      if (2 * cumulative_size < total_size) column_shift.median = shift;
      column_shift.maximum = shift;
      cumulative_size += size;
    }
  }
  return shifts;
}

std::vector<std::size_t> find_changed_constants(Float64Matrix centers, std::span<const ColumnShift> shifts,
                                                std::vector<double> column_factors) {
  column_factors.resize(centers.get_dimension(), 1);
  std::vector<double> ranges;
  for (std::size_t column = 0; column < centers.get_dimension(); ++column) {
    const auto values =
        centers.get_mutable_view().get_values().subspan(column) | std::views::stride(centers.get_dimension());
    for (double& value : values) value *= column_factors[column];
    const auto [minimum, maximum] = std::ranges::minmax(values);
    ranges.push_back(maximum - minimum);
  }
  const double diameter = std::sqrt(std::inner_product(ranges.begin(), ranges.end(), ranges.begin(), 0.0));
  const double max_range = std::ranges::max(ranges);
  // One wide column can dominate the diameter, so a smaller shift still absorbs the distance between close centers.
  std::optional<double> min_distance;
  std::vector<std::size_t> columns;
  for (std::size_t column = 0; column < ranges.size(); ++column) {
    const double factor = column_factors[column];
    if (ranges[column] >= std::min(max_range, kMaxConstantRange * factor * shifts[column].maximum)) continue;
    const auto absorbs_distance = [&](double shift, double distance) {
      return ranges[column] < kMaxConstantRange * distance && factor * shift > distance;
    };
    if (!min_distance) min_distance = find_min_center_distance(centers);
    // A column that is narrow only beside the diameter still decides the labels of the rows that have not moved.
    if (absorbs_distance(shifts[column].median, diameter) || absorbs_distance(shifts[column].maximum, *min_distance))
      columns.push_back(column);
  }
  return columns;
}

}  // namespace coreset
