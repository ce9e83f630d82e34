#include "algorithm/coreset/tie_exposure.h"

#include <gtest/gtest.h>

#include "algorithm/plan/job_plan.h"

namespace coreset {
namespace {

// Returns the exposures of k cells of radius 1, whose anchors coincide in groups that are far from each other.
std::vector<double> estimate_group_exposures(std::size_t k, std::size_t group_size) {
  Matrix anchors(k, 2, 0);
  for (std::size_t anchor = 0; anchor < k; ++anchor) {
    const std::size_t group = anchor / group_size;
    anchors.get_row(anchor)[0] = 100 * static_cast<float>(group);
  }
  return estimate_tie_exposures(anchors, std::vector<double>(k, 1), k);
}

TEST(TieExposureTest, ExposureFollowsTheNumberOfNearbyAnchors) {
  for (const double exposure : estimate_group_exposures(256, 1)) EXPECT_NEAR(exposure, 1, 0.05);
  for (const double exposure : estimate_group_exposures(256, 16)) EXPECT_NEAR(exposure, 4, 0.05);
  for (const double exposure : estimate_group_exposures(256, 256)) EXPECT_NEAR(exposure, 8, 0.05);
}

TEST(TieExposureTest, SampleOfManyAnchorsGivesTheSameExposure) {
  for (const double exposure : estimate_group_exposures(4096, 256)) EXPECT_NEAR(exposure, 8, 0.1);
}

TEST(TieExposureTest, DensestTierKeepsTheWorstExposureWithinEpsilon) {
  for (const std::uint32_t dimension : {17, 33, 64, 256, 1024}) {
    for (const std::uint32_t k : {2, 100, 5000}) {
      for (const double epsilon : {0.01, 0.05, 0.5}) {
        const JobPlan plan(JobShape{.row_count = 1'000'000'000, .dimension = dimension, .k = k, .epsilon = epsilon});
        const double squared_error = compute_tie_exposure(k) * plan.tier_distortions[kDensestCellTier] / dimension;
        EXPECT_LT(squared_error, 0.75 * epsilon * epsilon) << dimension << " " << k << " " << epsilon;
        EXPECT_TRUE(std::ranges::is_sorted(plan.tier_distortions));
      }
    }
  }
}

}  // namespace
}  // namespace coreset
