#include "algorithm/segments/constant_columns.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "algorithm/clusters/center_arithmetic.h"
#include "base/matrix_operations.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {
namespace {

using ColumnBounds = std::vector<std::pair<double, double>>;

void extend_bounds(Float64MatrixView rows, ColumnBounds& bounds) {
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    for (auto [bound, value] : std::views::zip(bounds, rows.get_row(row)))
      bound = {std::min(bound.first, value), std::max(bound.second, value)};
  }
}

}  // namespace

double find_min_center_cost(Float64MatrixView centers) {
  const Matrix points = convert_matrix<float>(centers);
  NearestCenterTracker tracker(points);
  const Assignment& assignment = tracker.assign(centers);
  double min_cost = std::numeric_limits<double>::infinity();
  for (std::size_t center = 0; center < centers.row_count; ++center) {
    for (const std::uint32_t neighbor : {assignment.labels[center], tracker.get_second_center(center)}) {
      if (neighbor != center && neighbor != kNoCenter)
        min_cost = std::min(min_cost, compute_float64_cost(centers.get_row(center), centers.get_row(neighbor)));
    }
  }
  return min_cost;
}

std::vector<std::size_t> find_changed_constants(Float64MatrixView centers, double min_center_cost,
                                                Float64MatrixView others) {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  ColumnBounds bounds(centers.dimension, {kInfinity, -kInfinity});
  extend_bounds(centers, bounds);
  ColumnBounds joint_bounds = bounds;
  extend_bounds(others, joint_bounds);
  const auto square_range = [](const auto& bound) {
    return (bound.second - bound.first) * (bound.second - bound.first);
  };
  double negligible_cost = kNegligibleCostShare * min_center_cost;
  std::vector<std::pair<double, std::size_t>> candidates;
  for (std::size_t column = 0; column < centers.dimension; ++column) {
    if (square_range(joint_bounds[column]) > negligible_cost)
      candidates.emplace_back(square_range(bounds[column]), column);
  }
  std::ranges::sort(candidates);
  std::vector<std::size_t> columns;
  for (const auto& [cost, column] : candidates) {
    negligible_cost -= cost;
    if (negligible_cost >= 0) columns.push_back(column);
  }
  return columns;
}

}  // namespace coreset
