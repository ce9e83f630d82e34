#include "algorithm/segments/segment_matching.h"

#include <gmock/gmock.h>

#include <numeric>

#include "base/matrix_operations.h"
#include "base/random.h"

namespace coreset {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Float64Matrix make_column(const std::vector<double>& values) {
  return Float64Matrix(Float64MatrixView{values.data(), values.size(), 1});
}

SegmentMatching match_exact_fit(const std::vector<double>& previous, const std::vector<double>& values,
                                const std::vector<double>& weights) {
  const Float64Matrix centers = make_column(values);
  return match_segments({convert_matrix<float>(centers.get_view()), weights}, {make_column(previous)}, centers);
}

TEST(SegmentMatchingTest, HeavyNewSegmentTakesNoIdOfItsNeighborAtAnyScale) {
  for (const double scale : {1.0, 1e-35, 1e35}) {
    const SegmentMatching matching = match_exact_fit(
        {0, 10 * scale, 20 * scale}, {20.5 * scale, 90 * scale, 60 * scale, 0.5 * scale}, {100, 20, 150, 300});
    EXPECT_THAT(matching.order, ElementsAre(3, 1, 0, 2));
    EXPECT_THAT(matching.relocated_ids, ElementsAre(1));
    EXPECT_FALSE(matching.mismatch);
    EXPECT_EQ(matching.changed_row_share, 170.0 / 570);
  }
}

TEST(SegmentMatchingTest, UnchangedCenterWithoutSampledRowsKeepsItsId) {
  const SegmentMatching matching = match_segments({convert_matrix<float>(make_column({0}).get_view()), {1}},
                                                  {make_column({0, 10, 20})}, make_column({20, 0, 10}));
  EXPECT_THAT(matching.order, ElementsAre(1, 2, 0));
  EXPECT_THAT(matching.relocated_ids, IsEmpty());
}

TEST(SegmentMatchingTest, ShiftOfAllRowsListsEveryId) {
  const SegmentMatching matching = match_exact_fit({0, 10, 20}, {100, 110, 120}, {1, 1, 1});
  EXPECT_THAT(matching.relocated_ids, ElementsAre(0, 1, 2));
  EXPECT_TRUE(matching.mismatch);
  EXPECT_FALSE(matching.changed_row_share);
}

TEST(SegmentMatchingTest, UnrelatedCentersGetAPermutation) {
  RandomStream random{0};
  const auto draw_rows = [&](std::size_t row_count) {
    Float64Matrix rows(row_count, 16);
    for (double& value : rows.get_mutable_view().get_values()) value = static_cast<float>(random.draw_normal());
    return rows;
  };
  constexpr std::size_t kCenterCount = 2000;
  const WeightedPoints rows{convert_matrix<float>(draw_rows(16 * kCenterCount).get_view()),
                            std::vector(16 * kCenterCount, 1.0)};
  SegmentMatching matching = match_segments(rows, {draw_rows(kCenterCount - 100)}, draw_rows(kCenterCount));
  std::vector<std::size_t> expected_indexes(kCenterCount);
  std::ranges::iota(expected_indexes, 0);
  std::ranges::sort(matching.order);
  EXPECT_EQ(matching.order, expected_indexes);
}

}  // namespace
}  // namespace coreset
