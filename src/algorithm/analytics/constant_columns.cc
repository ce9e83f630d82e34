#include "algorithm/analytics/constant_columns.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <ranges>
#include <utility>

#include "algorithm/analytics/center_matching.h"

namespace coreset {
namespace {

// A value that a larger share of the previous rows had is not a constant's next value.
constexpr double kMaxEarlyRowShare = 0.01;
// Under a tenth of the rows can have a value so far from the mean. More may be unchanged segments beside new ones.
constexpr double kMinLateRowDeviations = 3;

std::vector<double> copy_column(Float64MatrixView rows, std::size_t column) {
  return {std::from_range, rows.get_values().subspan(column) | std::views::stride(rows.dimension)};
}

// Returns the lower weighted median.
double find_median(std::span<const double> values, std::span<const double> weights) {
  std::vector<std::pair<double, double>> weighted_values(std::from_range, std::views::zip(values, weights));
  std::ranges::sort(weighted_values);
  const double total_weight = std::accumulate(weights.begin(), weights.end(), 0.0);
  double median = 0;
  double cumulative_weight = 0;
  for (const auto& [value, weight] : weighted_values) {
    if (2 * cumulative_weight < total_weight) median = value;
    cumulative_weight += weight;
  }
  return median;
}

}  // namespace

std::vector<ColumnShift> measure_column_shifts(std::span<const double> origin, Float64MatrixView centers,
                                               std::span<const double> sizes) {
  std::vector<ColumnShift> shifts;
  for (std::size_t column = 0; column < centers.dimension; ++column) {
    std::vector<double> values = copy_column(centers, column);
    for (double& value : values) value = std::abs(value - origin[column]);
    shifts.push_back({.median = find_median(values, sizes), .maximum = std::ranges::max(values)});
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

InlierCenters find_inlier_centers(Float64MatrixView previous, std::span<const double> previous_sizes,
                                  Float64MatrixView centers, std::span<const double> sizes) {
  InlierCenters inliers{.previous_ids = {std::from_range, std::views::iota(0UZ, previous.row_count)},
                        .center_indexes = {std::from_range, std::views::iota(0UZ, centers.row_count)}};
  std::vector<double> previous_weights(std::from_range, previous_sizes);
  previous_weights.resize(previous.row_count, 1);
  for (std::size_t column = 0; column < centers.dimension; ++column) {
    const std::vector<double> previous_values = copy_column(previous, column);
    const std::vector<double> values = copy_column(centers, column);
    const double previous_median = find_median(previous_values, previous_weights);
    const double median = find_median(values, sizes);
    const double tolerance = kMaxConstantRange * std::abs(median - previous_median);
    const auto is_close = [&](double left, double right) { return std::abs(left - right) < tolerance; };
    const auto compute_share = [&](double target, std::span<const double> all_values, std::span<const double> weights) {
      double close_weight = 0;
      for (const auto [value, weight] : std::views::zip(all_values, weights))
        close_weight += is_close(value, target) ? weight : 0;
      return close_weight / std::accumulate(weights.begin(), weights.end(), 0.0);
    };
    const auto count_centers = [&](double target, std::span<const double> all_values) {
      return std::ranges::count_if(all_values, [&](double value) { return is_close(value, target); });
    };
    // A category that has grown had rows before, and a large new segment takes few centers.
    const bool has_advanced = count_centers(previous_median, previous_values) > 1 &&
                              compute_share(previous_median, previous_values, previous_weights) > 0.5 &&
                              compute_share(median, values, sizes) > 0.5 &&
                              compute_share(median, previous_values, previous_weights) < kMaxEarlyRowShare &&
                              2 * (count_centers(median, values) - count_centers(median, previous_values)) >
                                  count_centers(previous_median, previous_values);
    std::vector<double> outliers = previous_values;
    std::erase_if(outliers, [&](double value) { return is_close(value, previous_median); });
    const auto has_outlier_within = [&](double value, double distance) {
      return std::ranges::any_of(outliers, [&](double outlier) { return std::abs(outlier - value) < distance; });
    };
    if (!has_advanced || outliers.empty()) continue;
    inliers.constants.push_back({column, previous_median, median});
    std::erase_if(inliers.previous_ids,
                  [&](std::size_t id) { return !is_close(previous_values[id], previous_median); });
    std::erase_if(inliers.center_indexes, [&](std::size_t center) {
      const double value = values[center];
      return !is_close(value, median) &&
             has_outlier_within(value, std::min(std::abs(value - previous_median), std::abs(value - median)));
    });
  }
  return inliers;
}

std::vector<double> infer_column_factors(Float64MatrixView previous, std::span<const double> scales) {
  std::vector<double> factors;
  for (const auto [column, scale] : std::views::enumerate(scales)) {
    const auto [minimum, maximum] = std::ranges::minmax(copy_column(previous, column));
    const bool was_constant = scale * (maximum - minimum) < kMaxConstantRange;
    factors.push_back(was_constant && std::abs(minimum) > kMinLateRowDeviations ? std::max(scale, 1.0) : 1);
  }
  return factors;
}

}  // namespace coreset
