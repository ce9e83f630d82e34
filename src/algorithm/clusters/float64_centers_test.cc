#include "algorithm/clusters/float64_centers.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <limits>

#include "algorithm/solver/float64_solver.h"
#include "base/matrix_operations.h"
#include "kernels/distance.h"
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

  for (std::size_t row = 0; row < points.row_count; ++row) {
    double expected_cost = std::numeric_limits<double>::infinity();
    for (std::size_t center = 0; center < centers.row_count; ++center)
      expected_cost = std::min(expected_cost, compute_float64_cost(points.get_row(row), centers.get_row(center)));
    const double cost = compute_float64_cost(points.get_row(row), centers.get_row(assignment.labels[row]));
    ASSERT_LE(cost, expected_cost * (1 + 1e-5));
    ASSERT_EQ(assignment.costs[row], static_cast<float>(cost));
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

TEST(Float64CentersTest, NearestCentersInManyFramesMatchAnExhaustiveSearch) {
  for (const std::size_t dimension : {1, 3}) {
    SCOPED_TRACE(testing::Message() << "dimension=" << dimension);
    expect_nearest_centers(convert_matrix<float>(make_grouped_rows(5000, dimension, 1).get_view()),
                           make_grouped_rows(2000, dimension, 2));
  }
}

TEST(Float64CentersTest, EachCenterJoinsTheFirstFrameWithinItsLimit) {
  const Matrix centers = convert_matrix<float>(make_grouped_rows(2000, 2, 1).get_view());
  constexpr std::array kMaxCosts = {0.0, 4.0, 1e9, std::numeric_limits<double>::infinity(), 1e8, 100.0, 1.0};
  std::vector<double> max_costs(centers.get_row_count());
  for (std::size_t center = 0; center < centers.get_row_count(); ++center)
    max_costs[center] = kMaxCosts[center % kMaxCosts.size()];

  const Frames frames = group_centers(centers, max_costs);

  for (std::size_t center = 0; center < centers.get_row_count(); ++center) {
    const auto expected_origin = std::ranges::find_if(frames.origin_indexes, [&](std::size_t origin) {
      return compute_squared_distance(centers.get_row(center), centers.get_row(origin)) <= max_costs[center];
    });
    ASSERT_EQ(frames.frame_indexes[center], expected_origin - frames.origin_indexes.begin()) << "center=" << center;
  }
}

TEST(Float64CentersTest, SolutionIsEqualInEveryConfiguration) {
  const Matrix points = convert_matrix<float>(make_offset_rows(6000, 6, 300, 1).get_view());
  const std::vector<double> weights(points.get_row_count(), 1);

  const Float64Matrix centers = solve_float64_kmeans(points, weights, {.k = 70});

  EXPECT_FALSE(is_float32(centers));
  run_in_each_configuration([&] { EXPECT_EQ(solve_float64_kmeans(points, weights, {.k = 70}), centers); });
}

TEST(Float64CentersTest, ConstantColumnOnALargeOffsetKeepsTheFloat32Solution) {
  Matrix points = make_points(PointKind::kMixture, 3000, 8, 1);
  for (std::size_t row = 0; row < points.get_row_count(); ++row) points.get_row(row)[0] = 1.7e12F;
  const std::vector<double> weights(points.get_row_count(), 1);

  EXPECT_EQ(solve_float64_kmeans(points, weights, {.k = 10}),
            convert_matrix<double>(solve_kmeans(points, weights, {.k = 10}).get_view()));
}

}  // namespace
}  // namespace coreset
