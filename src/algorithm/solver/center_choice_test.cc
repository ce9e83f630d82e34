#include "algorithm/solver/center_choice.h"

#include <gtest/gtest.h>

#include "algorithm/solver/refinement_messages.h"
#include "algorithm/solver/test_job.h"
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

}  // namespace
}  // namespace coreset
