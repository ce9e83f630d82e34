#include "algorithm/solver/solver.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <numeric>
#include <optional>
#include <set>
#include <vector>

#include "algorithm/clusters/cluster_moments.h"
#include "algorithm/solver/test_population.h"
#include "base/error.h"
#include "base/matrix_operations.h"
#include "kernels/nearest/nearest_center.h"
#include "kernels/nearest/nearest_test_data.h"

namespace coreset {
namespace {

double compute_cost(MatrixView points, std::span<const double> weights, const CenterSet& centers) {
  const Assignment assignment = find_nearest_centers(points, centers);
  return std::inner_product(weights.begin(), weights.end(), assignment.costs.begin(), 0.0);
}

Matrix solve_centers(MatrixView points, std::span<const double> weights, const SolverOptions& options) {
  return convert_matrix<float>(solve_kmeans({points, weights}, options).clusters.means.get_view());
}

std::set<std::vector<float>> collect_distinct_rows(MatrixView points) {
  std::set<std::vector<float>> rows;
  for (std::size_t row = 0; row < points.row_count; ++row)
    rows.emplace(points.get_row(row).begin(), points.get_row(row).end());
  return rows;
}

// Powers of two from 2^-max_exponent to 2^max_exponent.
std::vector<double> make_weights(std::size_t row_count, int max_exponent) {
  RandomStream random{row_count};
  std::vector<double> weights(row_count);
  for (double& weight : weights) {
    weight = std::ldexp(1.0, static_cast<int>(random.draw_index(2 * max_exponent + 1)) - max_exponent);
  }
  return weights;
}

// Sequential greedy k-means++ with 6 trials per center, then 25 Lloyd iterations.
Matrix solve_reference(MatrixView points, std::span<const double> weights, std::size_t k) {
  RandomStream random{k};
  Matrix centers(k, points.dimension);
  std::vector<double> costs(points.row_count, 1e30);
  for (std::size_t center = 0; center < k; ++center) {
    const double total_cost = std::inner_product(weights.begin(), weights.end(), costs.begin(), 0.0);
    double best_cost = INFINITY;
    std::vector<double> best_costs;
    for (int trial = 0; trial < 6; ++trial) {
      std::size_t row = 0;
      for (double remaining = random.draw_uniform() * total_cost; row + 1 < points.row_count; ++row) {
        remaining -= weights[row] * costs[row];
        if (remaining < 0) break;
      }
      std::vector<double> trial_costs = costs;
      const Assignment assignment = find_nearest_centers(points, points.slice_rows(row, 1));
      std::ranges::transform(costs, assignment.costs, trial_costs.begin(),
                             [](double first, double second) { return std::min(first, second); });
      const double cost = std::inner_product(weights.begin(), weights.end(), trial_costs.begin(), 0.0);
      if (cost >= best_cost) continue;
      best_cost = cost;
      best_costs = trial_costs;
      std::ranges::copy(points.get_row(row), centers.get_row(center).begin());
    }
    costs = best_costs;
  }
  for (int iteration = 0; iteration < 25; ++iteration) {
    centers = compute_cluster_moments(points, weights, find_nearest_centers(points, centers), centers).means;
  }
  return centers;
}

class SolverKindTest : public testing::TestWithParam<PointKind> {};
INSTANTIATE_TEST_SUITE_P(AllKinds, SolverKindTest, testing::ValuesIn(kPointKinds));

TEST_P(SolverKindTest, CostIsAtMostThatOfGreedyKMeansPlusPlusAndLloyd) {
  const Matrix points = make_points(GetParam(), 3000, 12, 1);
  const std::vector<double> weights = make_weights(3000, 3);
  const double reference_cost = compute_cost(points, weights, solve_reference(points, weights, 40));
  for (std::uint64_t seed = 0; seed < 2; ++seed) {
    EXPECT_LE(compute_cost(points, weights, solve_centers(points, weights, {.k = 40, .seed = seed})), reference_cost);
  }
}

TEST_P(SolverKindTest, CentersAreIdenticalInEachConfiguration) {
  const Matrix points = make_points(GetParam(), 2000, 37, 2);
  const std::vector<double> weights = make_weights(2000, 2);
  std::optional<Matrix> expected;
  run_in_each_configuration([&] {
    const Matrix centers = solve_centers(points, weights, {.k = 300, .seed = 3});
    if (!expected) expected = centers;
    EXPECT_TRUE(centers == *expected);
  });
}

TEST_P(SolverKindTest, CentersAreFiniteAndDistinctAtAnyKAndWeights) {
  for (const std::size_t dimension : {1, 9}) {
    const Matrix points = make_points(GetParam(), 200, dimension, 4);
    const std::size_t distinct_count = collect_distinct_rows(points).size();
    for (const std::size_t k : {1, 2, 70, 199, 201}) {
      for (const int max_exponent : {0, 40, 1020}) {
        const Matrix centers = solve_centers(points, make_weights(200, max_exponent), {.k = k});
        ASSERT_TRUE(
            std::ranges::all_of(centers.get_view().get_values(), [](float value) { return std::isfinite(value); }));
        EXPECT_EQ(centers.get_row_count(), std::min(k, distinct_count));
        EXPECT_EQ(collect_distinct_rows(centers).size(), centers.get_row_count());
      }
    }
  }
}

TEST(SolverTest, ResumedSolutionHasTheFullSolutionsCostAndReportsItsClusters) {
  const Matrix points = make_points(PointKind::kMixture, 12000, 24, 31);
  const std::vector<double> weights = make_weights(points.get_row_count(), 2);
  const Solution first =
      solve_kmeans({points.get_view().slice_rows(0, 4000), std::span(weights).first(4000)}, {.k = 80});
  const Float64Moments resumed = solve_kmeans({points, weights}, {.k = 80}, first).clusters;

  const double cost = compute_cost(points, weights, resumed.means);
  EXPECT_LT(cost, compute_cost(points, weights, first.clusters.means));
  EXPECT_LE(cost, 1.01 * compute_cost(points, weights, solve_centers(points, weights, {.k = 80})));
  EXPECT_NEAR(std::reduce(resumed.costs.begin(), resumed.costs.end()), cost, 1e-3 * cost);
  EXPECT_EQ(std::reduce(resumed.weights.begin(), resumed.weights.end()), std::reduce(weights.begin(), weights.end()));
}

TEST(SolverTest, EverySeparatedClusterGetsACenter) {
  constexpr std::size_t kClusterCount = 300;
  const Matrix means = make_points(PointKind::kUnclustered, kClusterCount, 64, 5);
  Matrix points = make_points(PointKind::kUnclustered, 16 * kClusterCount, 64, 6);
  for (std::size_t row = 0; row < points.get_row_count(); ++row) {
    // Half of the rows are in cluster 0.
    const std::span<const float> mean = means.get_row(row % 2 == 0 ? 0 : row / 2 % kClusterCount);
    for (std::size_t column = 0; column < mean.size(); ++column) points.get_row(row)[column] += 5 * mean[column];
  }
  Matrix planted_centers = means;
  for (float& value : planted_centers.get_mutable_view().get_values()) value *= 5;
  const std::vector<double> weights(points.get_row_count(), 1);
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    const Matrix centers = solve_centers(points, weights, {.k = kClusterCount, .seed = seed});
    const Buffer<std::uint32_t> labels = find_nearest_centers(centers, planted_centers).labels;
    EXPECT_EQ(std::set(labels.begin(), labels.end()).size(), kClusterCount);
  }
}

Matrix make_one_hot_points(std::size_t field_count, std::size_t category_count, std::size_t row_count,
                           RandomStream random) {
  Matrix points(row_count, field_count * category_count, 0);
  for (std::size_t row = 0; row < row_count; ++row) {
    for (std::size_t field = 0; field < field_count; ++field)
      points.get_row(row)[field * category_count + random.draw_index(category_count)] = 1;
  }
  return points;
}

TEST(SolverTest, CentersConcentrateOnOneOfSeveralEqualFields) {
  constexpr std::size_t kFieldCount = 4;
  constexpr std::size_t kCategoryCount = 32;
  constexpr std::size_t kRowCount = 8192;
  const std::vector<double> weights(kRowCount, 1.0 / kRowCount);
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    const Matrix points = make_one_hot_points(kFieldCount, kCategoryCount, kRowCount, {seed});
    const Matrix centers = solve_centers(points, weights, {.k = kCategoryCount, .seed = seed});
    EXPECT_LE(compute_cost(points, weights, centers), 1.01 * (kFieldCount - 1) * (1 - 1.0 / kCategoryCount)) << seed;
  }
}

TEST(SolverTest, OneHotFieldsGetTheCostOfTheGridOnTwoFields) {
  constexpr std::size_t kFieldCount = 8;
  constexpr std::size_t kCategoryCount = 7;
  const auto make_rows = std::bind_front(make_one_hot_points, kFieldCount, kCategoryCount);
  const double grid_cost = (kFieldCount - 2) * (1 - 1.0 / kCategoryCount);
  // The solver starts on a sample of the larger problem.
  for (const std::size_t row_count : {12000, 70000}) {
    const std::vector<double> weights(row_count, 1.0 / static_cast<double>(row_count));
    for (std::uint64_t seed = 0; seed < 3; ++seed) {
      const Matrix centers = solve_centers(make_rows(row_count, RandomStream{seed, 0}), weights,
                                           {.k = kCategoryCount * kCategoryCount, .seed = seed});
      EXPECT_LE(compute_cost(make_rows(row_count, RandomStream{seed, 1}), weights, centers), 1.01 * grid_cost);
    }
  }
}

TEST(SolverTest, HierarchyIsFoundAtAKAtWhichGrowthDependsOnItsTrial) {
  constexpr std::size_t kFieldCount = 8;
  constexpr std::size_t kCategoryCount = 10;
  constexpr std::size_t kRowCount = 65536;
  const auto make_rows = std::bind_front(make_one_hot_points, kFieldCount, kCategoryCount, kRowCount);
  const std::vector<double> weights(kRowCount, 1.0 / kRowCount);
  const Matrix centers =
      solve_centers(make_rows(RandomStream{0}), weights, {.k = kCategoryCount * kCategoryCount * kCategoryCount});
  const double grid_cost = (kFieldCount - 3) * (1 - 1.0 / kCategoryCount);
  EXPECT_LE(compute_cost(make_rows(RandomStream{1}), weights, centers), 1.03 * grid_cost);
}

TEST(SolverTest, UnclusteredRowsCostLessThanAtAFixedPointOfLloydsIteration) {
  const Matrix points = make_points(PointKind::kUnclustered, 4000, 64, 10);
  const std::vector<double> weights(points.get_row_count(), 1);
  EXPECT_LE(compute_cost(points, weights, solve_centers(points, weights, {.k = 40})),
            0.99 * compute_cost(points, weights, solve_reference(points, weights, 40)));
}

TEST(SolverTest, LargeClusterOfTinyWeightIsResolvedAfterTheHeavyRows) {
  // Once the heavy rows are centers, all candidates of a round fall into the light cluster.
  Matrix points = make_points(PointKind::kUnclustered, 9000, 8, 7);
  std::vector<double> weights(points.get_row_count(), 1e-12);
  for (std::size_t row = 0; row < 256; ++row) {
    weights[row] = 1;
    points.get_row(row)[0] += 100;
  }
  const Matrix centers = solve_centers(points, weights, {.k = 400});
  EXPECT_LT(compute_cost(points, weights, centers), 1e-12 * 9000);
}

TEST(SolverTest, AtMostKDistinctRowsAreReturnedExactly) {
  Matrix points = make_points(PointKind::kSmallIntegers, 500, 3, 8);
  for (float& value : points.get_row(0)) value = -0.0F;
  const std::vector<double> weights(500, 1);
  for (const std::size_t k : {8, 1000}) {
    const Matrix centers = solve_centers(points, weights, {.k = k});
    EXPECT_EQ(centers.get_row_count(), 8);
    EXPECT_EQ(collect_distinct_rows(centers), collect_distinct_rows(points));
  }
  EXPECT_EQ(solve_centers(Matrix(0, 3), {}, {.k = 2}).get_row_count(), 0);
}

TEST(SolverTest, InvalidKOrWeightsAreRefused) {
  const Matrix points = make_points(PointKind::kUnclustered, 2, 3, 9);
  EXPECT_THROW(solve_centers(points, std::vector{1.0, 1.0}, {.k = 0}), Error);
  EXPECT_THROW(solve_centers(points, std::vector{1.0}, {.k = 1}), Error);
  for (const double weight : {0.0, -1.0, double{NAN}, double{INFINITY}}) {
    EXPECT_THROW(solve_centers(points, std::vector{1.0, weight}, {.k = 1}), Error);
  }
}

TEST(SolverTest, GroupsThatTwoClustersShareGetCentersByTheirWeight) {
  constexpr std::size_t kCenterCount = 2100;
  constexpr std::size_t kRowCount = 210'000;
  WeightedPoints rows{Matrix(kRowCount, 80, 0), std::vector<double>(kRowCount, 1)};
  RandomStream random{1};
  for (std::size_t value = 0; value < 2 * kRowCount; ++value) {
    const std::size_t column = random.draw_index(rows.points.get_dimension());
    rows.points.get_row(value / 2)[column] += static_cast<float>(1 + 0.1 * random.draw_normal());
  }

  const Solution solution = solve_kmeans(rows, {.k = kCenterCount});

  EXPECT_LE(compute_unweighted_cost(rows.points, solution.clusters.means),
            1.01 * compute_unweighted_cost(rows.points, solve_by_lloyd(rows, kCenterCount)));
}

}  // namespace
}  // namespace coreset
