#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <limits>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/solver/solver.h"
#include "base/matrix_operations.h"
#include "kernels/nearest/nearest_test_data.h"

namespace coreset {
namespace {

// Each row is within `width` of one of several offsets, at which the float32 spacing is 0 to 128.
Float64Matrix make_offset_rows(std::size_t row_count, std::size_t dimension, double width, std::uint64_t seed) {
  constexpr std::array kOffsets = {1e7, -3e7, 0.0, 1.7e9};
  RandomStream random{seed};
  Float64Matrix rows(row_count, dimension);
  for (std::size_t row = 0; row < row_count; ++row) {
    for (double& value : rows.get_row(row)) value = kOffsets[row % kOffsets.size()] + width * random.draw_uniform();
  }
  return rows;
}

void expect_nearest_centers(MatrixView points, Float64MatrixView centers) {
  const Assignment assignment = find_nearest_centers(points, centers);

  const Float64Matrix rows = convert_matrix<double>(points);
  for (std::size_t row = 0; row < points.row_count; ++row) {
    double expected_cost = std::numeric_limits<double>::infinity();
    for (std::size_t center = 0; center < centers.row_count; ++center)
      expected_cost = std::min(expected_cost, compute_float64_cost(rows.get_row(row), centers.get_row(center)));
    const double cost = compute_float64_cost(rows.get_row(row), centers.get_row(assignment.labels[row]));
    ASSERT_LE(cost, expected_cost * (1 + 1e-6));
    ASSERT_FLOAT_EQ(assignment.costs[row], static_cast<float>(cost));
  }
}

// Returns rows in 500 groups that are 4 float32 values wide and about 1,000 apart.
Float64Matrix make_grouped_rows(std::size_t row_count, std::size_t dimension, std::uint64_t seed) {
  RandomStream random{seed};
  Float64Matrix rows(row_count, dimension);
  for (std::size_t row = 0; row < row_count; ++row) {
    RandomStream group_random{row % 500, dimension};
    for (double& value : rows.get_row(row)) value = 1e7 + 5e5 * group_random.draw_uniform() + 4 * random.draw_uniform();
  }
  return rows;
}

TEST(Float64CentersTest, NearestCentersMatchAnExhaustiveSearch) {
  for (const std::size_t dimension : {1, 3, 40}) {
    for (const double width : {4.0, 500.0}) {
      SCOPED_TRACE(testing::Message() << "dimension=" << dimension << ", width=" << width);
      expect_nearest_centers(convert_matrix<float>(make_offset_rows(3000, dimension, width, 1).get_view()),
                             make_offset_rows(300, dimension, width, 2));
    }
  }
}

TEST(Float64CentersTest, NearestCentersInManyGroupsMatchAnExhaustiveSearch) {
  for (const std::size_t dimension : {1, 3}) {
    SCOPED_TRACE(testing::Message() << "dimension=" << dimension);
    expect_nearest_centers(convert_matrix<float>(make_grouped_rows(5000, dimension, 1).get_view()),
                           make_grouped_rows(2000, dimension, 2));
  }
}

TEST(Float64CentersTest, SolutionIsEqualInEveryConfiguration) {
  const Matrix points = convert_matrix<float>(make_offset_rows(6000, 6, 300, 1).get_view());
  const std::vector<double> weights(points.get_row_count(), 1);

  const Float64Matrix centers = solve_kmeans({points, weights}, {.k = 70}).clusters.means;

  EXPECT_FALSE(is_float32(centers));
  run_in_each_configuration([&] { EXPECT_EQ(solve_kmeans({points, weights}, {.k = 70}).clusters.means, centers); });
}

TEST(Float64CentersTest, ConstantColumnOnALargeOffsetKeepsTheFloat32Solution) {
  Matrix points = make_points(PointKind::kMixture, 3000, 8, 1);
  for (std::size_t row = 0; row < points.get_row_count(); ++row) points.get_row(row)[0] = 1.7e12F;
  const std::vector<double> weights(points.get_row_count(), 1);

  EXPECT_TRUE(is_float32(solve_kmeans({points, weights}, {.k = 10}).clusters.means));
}

}  // namespace
}  // namespace coreset
