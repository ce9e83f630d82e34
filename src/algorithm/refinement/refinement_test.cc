#include <gtest/gtest.h>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/refinement/refinement_messages.h"
#include "algorithm/refinement/test_job.h"
#include "algorithm/solver/test_population.h"

namespace coreset {
namespace {

// Returns k-means++ seeds, measured by one iteration.
CoresetSolution make_rough_solution(const WeightedPoints& rows, std::size_t k) {
  RandomStream random{1};
  Solution seeds{.clusters = {.means = seed_centers_greedily(rows, k, /*trial_count=*/4, random)}};
  return {LocalSearch(rows, std::move(seeds), random).get_solution()};
}

TEST(RefinementTest, WeakTopicsReachThePlantedCostWithinTheByteBound) {
  constexpr std::size_t kTopicCount = 60;
  constexpr std::size_t kDimension = 192;
  TestPopulation population(kTopicCount, kDimension, 0.05, 0, 0, 1);
  const WeightedPoints rows = population.draw_rows(1400 * kTopicCount, 1);
  const WeightedPoints fresh = population.draw_rows(50'000, 2);
  for (double& value : population.means.get_mutable_view().get_values()) value *= std::sqrt(0.95 / kDimension);
  const double planted_cost = compute_unweighted_cost(fresh.points, population.means);
  // A warm start has the centers of other topics after the embedding is retrained.
  CoresetSolution warm{
      solve_kmeans(TestPopulation(kTopicCount, kDimension, 0.05, 0, 0, 2).draw_rows(6000, 3), {.k = kTopicCount})};
  warm.mobility = Mobility::kSignificant;

  for (const CoresetSolution& solution : {make_rough_solution(rows, kTopicCount), warm}) {
    ASSERT_GT(compute_unweighted_cost(fresh.points, solution.solution.clusters.means), 1.02 * planted_cost);
    const TestRefinement refinement = refine_on_regions(rows, solution);

    EXPECT_LE(compute_unweighted_cost(fresh.points, refinement.clusters.centers), 1.004 * planted_cost);
    EXPECT_LE(refinement.link_bytes, bound_refinement_bytes(kTopicCount, kDimension));
  }
}

TEST(RefinementTest, InitialCentersOnAPlateauOfWeakTopicsConverge) {
  constexpr std::size_t kTopicCount = 140;
  constexpr std::size_t kDimension = 256;
  TestPopulation population(kTopicCount, kDimension, 0.045, 0, 0, 1);
  const WeightedPoints rows = population.draw_rows(1400 * kTopicCount, 1);
  const WeightedPoints fresh = population.draw_rows(50'000, 2);
  Float64Matrix centers = convert_matrix<double>(rows.points.get_view().slice_rows(0, kTopicCount));
  Clustering clustering(rows);
  for (int iteration = 0; iteration < 8; ++iteration) {
    clustering.update(centers);
    centers = clustering.get_clusters().means;
  }
  scale_values(population.means.get_mutable_view(), std::sqrt(0.955 / kDimension));
  const double planted_cost = compute_unweighted_cost(fresh.points, population.means);
  MemorySampler sampler(rows);

  CoresetSolution solution = adapt_centers(sampler, {.k = kTopicCount}, centers).value();
  ASSERT_EQ(solution.mobility, Mobility::kSignificant);
  ASSERT_GT(compute_unweighted_cost(fresh.points, solution.solution.clusters.means), 1.012 * planted_cost);
  solution.mobility = Mobility::kAll;

  // The plateau's own centers, without a cold solution, and then a whole job.
  for (const TestRefinement& refinement :
       {refine_on_regions(rows, solution), run_test_job(rows, rows.weights.size(), {.k = kTopicCount}, {centers})}) {
    EXPECT_LE(compute_unweighted_cost(fresh.points, refinement.clusters.centers), 1.004 * planted_cost);
    EXPECT_LE(refinement.link_bytes, bound_refinement_bytes(kTopicCount, kDimension));
  }
}

TEST(RefinementTest, FallingGainsEndAfterThreeRoundsNearTheConvergedCost) {
  constexpr std::size_t kCenterCount = 100;
  const WeightedPoints rows = TestPopulation(2 * kCenterCount, 128, 0.33, 1, 0.4, 1).draw_rows(1400 * kCenterCount, 1);
  const WeightedRows sample = MemorySampler(rows).read_sample(0, 1.0 / 14);

  const TestRefinement refinement = refine_on_regions(rows, {solve_kmeans(sample, {.k = kCenterCount})});

  LocalSearch search(rows, {.clusters = {.means = refinement.clusters.centers}}, {1});
  EXPECT_EQ(refinement.updates.size(), 3);
  EXPECT_LE(refinement.clusters.estimated_cost, 1.004 * search.run_iterations(50).get_solution().cost);
}

TEST(RefinementTest, ColdCentersTakeFewerBytesNearSharedOnesAndStayPreciseFarFromThem) {
  constexpr std::size_t kCenterCount = 100;
  constexpr std::size_t kDimension = 64;
  const TestPopulation population(kCenterCount, kDimension, 0.8, 0, 0, 1);
  const Solution cold = solve_kmeans(population.draw_rows(10'000, 1), {.k = kCenterCount});
  Matrix shared_centers = convert_matrix<float>(
      solve_kmeans(population.draw_rows(10'000, 2), {.k = kCenterCount, .seed = 1}).clusters.means.get_view());
  const auto count_first_bytes = [&](MatrixView shared) {
    const CenterRefinement refinement(encode_solution({cold}), {kDimension, 3, 0.05, false, shared}, 0);
    double error = 0;
    for (std::size_t center = 0; center < kCenterCount; ++center) {
      error += cold.clusters.weights[center] * compute_float64_cost(cold.clusters.means.get_row(center),
                                                                    refinement.get_partition_centers().get_row(center));
    }
    EXPECT_LE(error, 2 * kCenterDistortion * cold.cost);
    return refinement.get_update().ByteSizeLong();
  };

  const std::size_t plain_bytes = count_first_bytes({});
  EXPECT_LE(count_first_bytes(shared_centers), plain_bytes / 2);
  for (float& value : shared_centers.get_mutable_view().get_values()) value += 1e9F;
  EXPECT_EQ(count_first_bytes(shared_centers), plain_bytes);
}

TEST(RefinementTest, OriginsOutsideTheSharedCentersAreRefused) {
  const Matrix shared_centers(3, 2, 0);
  proto::CenterUpdate update;
  update.set_center_count(2);
  update.set_starts_from_shared_centers(true);
  update.add_origin_indexes(2);
  EXPECT_THROW(make_first_origins(update, shared_centers, 2), Error);
  update.add_origin_indexes(3);
  EXPECT_THROW(make_first_origins(update, shared_centers, 2), Error);
}

TEST(RefinementTest, HeavyClusterKeepsItsCenterUntilTheMoveExceedsQuantizationErrors) {
  constexpr std::size_t kCenterCount = 100;
  const Float64Matrix centers(kCenterCount, 1, 0);
  MergedClusters clusters(centers);
  std::ranges::fill(clusters.moments.weights, 1000);
  clusters.moments.weights[0] = clusters.moments.weights[1] = 50'000;
  clusters.variances = clusters.moments.costs = clusters.moments.weights;
  clusters.moments.means.get_row(0)[0] = std::sqrt(4e-4);
  clusters.moments.means.get_row(1)[0] = std::sqrt(2e-3);
  MovingCenters moving(centers, Mobility::kSignificant, /*is_cosine=*/false);

  moving.move_centers(clusters, centers);

  EXPECT_FALSE(moving.is_free(0));
  EXPECT_TRUE(moving.is_free(1));
}

// Returns a warm solution that consists of `centers`.
CoresetSolution make_warm_solution(const WeightedPoints& rows, const Float64Matrix& centers) {
  Float64Moments clusters =
      compute_cluster_moments(rows.points, rows.weights, find_nearest_centers(rows.points, centers), centers);
  clusters.means = centers;
  return {.solution = {.clusters = std::move(clusters)}, .is_warm = true, .mobility = Mobility::kSignificant};
}

TEST(RefinementTest, WeightsOfAWarmSolutionAreThoseOfItsCentersAndOnlyLargeMovesTakeFurtherRounds) {
  constexpr std::size_t kCenterCount = 100;
  const WeightedPoints rows = TestPopulation(kCenterCount, 32, 0.2, 0, 0, 1).draw_rows(500 * kCenterCount, 1);
  const Float64Matrix converged = solve_by_lloyd(rows, kCenterCount);

  for (const auto& [factor, is_move_large] : {std::pair(0.75, false), std::pair(0.4, true)}) {
    Float64Matrix centers = converged;
    for (double& value : centers.get_mutable_view().slice_rows(0, 2).get_values()) value *= factor;

    const TestRefinement refinement = refine_on_regions(rows, make_warm_solution(rows, centers));

    const RefinedCenters& actual = refinement.clusters;
    const std::vector<double> expected = make_warm_solution(rows, actual.centers).solution.clusters.weights;
    for (std::size_t cluster = 0; cluster < kCenterCount; ++cluster)
      EXPECT_NEAR(actual.weights[cluster], expected[cluster], 0.06 * expected[cluster]) << factor << " " << cluster;
    EXPECT_EQ(refinement.updates.size() > 1, is_move_large);
    EXPECT_LE(compute_unweighted_cost(rows.points, actual.centers),
              1.001 * compute_unweighted_cost(rows.points, converged));
  }
}

TEST(RefinementTest, CenterOfAFewOutliersMovesWithoutAFurtherRound) {
  const Float64Matrix centers(100, 1, 0);
  MergedClusters clusters(centers);
  std::ranges::fill(clusters.moments.weights, 1000);
  clusters.moments.costs = clusters.variances = clusters.moments.weights;
  clusters.moments.weights[0] = 4;
  clusters.moments.means.get_row(0)[0] = 2;
  MovingCenters moving(centers, Mobility::kSignificant, /*is_cosine=*/false);

  EXPECT_TRUE(moving.move_centers(clusters, centers).is_settled());
  EXPECT_EQ(moving.get_centers().get_row(0)[0], 2);
}

TEST(RefinementTest, SeparatedClustersEndAfterTwoRoundsWithTheirMoments) {
  const WeightedPoints rows = TestPopulation(20, 48, 0.9, 1, 0, 3).draw_rows(9000, 3);

  const TestRefinement refinement = refine_on_regions(rows, {solve_kmeans(rows, {.k = 8})});

  const RefinedCenters& actual = refinement.clusters;
  const Float64Moments expected = compute_cluster_moments(
      rows.points, rows.weights, find_nearest_centers(rows.points, actual.partition_centers), actual.partition_centers);
  EXPECT_EQ(refinement.updates.size(), 2);
  EXPECT_EQ(actual.weights, expected.weights);
  for (std::size_t cluster = 0; cluster < expected.weights.size(); ++cluster) {
    EXPECT_NEAR(actual.costs[cluster], expected.costs[cluster], 1e-6 * expected.costs[cluster]);
    EXPECT_LE(expected.weights[cluster] *
                  compute_float64_cost(actual.means.get_row(cluster), expected.means.get_row(cluster)),
              3e-4 * expected.costs[cluster]);
  }
  EXPECT_NEAR(actual.estimated_cost, compute_unweighted_cost(rows.points, actual.centers),
              1e-3 * actual.estimated_cost);
  EXPECT_TRUE(is_float32(actual.centers));
}

TEST(RefinementTest, FailedOrRepeatedRequestDoesNotApplyAnUpdateTwice) {
  const WeightedPoints rows = TestPopulation(20, 16, 0.3, 0, 0, 4).draw_rows(3000, 4);
  const std::deque<proto::CenterUpdate> updates = refine_on_regions(rows, make_rough_solution(rows, 10)).updates;
  const std::vector log{&updates.at(0), &updates.at(1)};
  const std::string expected_reply = TestRegion(rows, {}, 10).refinement.compute_reply(log).SerializeAsString();
  // This update fails after its first differences have been applied.
  proto::CenterUpdate failing_update = updates[1];
  failing_update.add_differences("malformed");
  TestRegion region(rows, {}, 10);

  EXPECT_THROW(std::ignore = region.refinement.compute_reply(std::vector{log[0], &std::as_const(failing_update)}),
               Error);

  EXPECT_EQ(region.refinement.compute_reply(log).SerializeAsString(), expected_reply);
  EXPECT_EQ(region.refinement.compute_reply(log).SerializeAsString(), expected_reply);
}

}  // namespace
}  // namespace coreset
