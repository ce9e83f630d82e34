#include "algorithm/analytics/center_matching.h"

#include <gmock/gmock.h>

#include <numeric>

namespace coreset {
namespace {

using testing::ElementsAre;

Float64Matrix make_column(const std::vector<double>& values) {
  return Float64Matrix(Float64MatrixView{values.data(), values.size(), 1});
}

TEST(CenterMatchingTest, MutuallyNearestCentersKeepTheirIdsAtAnyScale) {
  for (const float scale : {1.0F, 1e-35F, 1e35F}) {
    const CenterMatching matching = match_centers(make_column({0, 10 * scale, 20 * scale}),
                                                  make_column({21 * scale, 90 * scale, 60 * scale, scale}));
    EXPECT_THAT(matching.order, ElementsAre(3, 2, 0, 1));
    EXPECT_THAT(matching.relocated_ids, ElementsAre(1));
  }
}

TEST(CenterMatchingTest, CentersThatRoundToOneFloat32ValueKeepTheirIds) {
  constexpr double kTime = 1.7e9;  // A multiple of the float32 spacing of 128.
  const CenterMatching matching =
      match_centers(make_column({kTime - 50, kTime, kTime + 50}), make_column({kTime + 45, kTime - 45, kTime + 5}));
  EXPECT_THAT(matching.order, ElementsAre(1, 2, 0));
  EXPECT_THAT(matching.relocated_ids, ElementsAre());
}

TEST(CenterMatchingTest, OrderIsPermutationWhenEachRoundPairsOneCenter) {
  std::vector<double> previous(100);
  std::vector<double> centers(100);
  std::ranges::iota(previous, -1000);
  std::ranges::iota(centers, 1000);
  const CenterMatching matching = match_centers(make_column(previous), make_column(centers));
  std::vector<std::size_t> expected_indexes(100);
  std::ranges::iota(expected_indexes, 0);
  EXPECT_TRUE(std::ranges::is_permutation(matching.order, expected_indexes));
  EXPECT_TRUE(std::ranges::is_sorted(matching.order, std::greater()));  // The closest pair is matched first.
  EXPECT_EQ(matching.relocated_ids.size(), 99);
}

}  // namespace
}  // namespace coreset
