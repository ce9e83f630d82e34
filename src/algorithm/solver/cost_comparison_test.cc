#include "algorithm/solver/cost_comparison.h"

#include <gtest/gtest.h>

#include "algorithm/refinement/test_job.h"
#include "algorithm/solver/test_population.h"

namespace coreset {
namespace {

// Returns a cost of 1 + `gain` on the validation rows, whose groups differ alternately by `deviation`, and of
// 1 + `sample_gain` on all rows.
RefinedCenters make_cost(double gain, double deviation, double sample_gain) {
  RefinedCenters clusters{.estimated_cost = 1 + sample_gain};
  for (std::size_t group = 0; group < ValidatedCost::kGroupCount; ++group) {
    clusters.validated_cost.group_costs[group] =
        (1 + gain + (group % 2 == 0 ? deviation : -deviation)) / ValidatedCost::kGroupCount;
  }
  return clusters;
}

bool is_rival_better(double gain, double deviation, double sample_gain) {
  return compare_costs(make_cost(gain, deviation, sample_gain), make_cost(0, 0, 0)).is_rival_better();
}

TEST(CostComparisonTest, RivalNeedsTheMarginAndTwoStandardErrorsUnlessItGainsMuch) {
  EXPECT_FALSE(is_rival_better(0.004, 0, 0.004));
  EXPECT_TRUE(is_rival_better(0.006, 0, 0.006));
  EXPECT_FALSE(is_rival_better(0.006, 0.02, 0.006));
  EXPECT_TRUE(is_rival_better(0.008, 0.2, 0.008));
  EXPECT_TRUE(compare_costs({.validated_cost = {.fitted_cost = 1}}, {}).is_rival_better());
  EXPECT_FALSE(compare_costs({}, {}).is_rival_better());
}

// A deviation of 0.05 gives a standard error of 0.9%, as at d = 2, and one of 0.005 is as at d = 32.
TEST(CostComparisonTest, AllRowsDecideOnlyIfTheValidationRowsAreNoisy) {
  EXPECT_TRUE(is_rival_better(0, 0.05, 0.012));
  EXPECT_FALSE(is_rival_better(0.012, 0.05, 0));
  EXPECT_FALSE(is_rival_better(0, 0.005, 0.02));
  EXPECT_TRUE(is_rival_better(0.012, 0.005, 0));
}

TEST(CostComparisonTest, GainOnAllRowsCountsLessIfOnlyTheRivalWasFittedToThem) {
  RefinedCenters incumbent = make_cost(0, 0.05, 0.012);
  incumbent.remaining_gain = 0.0015;

  EXPECT_FALSE(compare_costs(incumbent, make_cost(0, 0, 0)).is_rival_better());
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
