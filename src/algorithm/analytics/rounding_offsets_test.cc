#include "algorithm/analytics/rounding_offsets.h"

#include <gtest/gtest.h>

#include <array>

namespace coreset {
namespace {

TEST(RoundingOffsetsTest, RebasesOnlyCentersWhoseOffsetsWereMeasured) {
  constexpr std::array kRowOffsets{3.7e10};
  Float64Matrix centers(1, 1);
  centers.get_row(0)[0] = 1.8e18;
  proto::RowTransform transform;
  rebase_centers(transform, centers, kRowOffsets);
  EXPECT_EQ(centers.get_row(0)[0], 1.8e18);

  transform.set_has_measured_offsets(true);
  rebase_centers(transform, centers, kRowOffsets);
  EXPECT_EQ(centers.get_row(0)[0], 1.8e18 - kRowOffsets[0]);
}

}  // namespace
}  // namespace coreset
