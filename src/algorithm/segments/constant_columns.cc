#include "algorithm/segments/constant_columns.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <tuple>
#include <utility>

#include "algorithm/clusters/center_arithmetic.h"
#include "base/matrix_operations.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
// Among hundreds of columns, the range of a few centers in one is negligible by chance, but does not grow this much.
constexpr double kMinRangeGrowth = 3;
// Fewer centers often agree in a column by chance.
constexpr std::size_t kMinAgreeingCount = 3;

using ColumnBounds = std::vector<std::pair<double, double>>;

void extend_bounds(Float64MatrixView rows, ColumnBounds& bounds) {
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    for (auto [bound, value] : std::views::zip(bounds, rows.get_row(row)))
      bound = {std::min(bound.first, value), std::max(bound.second, value)};
  }
}

std::optional<double> find_majority_value(SizedCenters sized, std::size_t column, double negligible_cost) {
  std::vector<std::pair<double, double>> values(sized.centers.row_count);  // With their sizes.
  for (std::size_t row = 0; row < values.size(); ++row)
    values[row] = {sized.centers.get_row(row)[column], sized.sizes.empty() ? 1 : sized.sizes[row]};
  std::ranges::sort(values);
  const double min_size =
      (1 - kMinStationaryShare) * std::ranges::fold_left(std::views::values(values), 0.0, std::plus());
  double size = 0;
  for (std::size_t first = 0, last = 0; last < values.size(); ++last) {
    size += values[last].second;
    while (values[last].first - values[first].first > std::sqrt(negligible_cost)) size -= values[first++].second;
    if (size > min_size && last - first + 1 >= kMinAgreeingCount) return values[last].first;
  }
  return std::nullopt;
}

// Returns the total size of the centers that have `value` in `column`. Unknown sizes share `default_size` equally.
double sum_sizes_at_value(SizedCenters sized, std::size_t column, double value, double negligible_cost,
                          double default_size) {
  double size = 0;
  for (std::size_t row = 0; row < sized.centers.row_count; ++row) {
    if (std::abs(sized.centers.get_row(row)[column] - value) > std::sqrt(negligible_cost)) continue;
    size += sized.sizes.empty() ? default_size / static_cast<double>(sized.centers.row_count) : sized.sizes[row];
  }
  return size;
}

}  // namespace

std::vector<std::uint32_t> find_neighbors(Float64MatrixView centers) {
  const Matrix points = convert_matrix<float>(centers);
  NearestCenterTracker tracker(points);
  const Assignment& assignment = tracker.assign(centers);
  std::vector<std::uint32_t> neighbors(centers.row_count, kNoCenter);
  for (std::size_t center = 0; center < centers.row_count; ++center) {
    double min_cost = kInfinity;
    for (const std::uint32_t neighbor : {assignment.labels[center], tracker.get_second_center(center)}) {
      if (neighbor == center || neighbor == kNoCenter) continue;
      const double cost = compute_float64_cost(centers.get_row(center), centers.get_row(neighbor));
      if (cost >= min_cost) continue;
      min_cost = cost;
      neighbors[center] = neighbor;
    }
  }
  return neighbors;
}

std::vector<double> find_neighbor_costs(Float64MatrixView centers) {
  std::vector<double> costs;
  for (const auto [center, neighbor] : std::views::enumerate(find_neighbors(centers)))
    costs.push_back(neighbor == kNoCenter ? kInfinity
                                          : compute_float64_cost(centers.get_row(center), centers.get_row(neighbor)));
  return costs;
}

std::vector<std::size_t> find_changed_constants(Float64MatrixView centers, Float64MatrixView others) {
  ColumnBounds bounds(centers.dimension, {kInfinity, -kInfinity});
  extend_bounds(centers, bounds);
  ColumnBounds joint_bounds = bounds;
  extend_bounds(others, joint_bounds);
  std::vector<std::tuple<double, double, std::size_t>> candidates;  // The range, its growth and the column.
  for (std::size_t column = 0; column < centers.dimension; ++column) {
    const double range = bounds[column].second - bounds[column].first;
    const double growth = joint_bounds[column].second - joint_bounds[column].first - range;
    if (growth > kMinRangeGrowth * range) candidates.emplace_back(range, growth, column);
  }
  if (candidates.empty()) return {};
  std::ranges::sort(candidates);
  const double negligible_cost = kNegligibleCostShare * std::ranges::min(find_neighbor_costs(centers));
  double range_cost = 0;
  std::vector<std::size_t> columns;
  for (const auto& [range, growth, column] : candidates) {
    if (growth * growth <= negligible_cost) continue;
    range_cost += range * range;
    if (range_cost <= negligible_cost) columns.push_back(column);
  }
  return columns;
}

std::optional<double> find_majority_shift(SizedCenters centers, SizedCenters others, std::size_t column) {
  const double negligible_cost = kNegligibleCostShare * std::ranges::min(find_neighbor_costs(centers.centers));
  const std::optional<double> value = find_majority_value(centers, column, negligible_cost);
  const std::optional<double> other_value = find_majority_value(others, column, negligible_cost);
  if (!value || !other_value) return std::nullopt;
  const double default_size = others.sizes.empty() ? 1 : std::ranges::fold_left(others.sizes, 0.0, std::plus());
  // The shared day of a sliding window has as many rows on both nights, however small its share of one of them is.
  const auto has_stationary_rows = [&](SizedCenters majority, SizedCenters minority, double majority_value) {
    return sum_sizes_at_value(minority, column, majority_value, negligible_cost, default_size) >=
           kMinStationaryShare * sum_sizes_at_value(majority, column, majority_value, negligible_cost, default_size);
  };
  if (has_stationary_rows(centers, others, *value) || has_stationary_rows(others, centers, *other_value))
    return std::nullopt;
  return *other_value - *value;
}

}  // namespace coreset
