#include "algorithm/sampling/row_streams.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <ranges>

namespace coreset {
namespace {

TEST(RowStreamsTest, SplitsOnlyALargeSiteAndOrdersRowsBySampleIndex) {
  std::vector<RowOrigin> origins{{0, 5}, {0, 2}, {0, 9}};
  for (std::uint32_t index = 1001; index > 0; --index) origins.push_back({2, index});
  const auto streams = plan_row_streams(origins, 4, [](std::size_t row) { return row != 2; });

  ASSERT_EQ(streams.size(), 9U);
  EXPECT_EQ(streams.back().site_index, 0U);
  EXPECT_THAT(streams.back().rows, testing::ElementsAre(1, 0));
  std::vector<std::uint32_t> rows;
  for (const RowStream& stream : std::span(streams).first(8)) {
    EXPECT_EQ(stream.site_index, 2U);
    rows.append_range(stream.rows);
  }
  EXPECT_EQ(rows, std::vector(std::from_range, std::views::iota(3U, 1004U) | std::views::reverse));
}

TEST(RowStreamsTest, SplitsASiteThatDominatesABatchIntoWholePages) {
  constexpr std::size_t kPageRowCount = 1025;
  std::vector<RowOrigin> origins;
  origins.reserve(65'000);
  for (std::uint32_t index = 0; index < 13'000; ++index) origins.push_back({0, index});
  for (std::uint32_t index = 0; index < 52'000; ++index) origins.push_back({1 + index % 200, index});

  std::vector<std::size_t> row_counts;
  for (const RowStream& stream : plan_row_streams(origins, kPageRowCount)) {
    if (stream.site_index == 0) row_counts.push_back(stream.rows.size());
  }

  EXPECT_THAT(row_counts, testing::ElementsAre(2050, 2050, 2050, 2050, 2050, 2050, 700));
}

}  // namespace
}  // namespace coreset
