#include "algorithm/solver/row_relabeling.h"

#include <gmock/gmock.h>

#include <array>

namespace coreset {
namespace {

template <std::size_t Size>
MatrixView view_column(const std::array<float, Size>& values) {
  return {values.data(), Size, 1};
}

TEST(RowRelabelerTest, RowsOfUnchangedCentersAreComparedOnlyWithTheChangedOnes) {
  const std::array earlier{0.F, 10.F, 20.F, 30.F};
  const std::array centers{30.F, 0.F, 10.F, 3.F};
  const RowRelabeler relabeler(view_column(centers), list_center_checksums(view_column(earlier)));
  // The last row's earlier label is wrong, which only a full search would find.
  const std::array rows{1.F, 2.F, 21.F, 9.F, 29.F};
  const std::array<std::uint32_t, 5> earlier_labels{0, 0, 2, kNoCenter, 1};

  const Assignment assignment = relabeler.label_rows(view_column(rows), earlier_labels, std::vector<std::uint32_t>(5));

  EXPECT_THAT(assignment.labels, testing::ElementsAre(1, 3, 0, 2, 2));
  EXPECT_THAT(assignment.costs, testing::ElementsAre(1, 1, 81, 1, 361));
}

TEST(RowRelabelerTest, RowIsComparedOnlyWithItsCandidatesUnlessTheNearestHasMovedFar) {
  const std::array centers{0.F, 10.F, 20.F, 30.F};
  std::vector<RowCandidates> candidates(2);
  for (RowCandidates& list : candidates) list.fill(kNoCenter);
  candidates[0][0] = candidates[1][1] = 0;
  candidates[0][1] = candidates[1][0] = 1;

  const Assignment assignment =
      RowRelabeler(view_column(centers), {})
          .label_rows(view_column(std::array{19.F, 19.F}), candidates, std::array{0.1, 50.0, 0.0, 0.0});

  EXPECT_THAT(assignment.labels, testing::ElementsAre(1, 2));
  EXPECT_THAT(assignment.costs, testing::ElementsAre(81, 1));
}

}  // namespace
}  // namespace coreset
