#include "algorithm/plan/error_budget.h"

#include <gtest/gtest.h>

#include <cmath>

namespace coreset {
namespace {

TEST(ErrorBudgetTest, DefaultEpsilonGivesTheDocumentedSizes) {
  const ErrorBudget budget(5000, 256, 0.05);
  EXPECT_EQ(budget.get_reservoir_row_count(), 1400 * 5000);
  EXPECT_NEAR(budget.get_effective_row_count(0.25) / 5000, 553, 1);
  EXPECT_NEAR(budget.get_distortion(0.25), 0.012, 0.0005);
  EXPECT_NEAR(budget.get_effective_row_count(0.34) / 5000, 610, 1);
  EXPECT_NEAR(budget.get_distortion(0.34), 0.010, 0.0005);
}

TEST(ErrorBudgetTest, PlannedSizesStayWithinEpsilonAndTheReservoir) {
  for (const double epsilon : {0.01, 0.05, 0.5}) {
    for (const std::size_t dimension : {1, 16, 256, 4096}) {
      for (const double share : {0.0, 0.3, 1.0}) {
        const ErrorBudget budget(200, dimension, epsilon);
        const double variance = 1 / budget.get_effective_row_count(share);
        const DeliveredError planned{1, variance, budget.get_distortion(share), variance};
        EXPECT_LE(budget.estimate_error(share, planned, 1).get_total(), 0.9401 * epsilon);
        EXPECT_GT(budget.estimate_error(share, planned, 0.7).get_total(), epsilon);
        EXPECT_NEAR(budget.estimate_error(share, planned, 0.7).sampling_error,
                    budget.get_planned_sampling_error() / std::sqrt(0.7), 1e-12);
        EXPECT_LT(budget.get_effective_row_count(share), budget.get_reservoir_row_count());
      }
    }
  }
}

TEST(ErrorBudgetTest, CostInCertainRowsDoesNotLowerTheEstimate) {
  const ErrorBudget budget(1000, 256, 0.05);
  const double sample_cost = 1 / budget.get_effective_row_count(0.5);
  const DeliveredError delivered{.anchor_cost = 1, .variance = 0.58 * sample_cost, .sample_cost = sample_cost};
  EXPECT_NEAR(budget.estimate_error(0.5, delivered, 1).sampling_error, budget.get_planned_sampling_error(), 1e-12);
}

TEST(ErrorBudgetTest, ExactCoresetOfZeroCostHasNoError) {
  EXPECT_EQ(ErrorBudget(5, 3, 0.05).estimate_error(0, {}, 0).get_total(), 0);
}

}  // namespace
}  // namespace coreset
