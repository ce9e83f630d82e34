#include "algorithm/budget/budget.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace coreset {
namespace {

constexpr JobShape kFullShape{
    .row_count = 30'000'000'000, .dimension = 256, .k = 5000, .site_count = 800, .region_count = 4};

TEST(BudgetTest, FullShapeStaysUnderPublishedCaps) {
  JobShape shape = kFullShape;
  EXPECT_LE(compute_byte_budget(shape).cross_region, 900'000'000);
  EXPECT_LE(compute_byte_budget(shape).total, 5'000'000'000);
  shape.epsilon = 0.1;
  EXPECT_LE(compute_byte_budget(shape).cross_region, 450'000'000);
  EXPECT_LE(compute_byte_budget(shape).total, 3'500'000'000);
}

TEST(BudgetTest, DoesNotDependOnRowCount) {
  JobShape shape = kFullShape;
  shape.row_count = 5000;
  EXPECT_EQ(compute_byte_budget(shape).total, compute_byte_budget(kFullShape).total);
}

TEST(BudgetTest, BytesPerAdditionalSiteGrowWithDimensionOnlyByColumnMoments) {
  const auto get_site_bytes = [](std::uint32_t dimension) {
    JobShape shape = kFullShape;
    shape.dimension = dimension;
    shape.site_count = 100'000;
    const std::uint64_t smaller = compute_byte_budget(shape).total;
    shape.site_count += 1000;
    return static_cast<double>(compute_byte_budget(shape).total - smaller) / 1000;
  };
  EXPECT_LE(get_site_bytes(4096) - get_site_bytes(32), 129 * (4096 - 32));
}

TEST(BudgetTest, EstimateCountsFloat32RowsWhenReservoirIsSentExactly) {
  const JobShape shape{.row_count = 160'000, .dimension = 1024, .k = 20'000, .site_count = 100, .region_count = 4};
  const std::uint64_t remote_size_bytes = shape.row_count * shape.dimension * sizeof(float) * 3 / 4;
  EXPECT_GE(3 * estimate_region(shape, 0.25).relay_link_bytes, remote_size_bytes);
  EXPECT_LE(3 * estimate_region(shape, 0.25).relay_link_bytes,
            remote_size_bytes * 5 / 4 + 3 * 3 * shape.k * shape.dimension);
}

TEST(BudgetTest, MediumJobIsNotEstimatedAboveLargeJob) {
  for (JobShape shape = kFullShape; shape.row_count > 0; shape.row_count /= 2)
    EXPECT_LE(3 * estimate_region(shape, 0.25).relay_link_bytes, 3 * estimate_region(kFullShape, 0.25).relay_link_bytes)
        << shape.row_count;
}

TEST(BudgetTest, RelayOfTheFullJobIsAdmittedWithOneGibibyte) {
  const std::uint64_t relay_bytes = estimate_memory(kFullShape, 0.25).relay_bytes;
  EXPECT_GE(relay_bytes, 550UL << 20);  // Measured in journal 1940.
  EXPECT_LE(relay_bytes, 1UL << 30);
}

TEST(BudgetTest, LargestOf24RelaysIsAdmittedWithTwoGibibytesAtLargeK) {
  const MemoryEstimate memory = estimate_memory({.row_count = 100'000'000, .dimension = 1024, .k = 16'384}, 0.265);
  EXPECT_LE(memory.relay_bytes - memory.movable_relay_bytes, 2UL << 30);
}

TEST(BudgetTest, CoordinatorOfLargeJobsIsAdmittedNearItsMeasuredMemory) {
  const auto estimate_mib = [](const JobShape& shape) {
    return estimate_memory(shape, 0.265).coordinator_bytes / 0x1p20;
  };
  JobShape shape{.row_count = 1'000'000'000, .dimension = 1024, .k = 16'384, .site_count = 240, .region_count = 24};
  // Measured in journal 1962.
  EXPECT_NEAR(estimate_mib(kFullShape) / 810, 1, 0.25);
  EXPECT_NEAR(estimate_mib(shape) / 4900, 1, 0.25);
  shape.k = 65'536;
  EXPECT_LE(estimate_mib(shape), 28 << 10);
}

TEST(BudgetTest, ParametersOutOfRangeAreRefused) {
  EXPECT_THROW(validate_parameters(0, 0.05), Error);
  EXPECT_THROW(validate_parameters(kMaxCenterCount + 1, 0.05), Error);
  EXPECT_THROW(validate_parameters(5, 0.001), Error);
  EXPECT_THROW(validate_parameters(5, std::numeric_limits<double>::quiet_NaN()), Error);
}

}  // namespace
}  // namespace coreset
