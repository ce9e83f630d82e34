#include "algorithm/solver/cost_profile.h"

#include <gtest/gtest.h>

#include "algorithm/solver/test_population.h"

namespace coreset {
namespace {

constexpr std::size_t kRowCount = 20'000;

proto::CostProfile measure_profile(const WeightedPoints& rows, MatrixView centers) {
  return measure_cost_profile(rows, find_nearest_centers(rows.points, centers), centers);
}

bool has_changed(const TestPopulation& before, const WeightedPoints& rows) {
  const Matrix centers = convert_matrix<float>(solve_by_lloyd(before.draw_rows(5000, 1), 16).get_view());
  return has_profile_changed(measure_profile(before.draw_rows(kRowCount, 2), centers), measure_profile(rows, centers));
}

TEST(CostProfileTest, OtherRowsOfTheSameDistributionAreNoChange) {
  for (const std::size_t dimension : {2, 64, 600}) {
    const TestPopulation population(32, dimension, 0.33, 1, 0.4, 1);
    EXPECT_FALSE(has_changed(population, population.draw_rows(kRowCount, 3))) << "dimension=" << dimension;
  }
}

TEST(CostProfileTest, FewOutliersWithMostOfTheCostAreNoChange) {
  const TestPopulation population(32, 64, 0.33, 1, 0.4, 1);
  WeightedPoints rows = population.draw_rows(kRowCount, 3);
  for (std::size_t row = 0; row < 8; ++row) rows.points.get_row(row)[0] += 50;

  EXPECT_FALSE(has_changed(population, rows));
}

TEST(CostProfileTest, WeakTopicsAreAChange) {
  EXPECT_TRUE(has_changed({64, 192, 0, 0, 0, 1}, TestPopulation(64, 192, 0.045, 0, 0, 2).draw_rows(kRowCount, 3)));
}

TEST(CostProfileTest, OtherSharesOfAlikeClustersAreAChange) {
  EXPECT_TRUE(has_changed({16, 64, 0.9, 0, 0, 1}, TestPopulation(16, 64, 0.9, 0.2, 0, 1).draw_rows(kRowCount, 3)));
}

TEST(CostProfileTest, ProfilesOfOtherCentersAreRefused) {
  const WeightedPoints rows = TestPopulation(1, 4, 0, 0, 0, 1).draw_rows(100, 1);
  const MatrixView points = rows.points;

  EXPECT_THROW(has_profile_changed(measure_profile(rows, points.slice_rows(0, 2)),
                                   measure_profile(rows, points.slice_rows(0, 3))),
               Error);
}

}  // namespace
}  // namespace coreset
