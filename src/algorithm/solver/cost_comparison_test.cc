#include "algorithm/solver/cost_comparison.h"

#include <gtest/gtest.h>

#include "algorithm/refinement/test_job.h"
#include "algorithm/solver/test_population.h"

namespace coreset {
namespace {

// Returns a cost of 1 + gain in which the groups differ alternately by `deviation`.
ValidatedCost make_cost(double gain, double deviation) {
  ValidatedCost cost;
  for (std::size_t group = 0; group < ValidatedCost::kGroupCount; ++group)
    cost.group_costs[group] = (1 + gain + (group % 2 == 0 ? deviation : -deviation)) / ValidatedCost::kGroupCount;
  return cost;
}

TEST(CostComparisonTest, RivalNeedsTheMarginAndTwoStandardErrorsUnlessItGainsMuch) {
  const auto is_rival_better = [](double gain, double deviation) {
    return compare_costs(make_cost(gain, deviation), make_cost(0, 0)).is_rival_better();
  };

  EXPECT_FALSE(is_rival_better(0.004, 0));
  EXPECT_TRUE(is_rival_better(0.006, 0));
  EXPECT_FALSE(is_rival_better(0.006, 0.02));
  EXPECT_TRUE(is_rival_better(0.008, 0.2));
  EXPECT_TRUE(compare_costs({.fitted_cost = 1}, {}).is_rival_better());
  EXPECT_FALSE(compare_costs({}, {}).is_rival_better());
}

TEST(CostComparisonTest, RemovingValidationRowsKeepsEveryOtherRowWithItsWeight) {
  using enum RowRole;
  const Matrix points({std::array{0.F, 1.F, 2.F, 3.F, 4.F}.data(), 5, 1});

  const WeightedRows rows =
      remove_validation_rows({{points, {1, 2, 7, 4, 5}}, {kValidation, kCertain, kTraining, kValidation, kValidation}});

  ASSERT_EQ(rows.points.get_row_count(), 2);
  EXPECT_EQ(rows.points.get_view().gather_rows(std::array{1, 0}), Matrix(points.get_view().slice_rows(1, 2)));
  EXPECT_DOUBLE_EQ(rows.weights[1], 2);
  EXPECT_DOUBLE_EQ(rows.weights[0], 8);
}

TEST(CostComparisonTest, ValidatedCostOfAJobMatchesItsCostOnOtherRows) {
  constexpr std::size_t kRowCount = 100'000;
  const TestPopulation noise(1, 16, 0, 0, 0, 1);

  const RefinedCenters clusters = run_test_job(noise.draw_rows(kRowCount, 1), 30'000, {.k = 500}, {}).clusters;

  // The weight of the validation rows has an error of 0.8%, which is the same for every solution.
  const WeightedPoints rows = noise.draw_rows(kRowCount, 1);
  const auto validation_count = std::ranges::count(MemorySampler(rows).read_rows({}).roles, RowRole::kValidation);
  const double expected_cost = compute_unweighted_cost(noise.draw_rows(kRowCount, 2).points, clusters.centers);
  const double actual_cost = sum_values(clusters.validated_cost.group_costs) * kRowCount /
                             static_cast<double>(kValidationPeriod * validation_count);
  EXPECT_NEAR(actual_cost / expected_cost, 1, 0.01);
  EXPECT_LT(clusters.estimated_cost / expected_cost, 0.98);
}

}  // namespace
}  // namespace coreset
