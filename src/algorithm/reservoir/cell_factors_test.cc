#include "algorithm/reservoir/cell_factors.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "algorithm/clusters/cluster_moments.h"
#include "base/random.h"

namespace coreset {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;

// Cell 0 has a certain row and another, and cell 1 an uncertain row. No row of cell 2 was sampled.
Buffer<double> rescale_three_rows(std::vector<double> weights, const std::vector<double>& cell_weights,
                                  double total_weight, bool has_weights = false) {
  const Reservoir reservoir{.weights = {std::from_range, weights},
                            .sample_counts = {1, 1, 1},
                            .relative_variances = {0, 0.5, 0.5},
                            .cells = {0, 0, 1}};
  const std::vector summaries{summarize_cell_weights(reservoir, cell_weights, /*is_estimate=*/false)};
  return rescale_weights(reservoir, compute_cell_factors(merge_cell_weights(summaries, 3), total_weight, has_weights,
                                                         /*sample_count=*/std::nullopt));
}

TEST(CellFactorsTest, RoundedTablesTakeFiveBytesACellAndKeepTheTotalWeight) {
  constexpr std::size_t kCellCount = 2000;
  constexpr std::size_t kRowCount = 100 * kCellCount;
  RandomStream random{1};
  Reservoir reservoir;
  for (std::size_t row = 0; row < kRowCount; ++row) {
    reservoir.weights.push_back(1 + 9 * random.draw_uniform());
    reservoir.sample_counts.push_back(1);
    reservoir.relative_variances.push_back(0.5);
    reservoir.cells.push_back(random.draw_index(kCellCount));
  }
  std::vector<double> cell_weights(kCellCount);
  for (double& weight : cell_weights) weight = 500 + 100 * random.draw_uniform();

  const std::vector summaries{summarize_cell_weights(reservoir, cell_weights, /*is_estimate=*/true)};
  const proto::CellFactors factors = compute_cell_factors(merge_cell_weights(summaries, kCellCount),
                                                          sum_values(cell_weights), /*has_weights=*/false, kRowCount);

  const Buffer<double> weights = rescale_weights(reservoir, factors);
  std::vector<double> actual_weights(kCellCount);
  for (std::size_t row = 0; row < kRowCount; ++row) actual_weights[reservoir.cells[row]] += weights[row];
  EXPECT_NEAR(sum_values(weights), sum_values(cell_weights), 1e-6);
  // Two roundings to 7 bits. The standard error of 400 index rows is 27.
  EXPECT_THAT(actual_weights, testing::Pointwise(DoubleNear(10), cell_weights));
  EXPECT_LE(summaries[0].ByteSizeLong() + factors.ByteSizeLong(), 5 * kCellCount);
}

TEST(CellFactorsTest, CertainRowKeepsItsWeightAndTheOthersFillTheTotal) {
  EXPECT_THAT(rescale_three_rows({1, 90, 220}, {101, 200, 5}, 331),
              ElementsAre(1, DoubleNear(110, 1e-9), DoubleNear(220, 1e-9)));
}

TEST(CellFactorsTest, UnsampledWeightBesideAHeavyRowDoesNotInflateALightOne) {
  EXPECT_THAT(rescale_three_rows({1e9, 1, 200}, {1e9 + 1000, 200, 0}, 1e9 + 1200),
              ElementsAre(DoubleNear(1e9 + 998, 1e-3), DoubleNear(2, 1e-3), DoubleNear(200, 1e-3)));
}

TEST(CellFactorsTest, DepletedCellKeepsItsCertainWeightAndPassesOnWhatItsSamplesCannotRepresent) {
  const auto rescale_depleted_cell = [](double uncertain_weight, double cell_weight) {
    const Reservoir reservoir{.weights = {1, uncertain_weight, 200},
                              .sample_counts = {1, 1, 1},
                              .relative_variances = {0, 0.5, 0.5},
                              .cells = {0, 0, 1}};
    const std::vector summaries{summarize_cell_weights(reservoir, std::vector{cell_weight, 200.0}, false)};
    CellWeights cells = merge_cell_weights(summaries, 2);
    cells.move_unsampled_weight(0, 1);
    return rescale_weights(reservoir, compute_cell_factors(cells, cell_weight + 200, false, std::nullopt));
  };

  EXPECT_THAT(rescale_depleted_cell(10, 101), ElementsAre(1, 20, 280));
  EXPECT_THAT(rescale_depleted_cell(64, 3), ElementsAre(1, 2, 200));
}

TEST(CellFactorsTest, WeightedRowsShareOneFactorOnlyIfCertainRowsDominate) {
  EXPECT_THAT(rescale_three_rows({1e9, 1, 200}, {1e9 + 1000, 200, 0}, 1e9 + 2000, true),
              ElementsAre(DoubleNear(1e9 + 1799, 1e-3), DoubleNear(1, 1e-3), DoubleNear(200, 1e-3)));
  EXPECT_EQ(rescale_three_rows({1, 90, 220}, {101, 200, 5}, 331, true),
            rescale_three_rows({1, 90, 220}, {101, 200, 5}, 331));
}

}  // namespace
}  // namespace coreset
