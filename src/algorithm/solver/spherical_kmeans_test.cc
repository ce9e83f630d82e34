#include "algorithm/solver/spherical_kmeans.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/matrix_operations.h"

namespace coreset {
namespace {

Matrix make_axes() {
  Matrix axes(3, 3, 0);
  for (std::size_t axis = 0; axis < 3; ++axis) axes.get_row(axis)[axis] = 1;
  return axes;
}

// Returns how much of the third axis the center nearest to the second has.
double find_third_component(const Float64Matrix& centers) {
  return centers.get_row(centers.get_row(0)[1] > centers.get_row(1)[1] ? 0 : 1)[2];
}

// Starts at a fixed point of Lloyd's iteration that merges the first two axes.
Float64Matrix fit_two_centers(MatrixView points, const std::vector<double>& weights) {
  Solution solution{.clusters = {.means = Float64Matrix(2, 3, 0)}};
  Float64Matrix& centers = solution.clusters.means;
  centers.get_row(0)[0] = centers.get_row(0)[1] = centers.get_row(1)[2] = 1;
  fit_unit_centers({points, weights}, solution);
  return centers;
}

TEST(SphericalKmeansTest, LeavesALocalOptimumThatIsWorse) {
  EXPECT_NEAR(find_third_component(fit_two_centers(make_axes(), {1.1, 1.0, 1.0})), 0.70711, 1e-5);
}

TEST(SphericalKmeansTest, KeepsEveryCenterIfThePointsHaveFewerDistinctRows) {
  const Matrix points = gather_rows(make_axes(), std::vector<std::size_t>{0, 0, 0});
  EXPECT_EQ(fit_two_centers(points, {1.0, 1.0, 1.0}).get_row_count(), 2);
}

}  // namespace
}  // namespace coreset
