#include "kernels/rotation.h"

#include <gtest/gtest.h>

#include <numeric>
#include <vector>

#include "base/random.h"

namespace coreset {
namespace {

double compute_inner_product(const std::vector<double>& left, const std::vector<double>& right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0.0);
}

class RotationTest : public testing::TestWithParam<std::size_t> {};

TEST_P(RotationTest, PreservesInnerProductsAndInverts) {
  const Rotation rotation(GetParam(), 1);
  RandomStream random({GetParam()});
  std::vector<double> left(GetParam());
  std::vector<double> right(GetParam());
  for (double& value : left) value = random.draw_normal();
  for (double& value : right) value = random.draw_normal();
  const std::vector<double> original = left;
  const double expected_product = compute_inner_product(left, right);

  rotation.rotate(left);
  rotation.rotate(right);
  EXPECT_NEAR(compute_inner_product(left, right), expected_product, 1e-10);

  rotation.rotate_back(left);
  for (std::size_t index = 0; index < left.size(); ++index) ASSERT_NEAR(left[index], original[index], 1e-13);
}

TEST_P(RotationTest, SpreadsEachAxisOverTheCoordinates) {
  const std::size_t dimension = GetParam();
  const Rotation rotation(dimension, 2);
  for (std::size_t axis = 0; axis < dimension; axis += dimension / 50 + 1) {
    std::vector<double> values(dimension);
    values[axis] = 1;
    rotation.rotate(values);
    for (const double value : values) ASSERT_LT(value * value * static_cast<double>(dimension), 64);
  }
}

INSTANTIATE_TEST_SUITE_P(Dimensions, RotationTest, testing::Values(1, 2, 3, 4, 7, 8, 16, 33, 255, 256, 257, 784, 4097));

}  // namespace
}  // namespace coreset
