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
float find_third_component(const Matrix& centers) {
  return centers.get_row(centers.get_row(0)[1] > centers.get_row(1)[1] ? 0 : 1)[2];
}

// A fixed point of Lloyd's iteration that merges the first two axes.
Matrix make_start() {
  Matrix centers(2, 3, 0);
  centers.get_row(0)[0] = centers.get_row(0)[1] = centers.get_row(1)[2] = 1;
  return centers;
}

TEST(SphericalKmeansTest, LeavesALocalOptimumThatIsClearlyWorse) {
  const Matrix centers = fit_unit_centers(make_axes(), std::vector{1.1, 1.0, 1.0}, make_start());
  EXPECT_NEAR(find_third_component(centers), 0.70711, 1e-5);
}

TEST(SphericalKmeansTest, KeepsALocalOptimumThatIsNearlyAsGood) {
  const Matrix centers = fit_unit_centers(make_axes(), std::vector{1.001, 1.0, 1.0}, make_start());
  EXPECT_EQ(find_third_component(centers), 0);
}

TEST(SphericalKmeansTest, KeepsEveryCenterIfThePointsHaveFewerDistinctRows) {
  const Matrix points = gather_rows(make_axes(), std::vector<std::size_t>{0, 0, 0});
  EXPECT_EQ(fit_unit_centers(points, std::vector{1.0, 1.0, 1.0}, make_start()).get_row_count(), 2);
}

}  // namespace
}  // namespace coreset
