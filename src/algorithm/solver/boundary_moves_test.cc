#include "algorithm/solver/boundary_moves.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "algorithm/solver/local_search.h"

namespace coreset {
namespace {

using testing::ElementsAre;

// Returns the solution for 100 rows at each integer from 0 to 5, given the two initial centers.
Float64Moments move_integer_boundary(double first_center, double second_center) {
  Matrix points(600, 1);
  for (std::size_t row = 0; row < points.get_row_count(); ++row) points.get_row(row)[0] = static_cast<float>(row % 6);
  const std::vector<double> weights(points.get_row_count(), 1);
  Float64Matrix centers(2, 1, first_center);
  centers.get_row(1)[0] = second_center;
  return LocalSearch({points, weights}, {.clusters = {.means = centers}}, {0})
      .move_boundaries()
      .get_solution()
      .clusters;
}

TEST(BoundaryMovesTest, TiedRowsMoveTogetherOutOfAFixedPointOfLloydsIteration) {
  const Float64Moments solution = move_integer_boundary(1.5, 4.5);

  EXPECT_THAT(solution.means.get_view().get_values(), ElementsAre(1, 4));
  EXPECT_THAT(solution.weights, ElementsAre(300, 300));
  EXPECT_THAT(solution.costs, ElementsAre(200, 200));
}

TEST(BoundaryMovesTest, OptimalSolutionIsUnchanged) {
  EXPECT_THAT(move_integer_boundary(1, 4).means.get_view().get_values(), ElementsAre(1, 4));
}

}  // namespace
}  // namespace coreset
