#include <gtest/gtest.h>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/refinement/test_job.h"
#include "algorithm/segments/segment_matching.h"
#include "algorithm/solver/row_solver.h"
#include "algorithm/solver/test_population.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {
namespace {

constexpr std::size_t kCenterCount = 40;
constexpr std::size_t kDimension = 32;
constexpr std::size_t kWindowDayCount = 28;
constexpr std::size_t kReservoirRowCount = 1400 * kCenterCount;
constexpr std::size_t kCoresetRowCount = 600 * kCenterCount;

TestPopulation make_embeddings(std::uint64_t seed) { return {2 * kCenterCount, kDimension, 0.33, 1, 0.4, seed}; }

// Returns the share of the weight of `rows` whose nearest center has another index in `centers` than in `previous`.
double measure_changed_share(const WeightedPoints& rows, Float64MatrixView previous, Float64MatrixView centers) {
  const Buffer<std::uint32_t> before = find_nearest_centers(rows.points, previous).labels;
  const Buffer<std::uint32_t> after = find_nearest_centers(rows.points, centers).labels;
  double changed_weight = 0;
  double total_weight = 0;
  for (std::size_t row = 0; row < rows.weights.size(); ++row) {
    if (before[row] != after[row]) changed_weight += rows.weights[row];
    total_weight += rows.weights[row];
  }
  return changed_weight / total_weight;
}

// Chained jobs on a sliding window.
class WarmStartTest : public testing::Test {
 protected:
  // Returns the share of the rows whose label changes.
  double run_job() {
    const Float64Matrix previous = centers_;
    refinement_ = run_test_job(rows_, kCoresetRowCount, options_, {.centers = previous});
    centers_ = refinement_.clusters.centers;
    return previous.get_row_count() == 0 ? 1 : measure_changed_share(rows_, previous, centers_);
  }

  void replace_day(std::size_t day) {
    days_[day] = population_;
    const Matrix points = population_.draw_rows(kReservoirRowCount / kWindowDayCount, 100 + day).points;
    for (std::size_t row = 0; row < points.get_row_count(); ++row)
      std::ranges::copy(points.get_row(row), rows_.points.get_row(row * kWindowDayCount + day).begin());
  }

  [[nodiscard]] double measure_cost_ratio() const {
    const WeightedPoints fresh = draw_window(days_, 100'000, 2);
    return compute_unweighted_cost(fresh.points, centers_) /
           compute_unweighted_cost(fresh.points, solve_by_lloyd(draw_window(days_, 150'000, 3), options_.k));
  }

  SolverOptions options_{.k = kCenterCount};
  TestPopulation population_ = make_embeddings(1);
  std::vector<TestPopulation> days_{kWindowDayCount, population_};
  WeightedPoints rows_ = population_.draw_rows(kReservoirRowCount, 1);
  Float64Matrix centers_;
  TestRefinement refinement_;
};

TEST_F(WarmStartTest, IdenticalRowsChangeNoCenterInOneRoundUnderEitherMetric) {
  for (const bool is_cosine : {false, true}) {
    options_.is_cosine = is_cosine;
    centers_ = {};
    run_job();
    const Float64Matrix expected_centers = centers_;

    run_job();

    EXPECT_TRUE(centers_ == expected_centers) << "is_cosine=" << is_cosine;
    EXPECT_TRUE(refinement_.updates.at(1).is_first());
    EXPECT_EQ(refinement_.updates.front().differences(0).size(), 1);
  }
}

TEST_F(WarmStartTest, ConvergedCentersFromAFileKeepLabels) {
  run_job();
  replace_day(0);

  EXPECT_LE(run_job(), 0.005);

  const RefinedCenters& actual = refinement_.clusters;
  const Assignment assignment = find_nearest_centers(rows_.points, actual.partition_centers);
  const Float64Moments expected =
      compute_cluster_moments(rows_.points, rows_.weights, assignment, actual.partition_centers);
  EXPECT_TRUE(refinement_.statistics.is_warm_start_kept());
  for (std::size_t cluster = 0; cluster < kCenterCount; ++cluster)
    EXPECT_NEAR(actual.weights[cluster], expected.weights[cluster], 2);
}

TEST_F(WarmStartTest, PoorInitialCentersReachTheReferenceCost) {
  RandomStream random{9};
  const Float64Matrix random_rows = convert_matrix<double>(rows_.points.get_view().slice_rows(0, kCenterCount));
  const Float64Matrix local_optimum = LocalSearch(rows_, {.clusters = {.means = random_rows}}, random)
                                          .run_iterations(100)
                                          .get_solution()
                                          .clusters.means;
  for (const Float64Matrix& centers :
       {random_rows, local_optimum, seed_centers_greedily(rows_, kCenterCount, /*trial_count=*/1, random)}) {
    centers_ = centers;

    run_job();

    EXPECT_LE(measure_cost_ratio(), 1.01);
  }
}

TEST_F(WarmStartTest, NightsWithoutDriftKeepLabelsAndCost) {
  run_job();
  double changed_share = 0;
  for (std::size_t day = 0; day < kWindowDayCount; ++day) {
    replace_day(day);
    changed_share += run_job() / kWindowDayCount;
  }
  EXPECT_LE(changed_share, 0.005);
  EXPECT_LE(measure_cost_ratio(), 1.01);
}

TEST_F(WarmStartTest, ColdSolutionThatOnlyOverfitsTheReservoirLoses) {
  for (const std::size_t dimension : {8, 32}) {
    const TestPopulation noise(1, dimension, 0, 0, 0, 1);
    centers_ = {};
    rows_ = noise.draw_rows(kReservoirRowCount, 1);
    run_job();
    rows_ = noise.draw_rows(kReservoirRowCount, 2);

    EXPECT_LE(run_job(), 0.02) << "dimension=" << dimension;
    EXPECT_TRUE(refinement_.statistics.is_warm_start_kept());
  }
}

TEST_F(WarmStartTest, NightsWithDriftKeepTheCost) {
  run_job();
  for (std::size_t day = 0; day < kWindowDayCount; ++day) {
    population_.move_segments(0.25 / kWindowDayCount, 4);
    RandomStream trends{5};
    for (double& frequency : population_.frequencies) frequency *= 1 + 0.5 * trends.draw_normal() / kWindowDayCount;
    replace_day(day);
    run_job();
    EXPECT_TRUE(refinement_.statistics.is_warm_start_kept()) << "day=" << day;
  }
  EXPECT_LE(measure_cost_ratio(), 1.01);
}

TEST_F(WarmStartTest, NewSegmentGetsACenterAndMostRowsKeepTheirs) {
  run_job();
  const Matrix segment = TestPopulation(1, kDimension, 0.7, 0, 0, 6).draw_rows(kReservoirRowCount / 100, 7).points;
  for (std::size_t row = 0; row < segment.get_row_count(); ++row)
    std::ranges::copy(segment.get_row(row), rows_.points.get_row(100 * row).begin());

  EXPECT_LE(run_job(), 0.1);

  EXPECT_LE(compute_unweighted_cost(segment, centers_), 0.4 * static_cast<double>(segment.get_row_count()));
}

TEST_F(WarmStartTest, TightClusterWithMostRowsSplitsForTwoPercentOfTheCost) {
  const auto set_dormant_rows = [&](float offset) {
    for (std::size_t row = 0; row < kReservoirRowCount; ++row) {
      if (row % 5 == 0) continue;
      std::ranges::fill(rows_.points.get_row(row), 1.0F);
      rows_.points.get_row(row)[0] += row % 2 == 0 ? offset : -offset;
    }
  };
  set_dormant_rows(0);
  run_job();
  const double previous_cost = refinement_.clusters.estimated_cost;
  set_dormant_rows(static_cast<float>(std::sqrt(0.02 * previous_cost / (0.8 * kReservoirRowCount))));

  run_job();

  EXPECT_TRUE(refinement_.statistics.is_warm_start_kept());
  EXPECT_LE(compute_unweighted_cost(rows_.points, centers_), 1.01 * previous_cost);
}

TEST_F(WarmStartTest, UnrelatedCentersAreRefinedLikeAColdStart) {
  run_job();
  population_ = make_embeddings(8);
  for (std::size_t day = 0; day < kWindowDayCount; ++day) replace_day(day);

  run_job();

  EXPECT_FALSE(refinement_.updates.front().needs_noise());
  EXPECT_FALSE(refinement_.updates.front().needs_exact_labels());
  EXPECT_LE(measure_cost_ratio(), 1.01);
}

TEST_F(WarmStartTest, AddedDuplicateAndDistantCentersAllGetRows) {
  run_job();
  options_.k += 4;
  std::ranges::copy(centers_.get_row(1), centers_.get_row(2).begin());
  std::ranges::fill(centers_.get_row(3), 1e6);

  EXPECT_LE(run_job(), 0.4);

  EXPECT_GT(std::ranges::min(refinement_.clusters.weights), 0);
  EXPECT_LE(measure_cost_ratio(), 1.01);
}

TEST_F(WarmStartTest, RowSolverKeepsItsOwnCentersAndRefusesInvalidOnes) {
  const WeightedPoints rows = population_.draw_rows(5000, 10);
  Float64Matrix centers = solve_rows(rows, {.k = kCenterCount});

  EXPECT_LE(measure_changed_share(rows, centers, solve_rows(rows, {.k = kCenterCount, .initial_centers = centers})),
            0.005);
  EXPECT_THROW(std::ignore = solve_rows(rows, {.k = kCenterCount - 1, .initial_centers = centers}), Error);
  centers.get_row(0)[0] = NAN;
  EXPECT_THROW(std::ignore = solve_rows(rows, {.k = kCenterCount, .initial_centers = centers}), Error);
}

}  // namespace
}  // namespace coreset
