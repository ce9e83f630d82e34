#include <gtest/gtest.h>

#include <vector>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/solver/solver.h"
#include "algorithm/solver/test_population.h"
#include "base/matrix_operations.h"

namespace coreset {
namespace {

Matrix make_axes() {
  Matrix axes(3, 3, 0);
  for (std::size_t axis = 0; axis < 3; ++axis) axes.get_row(axis)[axis] = 1;
  return axes;
}

// Returns how much of the third axis the center nearest to the second has.
double find_third_component(const Float64Matrix& centers) {
  return centers.get_row(centers.get_row(0)[1] > centers.get_row(1)[1] ? 0 : 1)[2];
}

// Starts at a fixed point of Lloyd's iteration that merges the first two axes.
Float64Matrix fit_two_centers(MatrixView points, const std::vector<double>& weights) {
  Solution solution{.clusters = {.means = Float64Matrix(2, 3, 0)}};
  Float64Matrix& centers = solution.clusters.means;
  centers.get_row(0)[0] = centers.get_row(0)[1] = centers.get_row(1)[2] = 1;
  solution.clusters.weights = {2, 1};
  return solve_kmeans({points, weights}, {.k = 2, .is_cosine = true}, solution).clusters.means;
}

TEST(SphericalKmeansTest, LeavesALocalOptimumThatIsWorse) {
  EXPECT_NEAR(find_third_component(fit_two_centers(make_axes(), {1.1, 1.0, 1.0})), 0.70711, 1e-5);
}

TEST(SphericalKmeansTest, KeepsEveryCenterIfThePointsHaveFewerDistinctRows) {
  const Matrix points = gather_rows(make_axes(), std::vector<std::size_t>{0, 0, 0});
  const std::vector<double> weights{1.0, 1.0, 1.0};
  const Solution start{.clusters = {.means = convert_matrix<double>(make_axes().get_view().slice_rows(0, 2))}};

  LocalSearch search({points, weights}, start, {1}, /*is_cosine=*/true);

  EXPECT_EQ(search.relocate_centers().get_solution().clusters.means.get_row_count(), 2);
}

TEST(SphericalKmeansTest, FewNearlyOrthogonalRowsPerCenterCostNoMoreThanLloydsIteration) {
  constexpr std::size_t kCenterCount = 50;
  for (const std::size_t row_count : {100, 150, 400, 1500}) {
    const WeightedPoints rows = TestPopulation(1, 1024, 0, 0, 0, 1).draw_rows(row_count, 1);
    Float64Matrix reference = solve_by_lloyd(rows, kCenterCount);
    for (std::size_t center = 0; center < kCenterCount; ++center) normalize_center(reference.get_row(center));

    const Solution solution = solve_kmeans(rows, {.k = kCenterCount, .is_cosine = true});

    EXPECT_LE(compute_unweighted_cost(rows.points, solution.clusters.means),
              1.001 * compute_unweighted_cost(rows.points, reference))
        << "row_count=" << row_count;
  }
}

// Returns the solver's cost over that of greedy k-means++ and 25 iterations with unit centers.
double compute_cost_ratio(const WeightedPoints& rows, std::size_t k, RandomStream random) {
  Float64Matrix reference = seed_centers_greedily(rows, k, /*trial_count=*/6, random);
  for (int iteration = 0; iteration < 25; ++iteration) {
    if (iteration > 0) {
      const Assignment assignment = find_nearest_centers(rows.points, reference);
      reference = compute_cluster_moments(rows.points, rows.weights, assignment, reference).means;
    }
    for (std::size_t center = 0; center < k; ++center) normalize_center(reference.get_row(center));
  }
  const Solution solution = solve_kmeans(rows, {.k = k, .is_cosine = true});
  return compute_unweighted_cost(rows.points, solution.clusters.means) /
         compute_unweighted_cost(rows.points, reference);
}

TEST(SphericalKmeansTest, MoreTightClustersThanCentersCostLessThanWithSphericalLloyd) {
  EXPECT_LT(compute_cost_ratio(TestPopulation(600, 256, 0.99, 0.5, 0, 1).draw_rows(30'000, 1), 200, {1}), 1);
}

TEST(SphericalKmeansTest, SparseRowsCostAtMostOnePercentMoreThanSphericalLloyd) {
  constexpr std::size_t kCenterCount = 40;
  constexpr std::size_t kDimension = 4 * kCenterCount;
  constexpr std::size_t kRowCount = 20'000;
  WeightedPoints rows{Matrix(kRowCount, kDimension, 0), std::vector<double>(kRowCount, 1)};
  RandomStream random{1};
  for (std::size_t row = 0; row < kRowCount; ++row) {
    const std::size_t column = random.draw_index(kDimension);
    rows.points.get_row(row)[column] = 0.8F;
    rows.points.get_row(row)[(column + 1 + random.draw_index(kDimension - 1)) % kDimension] = 0.6F;
  }
  EXPECT_LE(compute_cost_ratio(rows, kCenterCount, random), 1.01);
}

}  // namespace
}  // namespace coreset
