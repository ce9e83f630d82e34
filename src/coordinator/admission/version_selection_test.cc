#include "coordinator/admission/version_selection.h"

#include <gmock/gmock.h>

#include <chrono>
#include <format>

#include "catalog/testing/test_requests.h"
#include "job_store/testing/error_matchers.h"

namespace coreset {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class VersionSelectionTest : public testing::Test {
 protected:
  // Adds to the site's partitions, if it exists. Each has one row. Only an import can give two sites the same file with
  // IDs.
  void add_site(const std::string& site, const std::vector<std::string>& names, bool has_ids = false) {
    proto::CatalogEntry entry;
    proto::SiteChange& change = *entry.add_site_changes();
    change.set_dataset("data");
    change.set_site(site);
    const SiteState* earlier = state.find_site("data", site);
    change.set_version(earlier == nullptr ? 1 : earlier->version + 1);
    change.mutable_holder()->set_name(site);
    *change.mutable_schema() = make_test_schema();
    for (const std::string& name : names) {
      proto::CatalogPartition& partition = *change.add_added_partitions() =
          make_test_partition(name, {"x"}, has_ids && name.starts_with('+'));
      partition.set_number(change.added_partitions_size() + (earlier == nullptr ? 0 : earlier->partitions.size()));
      partition.set_added_version(change.version());
      proto::ObjectBinding& binding = *change.add_objects();
      binding.set_object_id(partition.number());
      binding.set_partition_number(partition.number());
    }
    state.apply_entry(state.get_index() + 1, entry);
    if (earlier != nullptr) return;
    config.regions.resize(1);
    config.regions[0].sites.push_back({.name = site});
    specification.add_regions()->add_sites(site);
  }

  VersionSelection select_range(const std::string& first, const std::string& last) {
    specification.mutable_parameters()->set_first_partition(first);
    specification.mutable_parameters()->set_last_partition(last);
    return select_versions(config, state.get_dataset("data"), specification);
  }

  std::vector<std::string> list_late_reasons(const std::string& first, const std::string& last) {
    std::vector<std::string> reasons;
    for (const proto::BlockingNode& node : select_range(first, last).late_sites) {
      reasons.push_back(node.node() + " " + node.reason());
    }
    return reasons;
  }

  ClusterConfig config;
  CatalogState state;
  proto::JobSpecification specification;
};

TEST_F(VersionSelectionTest, FileWithIdsAtTwoUpgradedSitesIsRefusedIfSelected) {
  for (const char* site : {"a", "b"}) add_site(site, {"+1", "2"}, true);
  EXPECT_THAT([&] { return select_range("", ""); }, throws_error(ErrorCode::kInvalidArgument, "also at site=a"));
  EXPECT_EQ(select_range("2", "").versions.versions(1).row_count(), 1);
}

TEST_F(VersionSelectionTest, BoundsAndLateSitesCompareNamesByValue) {
  add_site("a", {"1", "10", "11", "2", "9", "__HIVE_DEFAULT_PARTITION__"});
  add_site("b", {"01", "02", "11"});
  EXPECT_EQ(select_range("2", "10").versions.versions(0).row_count(), 3);
  EXPECT_EQ(select_range("10", "").versions.versions(0).row_count(), 2);
  EXPECT_EQ(select_range("", "").versions.versions(0).row_count(), 6);
  EXPECT_THAT(list_late_reasons("1", "2"), IsEmpty());
  EXPECT_THAT(list_late_reasons("1", "11"), ElementsAre("b lacks partition=9 and 1 more"));
}

// 2030-01-07 is a Monday.
std::vector<std::string> list_days(const std::vector<int>& days, std::string_view format = "{:%F}") {
  std::vector<std::string> names;
  for (const int day : days) {
    const auto date = std::chrono::sys_days(std::chrono::year(2030) / 1 / 1) + std::chrono::days(day - 1);
    names.push_back(std::vformat(format, std::make_format_args(date)));
  }
  return names;
}

struct GapCase {
  std::vector<std::string> names;
  // Empty if the job need not wait.
  std::string expected_name;
};

class GapTest : public VersionSelectionTest, public testing::WithParamInterface<GapCase> {};

TEST_P(GapTest, JobWithBoundsWaitsOnlyForASkippedStep) {
  const auto& [names, expected_name] = GetParam();
  add_site("a", names);
  EXPECT_THAT(list_late_reasons("", ""), IsEmpty());
  if (expected_name.empty()) {
    EXPECT_THAT(list_late_reasons(names.front(), names.back()), IsEmpty());
    return;
  }
  const auto has_reason = ElementsAre(testing::StartsWith("a lacks partition=" + expected_name + ", which no site"));
  EXPECT_THAT(list_late_reasons(names.front(), names.back()), has_reason);
  EXPECT_THAT(list_late_reasons(expected_name, ""), has_reason);
  EXPECT_THAT(list_late_reasons("", names.back()), has_reason);
  EXPECT_THAT(list_late_reasons(names.back(), ""), IsEmpty());
  specification.mutable_parameters()->set_allow_empty_sites(true);
  EXPECT_THAT(list_late_reasons(names.front(), names.back()), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(
    Names, GapTest,
    testing::Values(
        GapCase{list_days({1, 3}), "2030-01-02"}, GapCase{list_days({0, 2, 3}, "d{:%Y%m%d}"), "d20300101"},
        GapCase{list_days({30, 31, 36}, "{:%F}T02"), "2030-02-01T02"}, GapCase{list_days({3, 4, 5, 7}), "2030-01-06"},
        GapCase{list_days({3, 4, 7, 8, 9, 11, 14}), "2030-01-10"}, GapCase{list_days({7, 14, 28}), "2030-01-21"},
        GapCase{{"day8", "day9", "day11"}, "day10"}, GapCase{{"2030-01", "2030-02", "2030-04"}, "2030-03"},
        // The end of a year, and days after a longer history of months.
        GapCase{{"2029-10", "2029-11", "2030-01"}, "2029-12"}, GapCase{{"2029-12", "2030-02", "2030-03"}, "2030-01"},
        GapCase{{"2029-W51", "2029-W52", "2030-W02"}, "2030-W01"}, GapCase{{"2029Q2", "2029Q3", "2030Q1"}, "2029Q4"},
        GapCase{
            list_days({-364, -333, -305, -274, -244, -213, -183, -152, -121, -91, -60, -30, 1, 2, 3, 4, 5, 6, 8, 9}),
            "2030-01-07"},
        GapCase{{"2026-W52", "2026-W53", "2027-W01"}}, GapCase{{"2029-07", "2029-10", "2030-01"}},
        GapCase{{"2029-51", "2029-52", "2030-01", "2030-02"}}, GapCase{{"2029-run1", "2029-run2", "2030-run1"}},
        // After a history of longer steps.
        GapCase{{"2027-12", "2028-12", "2029-12", "2030-01", "2030-02", "2030-04"}, "2030-03"},
        // Weekends, closed Sundays, three days a week, weeks, months and irregular days.
        GapCase{list_days({3, 4, 7, 8})}, GapCase{list_days({4, 5, 7, 8, 9, 10, 11, 12, 14})},
        GapCase{list_days({7, 9, 11, 14, 16, 18, 21})}, GapCase{list_days({7, 14})}, GapCase{list_days({7, 14, 21})},
        GapCase{list_days({1, 32, 60, 91})}, GapCase{list_days({2, 7, 19, 22})},
        GapCase{{"2029-W52", "2030-W01", "2030-W02"}}, GapCase{{"10", "20", "30"}}, GapCase{{"0.25", "0.5", "0.75"}},
        GapCase{{"291230", "291231", "300101"}}));

TEST_F(VersionSelectionTest, JobWithoutBoundsWaitsForADayOfOneSiteButNotForItsOwnNames) {
  for (const char* site : {"a", "b", "c"}) add_site(site, {"2030-01-02", "2030-01-03", "batch1"});
  add_site("a", {"history", "batch2", "export-2030-01-02"});
  EXPECT_THAT(list_late_reasons("", ""), IsEmpty());
  for (const int day : {4, 1}) {
    add_site("a", list_days({day}));
    add_site("b", {});
    const std::string reason = fmt::format(" lacks partition=2030-01-0{}, which site=a has", day);
    EXPECT_THAT(list_late_reasons("", ""),
                ElementsAre(testing::StartsWith("b" + reason), testing::StartsWith("c" + reason)));
  }
}

TEST_F(VersionSelectionTest, JobWithoutBoundsDoesNotWaitForDaysBeforeMostSitesJoined) {
  add_site("a", list_days({1, 2}));
  for (const char* site : {"b", "c"}) add_site(site, list_days({2}));
  EXPECT_THAT(list_late_reasons("", ""), IsEmpty());
}

// A rule that compares each pair of these names takes hours.
TEST_F(VersionSelectionTest, SitesWithNamesOfTheirOwnAreLateOnlyWithinBounds) {
  constexpr int kSiteCount = 800;
  const std::vector days(std::from_range, std::views::iota(1, 29));
  for (int site = 0; site < kSiteCount; ++site) {
    // Two sites at a time have exported in the same second.
    add_site(std::to_string(site), list_days(days, fmt::format("{{:%F}}T02:{:02}:{:02}", site / 120, site / 2 % 60)));
  }
  EXPECT_THAT(list_late_reasons("", ""), IsEmpty());
  EXPECT_THAT(list_late_reasons("2030-01-01", ""), testing::SizeIs(kSiteCount));
}

}  // namespace
}  // namespace coreset
