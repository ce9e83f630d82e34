#include "algorithm/segments/segment_matching.h"

#include <gmock/gmock.h>

#include <numeric>

#include "algorithm/segments/labeling.h"
#include "base/matrix_operations.h"
#include "base/random.h"

namespace coreset {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Float64Matrix make_column(const std::vector<double>& values) {
  return Float64Matrix(Float64MatrixView{values.data(), values.size(), 1});
}

Float64Matrix draw_rows(RandomStream& random, std::size_t row_count) {
  Float64Matrix rows(row_count, 16);
  for (double& value : rows.get_mutable_view().get_values()) value = static_cast<float>(random.draw_normal());
  return rows;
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
  constexpr std::size_t kCenterCount = 2000;
  const WeightedPoints rows{convert_matrix<float>(draw_rows(random, 16 * kCenterCount).get_view()),
                            std::vector(16 * kCenterCount, 1.0)};
  SegmentMatching matching = match_segments({rows.points, rows.weights}, {draw_rows(random, kCenterCount - 100)},
                                            draw_rows(random, kCenterCount));
  std::vector<std::size_t> expected_indexes(kCenterCount);
  std::ranges::iota(expected_indexes, 0);
  std::ranges::sort(matching.order);
  EXPECT_EQ(matching.order, expected_indexes);
}

TEST(SegmentMatchingTest, PreviousLabelsOfPartlyUnchangedCentersAreThoseOfAFullSearch) {
  RandomStream random{0};
  const Matrix points = convert_matrix<float>(draw_rows(random, 5000).get_view());
  const Float64Matrix previous = draw_rows(random, 100);
  for (const std::size_t unchanged_count : {0, 1, 90, 100}) {
    Float64Matrix centers = draw_rows(random, 110);
    for (std::size_t id = 0; id < unchanged_count; ++id)
      std::ranges::copy(previous.get_row(id), centers.get_row(109 - id).begin());
    const ColumnFactors factors(points.get_dimension(), 1);
    EXPECT_EQ(find_previous_labels(points, find_labels(points, centers, factors), previous,
                                   find_equal_rows(centers, previous)),
              find_labels(points, previous, factors));
  }
}

}  // namespace
}  // namespace coreset
