#include "algorithm/sampling/plan_inheritance.h"

#include <gmock/gmock.h>

#include "algorithm/plan/stale_plan.h"
#include "algorithm/sampling/test_run.h"

namespace coreset::sampling_test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// The first night has all days but the last, and the second all but the first.
constexpr std::size_t kDayCount = 12;
constexpr std::size_t kDayRowCount = kRowCount / kDayCount;
constexpr std::size_t kFirstNewRow = kRowCount - kDayRowCount;

std::deque<MemorySegmentSource> make_window(const TestData& data, std::size_t night) {
  std::deque<MemorySegmentSource> sites;
  const std::size_t size = kDayRowCount / kSiteCount;
  for (std::size_t site = 0; site < kSiteCount; ++site) {
    sites.emplace_back(std::to_string(site));
    for (std::size_t day = night; day < night + kDayCount - 1; ++day) {
      const std::size_t first = day * kDayRowCount + site * size;
      sites.back().add_partition(fmt::format("{:02}", day), data.rows.get_view().slice_rows(first, size),
                                 std::span(data.weights).subspan(data.weights.empty() ? 0 : first));
    }
  }
  return sites;
}

TestRun run_night(const TestData& data, const TestRun* earlier = nullptr) {
  TestRun run(make_window(data, earlier != nullptr ? 1 : 0), data.parameters, data.projection_seed, earlier);
  if (earlier == nullptr) run.outcome.plan.set_centers_cost(run.estimate_cost(data.centers));
  return run;
}

TestRun expect_accurate_second_night(TestData& data) {
  const TestRun first = run_night(data);
  TestRun second = run_night(data, &first);
  data.weights.resize(kRowCount, 1);
  std::fill_n(data.weights.begin(), kDayRowCount, 0);
  expect_accurate_run(second, data);
  return second;
}

void expect_stale_plan(const TestData& data, const std::string& reason) {
  const TestRun first = run_night(data);
  EXPECT_THAT([&] { run_night(data, &first); }, ThrowsMessage<StalePlan>(HasSubstr(reason)));
}

TEST(PlanInheritanceTest, SecondNightReadsOnlyTheNewDayInOneRoundTrip) {
  TestData data;
  const std::uint64_t first_size_bytes = run_night(data).outcome.seeding.read_size_bytes();

  const TestRun run = expect_accurate_second_night(data);

  EXPECT_EQ(run.call_count, 1);
  EXPECT_LT(run.outcome.seeding.read_size_bytes(), 1.1 * first_size_bytes / (kDayCount - 1));
}

TEST(PlanInheritanceTest, SlicesAreTheSameWhenPlannedStoredOrFetchedAgain) {
  // One depth, several depths, and all rows.
  for (const float center_scale : {1.0F, 3.0F, 2000.0F}) {
    const TestData data(center_scale);
    const TestRun first = run_night(data);
    const TestRun cached = run_night(data, &first);
    auto& files = first.nodes->regions[0].cache.files;
    files.clear();
    first.nodes->regions[1].cache.files.begin()->second = std::make_shared<Buffer<char>>(100, 'x');

    const TestRun fetched = run_night(data, &first);

    for (std::size_t region = 0; region < first.reservoirs.size(); ++region) {
      const std::vector<std::uint64_t>& checksums = fetched.reservoirs[region].slice_checksums;
      EXPECT_EQ(checksums, cached.reservoirs[region].slice_checksums);
      EXPECT_EQ(checksums.front(), first.reservoirs[region].slice_checksums[1]);
    }
    EXPECT_EQ(fetched.outcome.cell_factors.SerializeAsString(), cached.outcome.cell_factors.SerializeAsString());
  }
}

TEST(PlanInheritanceTest, WeightedRowsAndUnitRowsKeepThePlan) {
  TestData weighted;
  for (std::size_t row = 0; row < kRowCount; ++row) weighted.weights.push_back(std::exp(weighted.random.draw_normal()));
  expect_accurate_second_night(weighted);

  TestData unit;
  unit.parameters.set_is_cosine(true);
  unit.parameters.set_should_skip_zero_vectors(true);
  for (std::size_t row = kFirstNewRow; row < kRowCount; row += 5) std::ranges::fill(unit.rows.get_row(row), 0);
  EXPECT_EQ(expect_accurate_second_night(unit).outcome.row_count, kFirstNewRow - kDayRowCount / 5);
}

TEST(PlanInheritanceTest, StrayRowsThatArriveBesideTightClustersAreSampled) {
  TestData data(2000);
  for (std::size_t row = kFirstNewRow; row < kRowCount; row += kDayRowCount / 7) data.add_noise(row, 400);
  expect_accurate_second_night(data);
}

TEST(PlanInheritanceTest, OutliersThatArriveInTheNullSpaceOfTheKnownProjectionAreSampled) {
  TestData data;
  data.projection_seed = 1;
  for (std::size_t axis = 0; axis < 5; ++axis) move_in_null_space(data, kFirstNewRow + axis * 20'003, axis, 1e4, 1);
  expect_accurate_second_night(data);
}

TEST(PlanInheritanceTest, PlanIsStaleOnceTheDayThatHidTightClustersHasLeft) {
  TestData data(2000);
  for (std::size_t row = 0; row < kDayRowCount; ++row) data.add_noise(row, 4000);
  const TestRun first = run_night(data);
  ASSERT_LT(first.outcome.seeding.index_row_count(), kFirstNewRow / 2);
  const TestRun second = run_night(data, &first);
  const proto::ReservoirPlan& plan = first.outcome.plan;

  EXPECT_NO_THROW(check_final_centers(plan, 0.6 * plan.centers_cost(), /*estimated_error=*/0));
  EXPECT_THAT([&] { check_final_centers(plan, second.estimate_cost(data.centers), /*estimated_error=*/0); },
              ThrowsMessage<StalePlan>(HasSubstr("times the cost")));
}

// A quarter of the first day is a tight group, which has `offset` in the first column. The new day has one such row.
TestData make_shrinking_group(float offset) {
  TestData data;
  for (std::size_t row = 0; row <= kDayRowCount / 4; ++row) {
    const std::span<float> values = data.rows.get_row(row < kDayRowCount / 4 ? row : kFirstNewRow);
    for (float& value : values) value *= 0.01F;
    values[0] += offset;
  }
  return data;
}

TEST(PlanInheritanceTest, GroupThatShrinksToOneRowMakesThePlanStaleOnlyIfItIsDistant) {
  expect_stale_plan(make_shrinking_group(10'000), "has shrunk");

  TestData data = make_shrinking_group(15);
  expect_accurate_second_night(data);
}

TEST(PlanInheritanceTest, NewClusterWithoutSeedsStopsTheCollection) {
  TestData data(2000);
  for (std::size_t row = kFirstNewRow; row < kRowCount; ++row) data.rows.get_row(row)[0] += 1000;
  expect_stale_plan(data, "has outgrown the plan");
}

TEST(PlanInheritanceTest, DistantNewRowsMakeThePlanStaleBeforeTheyAreRead) {
  TestData data;
  for (std::size_t row = kFirstNewRow; row < kRowCount; ++row) data.rows.get_row(row)[0] += 1000;
  expect_stale_plan(data, "the index sample would have");
}

}  // namespace
}  // namespace coreset::sampling_test
