#include "algorithm/segments/constant_columns.h"

#include <algorithm>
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

using ColumnBounds = std::vector<std::pair<double, double>>;

void extend_bounds(Float64MatrixView rows, ColumnBounds& bounds) {
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    for (auto [bound, value] : std::views::zip(bounds, rows.get_row(row)))
      bound = {std::min(bound.first, value), std::max(bound.second, value)};
  }
}

}  // namespace

std::vector<double> find_neighbor_costs(Float64MatrixView centers) {
  const Matrix points = convert_matrix<float>(centers);
  NearestCenterTracker tracker(points);
  const Assignment& assignment = tracker.assign(centers);
  std::vector<double> costs(centers.row_count, kInfinity);
  for (std::size_t center = 0; center < centers.row_count; ++center) {
    for (const std::uint32_t neighbor : {assignment.labels[center], tracker.get_second_center(center)}) {
      if (neighbor == center || neighbor == kNoCenter) continue;
      costs[center] = std::min(costs[center], compute_float64_cost(centers.get_row(center), centers.get_row(neighbor)));
    }
  }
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

}  // namespace coreset
