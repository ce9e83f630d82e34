#include "algorithm/refinement/center_choice.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "algorithm/refinement/refinement_messages.h"
#include "algorithm/refinement/test_job.h"
#include "algorithm/solver/test_population.h"

namespace coreset {
namespace {

constexpr std::size_t kTopicCount = 64;
constexpr std::size_t kDimension = 192;
constexpr std::size_t kDayCount = 8;
constexpr std::size_t kRowCount = 1400 * kTopicCount;

// New weak topics replace the rows of a sliding window. The parameter is the old topics' share of the variance.
class NewTopicsTest : public testing::TestWithParam<double> {
 protected:
  [[nodiscard]] TestRefinement run_job(const TestRefinement& previous) const {
    return run_test_job(rows_, 600 * kTopicCount, {.k = kTopicCount}, {.centers = previous.clusters.centers});
  }

  void replace_day(std::size_t day) {
    days_[day] = TestPopulation(kTopicCount, kDimension, 0.045, 0, 0, 2);
    const Matrix points = days_[day].draw_rows(kRowCount / kDayCount, 100 + day).points;
    for (std::size_t row = 0; row < points.get_row_count(); ++row)
      std::ranges::copy(points.get_row(row), rows_.points.get_row(row * kDayCount + day).begin());
  }

  // Returns the warm job's cost over a cold job's, on fresh rows.
  double run_night() {
    job_ = run_job(job_);
    EXPECT_LE(job_.link_bytes, bound_comparison_bytes(kTopicCount, kDimension));
    const Matrix fresh = draw_window(days_, 50'000, 3).points;
    return compute_unweighted_cost(fresh, job_.clusters.centers) /
           compute_unweighted_cost(fresh, run_job({}).clusters.centers);
  }

  std::vector<TestPopulation> days_{kDayCount, TestPopulation(kTopicCount, kDimension, GetParam(), 0, 0, 1)};
  WeightedPoints rows_ = days_.front().draw_rows(kRowCount, 1);
  TestRefinement job_ = run_job({});
};

TEST_P(NewTopicsTest, WarmJobMatchesAColdJobOnTheNightOfARewrite) {
  for (std::size_t day = 0; day < kDayCount; ++day) replace_day(day);

  EXPECT_LE(run_night(), 1.01);
  EXPECT_FALSE(job_.statistics.is_warm_start_kept());
}

TEST_P(NewTopicsTest, WarmJobMatchesAColdJobOnEachNightOfAGradualChange) {
  for (std::size_t day = 0; day < kDayCount; ++day) {
    replace_day(day);
    // No job finds the new topics before they are in half of the rows.
    if (2 * (day + 1) < kDayCount) continue;

    EXPECT_LE(run_night(), 1.01) << "day=" << day;
  }
}

INSTANTIATE_TEST_SUITE_P(OldTopicShares, NewTopicsTest, testing::Values(0, 0.02));

// A chain of warm jobs on a window of 16 days.
class WarmChainTest : public testing::Test {
 protected:
  static constexpr std::size_t kWindowDayCount = 16;
  using DrawRows = std::function<Matrix(std::size_t row_count, std::uint64_t seed)>;

  void run_first_night(std::size_t k, const DrawRows& draw_rows) {
    options_.k = k;
    rows_ = {draw_rows(1400 * k, 1), std::vector<double>(1400 * k, 1)};
    job_ = run_job({});
  }

  void run_night(const DrawRows& draw_rows) {
    const Matrix points = draw_rows(rows_.weights.size() / kWindowDayCount, 100 + ++day_);
    for (std::size_t row = 0; row < points.get_row_count(); ++row)
      std::ranges::copy(points.get_row(row), rows_.points.get_row(row * kWindowDayCount + get_newest_day()).begin());
    job_ = run_job({.centers = job_.clusters.centers});
  }

  [[nodiscard]] TestRefinement run_job(const InitialCenters& initial) const {
    return run_test_job(rows_, 600 * options_.k, options_, initial);
  }

  [[nodiscard]] std::size_t get_newest_day() const { return day_ % kWindowDayCount; }

  static DrawRows draw_from(const TestPopulation& population) {
    return [=](std::size_t row_count, std::uint64_t seed) { return population.draw_rows(row_count, seed).points; };
  }

  SolverOptions options_;
  WeightedPoints rows_;
  TestRefinement job_;
  std::size_t day_ = 0;
  DrawRows draw_embeddings_ = draw_from({80, 96, 0.33, 1, 0.4, 1});
};

TEST_F(WarmChainTest, NightsWithoutDriftSolveFromScratchAndKeepTheWarmCenters) {
  run_first_night(40, draw_embeddings_);

  for (std::size_t night = 1; night <= kWindowDayCount; ++night) {
    run_night(draw_embeddings_);

    EXPECT_TRUE(job_.statistics.is_cold_solved()) << "night=" << night;
    EXPECT_TRUE(job_.statistics.is_warm_start_kept()) << "night=" << night;
    EXPECT_LE(job_.link_bytes, bound_comparison_bytes(40, 96));
  }
}

// No search on the coreset's rows finds these topics.
TEST_F(WarmChainTest, WeakTopicsAreFoundAsTheyFillTheWindow) {
  run_first_night(kTopicCount, draw_from({kTopicCount, kDimension, 0, 0, 0, 1}));
  const DrawRows draw_topics = draw_from({kTopicCount, kDimension, 0.045, 0, 0, 2});

  for (std::size_t night = 1; night <= kWindowDayCount; ++night) run_night(draw_topics);

  const Matrix fresh = draw_topics(50'000, 3);
  EXPECT_LE(compute_unweighted_cost(fresh, job_.clusters.centers),
            1.01 * compute_unweighted_cost(fresh, run_job({}).clusters.centers));
}

// The second field and the noise that it replaces have the same mean and covariance.
TEST_F(WarmChainTest, FieldThatReplacesNoiseIsFound) {
  constexpr std::size_t kValueCount = 16;
  const auto draw_fields = [](bool is_noise) {
    return [=](std::size_t row_count, std::uint64_t seed) {
      Matrix points(row_count, kValueCount + kValueCount / 2, 0);
      for (std::size_t index = 0; index < row_count; ++index) {
        RandomStream random{seed, index};
        const std::span<float> row = points.get_row(index);
        const std::span<float> second_field = row.subspan(kValueCount);
        for (float& value : second_field) value = static_cast<float>(random.draw_normal()) * (is_noise ? 1 : 0);
        if (!is_noise) second_field[random.draw_index(second_field.size())] = random.draw_index(2) == 0 ? 1 : -1;
        const float scale = 1.15F / std::sqrt(compute_squared_norm(second_field));
        for (float& value : second_field) value *= scale;
        row[random.draw_index(kValueCount)] = 1 + 1e-3F * static_cast<float>(random.draw_normal());
      }
      return points;
    };
  };
  run_first_night(kValueCount, draw_fields(true));

  for (std::size_t night = 1; night <= kWindowDayCount; ++night) run_night(draw_fields(false));

  const Matrix fresh = draw_fields(false)(50'000, 3);
  EXPECT_LE(compute_unweighted_cost(fresh, job_.clusters.centers),
            1.01 * compute_unweighted_cost(fresh, run_job({}).clusters.centers));
}

// Two separated Gaussians in two dimensions, of which the first has `first_share` of the rows.
WeightedPoints draw_two_groups(std::size_t row_count, double first_share, std::uint64_t seed) {
  WeightedPoints rows{Matrix(row_count, 2), std::vector<double>(row_count, 1)};
  for (std::size_t index = 0; index < row_count; ++index) {
    RandomStream random{seed, index};
    const std::span<float> row = rows.points.get_row(index);
    for (float& value : row) value = static_cast<float>(random.draw_normal());
    row[0] += random.draw_uniform() < first_share ? 6 : -6;
  }
  return rows;
}

constexpr std::size_t kTwoGroupsK = 200;

// Returns a job with `seed` on new rows with `first_share`. If `is_warm`, it starts from a job on equal shares.
TestRefinement run_two_groups_job(double first_share, std::uint64_t seed, bool is_warm) {
  const auto run_job = [&](double share, std::uint64_t row_seed, const InitialCenters& initial) {
    return run_test_job(draw_two_groups(1400 * kTwoGroupsK, share, row_seed), 600 * kTwoGroupsK,
                        {.k = kTwoGroupsK, .seed = seed}, initial);
  };
  return run_job(first_share, seed + 1,
                 {.centers = is_warm ? run_job(0.5, seed, {}).clusters.centers : Float64Matrix()});
}

TEST(CenterChoiceTest, ColdSolutionWinsInFewDimensionsOnlyIfGroupSharesChange) {
  for (const double first_share : {0.5, 0.38}) {
    const TestRefinement job = run_two_groups_job(first_share, /*seed=*/10, /*is_warm=*/true);

    EXPECT_EQ(job.statistics.is_warm_start_kept(), first_share == 0.5) << "first_share=" << first_share;
    EXPECT_LE(job.link_bytes, bound_comparison_bytes(kTwoGroupsK, 2));
  }
}

TEST(CenterChoiceTest, WarmJobMatchesAColdJobInFewDimensionsIfValidationRowsUnderstateTheGain) {
  const Matrix fresh = draw_two_groups(400'000, 0.38, 99).points;
  const auto compute_cost = [&](bool is_warm) {
    return compute_unweighted_cost(fresh, run_two_groups_job(0.38, /*seed=*/11, is_warm).clusters.centers);
  };

  EXPECT_LE(compute_cost(true) / compute_cost(false), 1.01);
}

// Expected to fail: the comparison still errs by about 0.3%, and takes a cold solution that is no better. See journal
// 2421.
TEST(CenterChoiceTest, WarmJobKeepsItsCentersInFewDimensionsIfTheSampleOverstatesTheGain) {
  const TestRefinement job = run_two_groups_job(0.5, /*seed=*/14, /*is_warm=*/true);

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(job.statistics.is_warm_start_kept()), "is_warm_start_kept");
}

}  // namespace
}  // namespace coreset
