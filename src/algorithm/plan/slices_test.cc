#include "algorithm/plan/slices.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>

namespace coreset {
namespace {

using testing::ElementsAre;

// Each site has a partition of 100 rows for each day, named by the day's number.
RegionPartitions make_region(const std::vector<std::string>& sites, std::uint32_t first_day, std::uint32_t day_count) {
  RegionPartitions region;
  for (const std::string& name : sites) {
    SitePartitions& site = region.sites.emplace_back(name);
    for (std::uint32_t day = first_day; day < first_day + day_count; ++day)
      site.partitions.push_back({std::to_string(day), "contents", day + 1, 100, 100});
    std::ranges::sort(site.partitions, {}, &PinnedPartition::name);
  }
  return region;
}

RegionSlices divide_region(const RegionPartitions& region, const RegionSlices* earlier = nullptr) {
  return divide_into_slices(
             {&region, 1},
             earlier != nullptr ? std::span(&earlier->stored, 1) : std::span<const proto::StoredRegionSlices>(),
             kMinSliceShare)
      .front();
}

template <typename T>
std::vector<T> list_values(const RegionSlices& slices, T SliceSummary::* member) {
  return {std::from_range, slices.summaries | std::views::transform(member)};
}

TEST(SlicesTest, SlidingWindowKeepsTheSlicesOfItsOlderDays) {
  const RegionSlices first = divide_region(make_region({"b", "a"}, 7, 4));
  const RegionPartitions region = make_region({"a", "b"}, 8, 4);

  const RegionSlices second = divide_region(region, &first);

  EXPECT_THAT(list_values(second, &SliceSummary::is_inherited), ElementsAre(true, true, true, false));
  EXPECT_THAT(list_values(second, &SliceSummary::age), ElementsAre(0.75, 0.5, 0.25, 0));
  EXPECT_EQ(compute_new_weight_share({&region, 1}, {&first.stored, 1}), 0.25);
  // "8" follows "10" and "11" in byte order.
  EXPECT_THAT(second.list.slices(0).sites(0).index_runs(), ElementsAre(3, 1));
  EXPECT_THAT(second.list.slices(0).sites(0).number_runs(), ElementsAre(9, 1));
  EXPECT_EQ(first.list.slices(0).sites(0).site_index(), 1);
}

TEST(SlicesTest, ReplacedPartitionBecomesTheNewestSliceAndChangesItsFormerOne) {
  RegionPartitions region = make_region({"a", "b"}, 1, 2);
  const RegionSlices first = divide_region(region);
  region.sites[0].partitions[0].digest = "other contents";

  const RegionSlices second = divide_region(region, &first);

  EXPECT_THAT(list_values(second, &SliceSummary::is_inherited), ElementsAre(false, true, false));
  EXPECT_THAT(list_values(second, &SliceSummary::weight), ElementsAre(100, 200, 100));
}

TEST(SlicesTest, SliceCountStaysBoundedAndFewSlicesChangeOverManyJobs) {
  RegionSlices slices = divide_region(make_region({"a"}, 0, 500));
  for (std::uint32_t day = 1; day <= 600; ++day) {
    slices = divide_region(make_region({"a"}, day, 500), &slices);
    ASSERT_LE(slices.summaries.size(), 129);
    ASSERT_LE(std::ranges::count(slices.summaries, false, &SliceSummary::is_inherited), 2);
  }
}

}  // namespace
}  // namespace coreset
