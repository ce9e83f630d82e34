#include "algorithm/coreset/part_batches.h"

#include <gmock/gmock.h>

namespace coreset {
namespace {

// One empty priority part and eight ordinary parts per slice.
std::vector<std::size_t> divide_slices(std::size_t slice_count, double part_row_count) {
  std::vector<ExpectedPart> parts;
  for (std::size_t index = 0; index <= 8; ++index)
    parts.insert(parts.end(), slice_count, {index, index > 0 ? part_row_count : 0});
  return divide_into_batches(JobPlan(JobShape{.dimension = 256, .k = 5000}), parts);
}

TEST(PartBatchesTest, ManySmallPartsShareOneRequest) { EXPECT_THAT(divide_slices(100, 3), testing::ElementsAre(900)); }

TEST(PartBatchesTest, OneNewSliceTakesFourRequests) {
  EXPECT_THAT(divide_slices(1, 2500), testing::ElementsAre(3, 2, 2, 2));
}

TEST(PartBatchesTest, RequestsOfAFirstNightStayNearTheRowLimit) {
  const std::vector<std::size_t> sizes = divide_slices(28, 2500);

  EXPECT_EQ(sizes.front(), 28 + 13);
  EXPECT_THAT(std::span(sizes).subspan(1), testing::Each(testing::Le(13)));
  EXPECT_LE(sizes.size(), 20);
}

}  // namespace
}  // namespace coreset
