#include "algorithm/coreset/row_relabeling.h"

#include <gmock/gmock.h>

#include <array>

namespace coreset {
namespace {

template <std::size_t Size>
MatrixView view_column(const std::array<float, Size>& values) {
  return {values.data(), Size, 1};
}

TEST(RowRelabelerTest, RowsOfUnchangedCentersAreComparedOnlyWithTheChangedOnes) {
  const RowRelabeler earlier(view_column(std::array{0.F, 10.F, 20.F, 30.F}), {});
  const std::array centers{30.F, 0.F, 10.F, 3.F};
  const RowRelabeler relabeler(view_column(centers), earlier.get_checksums());
  // The last row's earlier label is wrong, which only a full search would find.
  const std::array rows{1.F, 2.F, 21.F, 9.F, 29.F};
  const std::array<std::uint32_t, 5> earlier_labels{0, 0, 2, kNoCenter, 1};

  const Assignment assignment = relabeler.label_rows(view_column(rows), earlier_labels, std::vector<std::uint32_t>(5));

  EXPECT_THAT(assignment.labels, testing::ElementsAre(1, 3, 0, 2, 2));
  EXPECT_THAT(assignment.costs, testing::ElementsAre(1, 1, 81, 1, 361));
}

}  // namespace
}  // namespace coreset
