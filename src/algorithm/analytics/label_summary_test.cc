#include "algorithm/analytics/label_summary.h"

#include <gmock/gmock.h>

#include <array>

namespace coreset {
namespace {

TEST(LabelSummaryTest, TooManyKindsOfMovesKeepTheLargestAndExactTotals) {
  constexpr std::int32_t kCenterCount = 100;
  MoveCounter counter(kCenterCount);
  for (std::int32_t pair = 0; pair < kCenterCount * kCenterCount; ++pair) {
    counter.add_rows(std::array{pair / kCenterCount}, std::array{pair % kCenterCount});
  }
  counter.add_rows(std::array{99, -1}, std::array{98, -1});
  proto::LabelSummary part;
  part.mutable_cluster_sizes()->resize(kCenterCount, 0);
  *part.mutable_moves() = counter.get_moves();

  const proto::SegmentMoves moves = merge_label_summaries(std::array{part, part}).moves();
  EXPECT_TRUE(moves.is_truncated());
  EXPECT_EQ(moves.row_counts_size(), get_max_move_count(kCenterCount));
  EXPECT_EQ(std::tuple(moves.from_labels(0), moves.to_labels(0), moves.row_counts(0)), std::tuple(99U, 98U, 4UL));
  EXPECT_EQ(moves.previous_sizes(99), 202);
  EXPECT_THAT(moves.unmoved_counts(), testing::Each(2));
}

}  // namespace
}  // namespace coreset
