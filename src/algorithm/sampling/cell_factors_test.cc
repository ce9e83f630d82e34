#include "algorithm/sampling/cell_factors.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace coreset {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;

// Cell 0 has a certain row and another, and cell 1 an uncertain row. No row of cell 2 was sampled.
std::vector<double> rescale_three_rows(std::vector<double> weights, const std::vector<double>& cell_weights,
                                       double total_weight, bool has_weights = false) {
  const Reservoir reservoir{
      .weights = {std::from_range, weights}, .relative_variances = {0, 0.5, 0.5}, .cells = {0, 0, 1}};
  return rescale_weights(
      reservoir,
      compute_cell_factors(cell_weights, total_weight, std::vector{summarize_cell_weights(reservoir, 3)}, has_weights));
}

TEST(CellFactorsTest, CertainRowKeepsItsWeightAndTheOthersFillTheTotal) {
  EXPECT_THAT(rescale_three_rows({1, 90, 220}, {101, 200, 5}, 331),
              ElementsAre(1, DoubleNear(110, 1e-9), DoubleNear(220, 1e-9)));
}

TEST(CellFactorsTest, UnsampledWeightBesideAHeavyRowDoesNotInflateALightOne) {
  EXPECT_THAT(rescale_three_rows({1e9, 1, 200}, {1e9 + 1000, 200, 0}, 1e9 + 1200),
              ElementsAre(DoubleNear(1e9 + 998, 1e-3), DoubleNear(2, 1e-3), DoubleNear(200, 1e-3)));
}

TEST(CellFactorsTest, WeightedRowsShareOneFactorOnlyIfCertainRowsDominate) {
  EXPECT_THAT(rescale_three_rows({1e9, 1, 200}, {1e9 + 1000, 200, 0}, 1e9 + 2000, true),
              ElementsAre(DoubleNear(1e9 + 1799, 1e-3), DoubleNear(1, 1e-3), DoubleNear(200, 1e-3)));
  EXPECT_EQ(rescale_three_rows({1, 90, 220}, {101, 200, 5}, 331, true),
            rescale_three_rows({1, 90, 220}, {101, 200, 5}, 331));
}

}  // namespace
}  // namespace coreset
