#include "base/partition_order.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <format>
#include <ranges>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace coreset {
namespace {

void expect_ascending(const std::vector<std::string_view>& names) {
  for (std::size_t left = 0; left < names.size(); ++left) {
    for (std::size_t right = 0; right < names.size(); ++right) {
      EXPECT_TRUE(compare_partition_values(names[left], names[right]) == (left <=> right))
          << names[left] << " and " << names[right];
      if (is_append_name(names[left]) || is_append_name(names[right]) || names[left] == kNullPartitionName ||
          names[right] == kNullPartitionName) {
        continue;
      }
      EXPECT_TRUE((make_partition_sort_key(names[left]) <=> make_partition_sort_key(names[right])) == (left <=> right))
          << names[left] << " and " << names[right];
    }
  }
}

TEST(PartitionOrderTest, NumbersCompareByValue) {
  expect_ascending({"-10", "-2", "-1.5", "0", "0.25", "0.5", "1", "2", "9", "10", "12", "1.0E10"});
  expect_ascending({"99999999999999999998", "99999999999999999999", "100000000000000000000", "100000000000000000001"});
}

TEST(PartitionOrderTest, DigitsWithinNamesCompareByValue) {
  expect_ascending({"+00000002", "2024", "2024-1-9", "2024-01-10", "2024-2-1", "2024-12-01", "2025", "nan", "week-9",
                    "week-10", "week-a", kNullPartitionName});
}

TEST(PartitionOrderTest, PointIsDecimalExceptInDatesAndVersions) {
  expect_ascending({"2029.12", "2030.1", "2030.02", "2030.02.01", "2030.9", "2030.10", "2030.12"});
  expect_ascending({"m=2030.9", "m=2030.10", "v1.9", "v1.10"});
  expect_ascending({"1.2.3", "1.2.10", "1.10.0"});
  expect_ascending({"T00", "T00.125", "T00.25", "T00.5", "T01", "T10.25", "T10.5"});
  expect_ascending({"1800000000.00000001", "1800000000.000000011", "1800000000.00000002"});
}

TEST(PartitionOrderTest, BoundMayBeAPrefixOfDatesAndVersions) {
  using Names = std::array<std::string_view, 3>;
  for (const auto [before, bound, after] :
       {Names{"20300131", "203002", "20300201"}, Names{"202912", "2030", "203001"},
        Names{"d2030013123", "d20300201", "d2030020100"}, Names{"2030.01.31", "2030.02", "2030.02.01"},
        Names{"30.01.31", "30.02", "30.02.01"}, Names{"1.1.5", "1.2", "1.10.0"}}) {
    EXPECT_FALSE(is_partition_in_range(before, bound, "")) << bound;
    EXPECT_TRUE(is_partition_in_range(after, bound, "")) << bound;
    EXPECT_NO_THROW(check_range_is_unambiguous(std::array{before, after}, bound, ""));
  }
}

TEST(PartitionOrderTest, RangeIsRefusedIfItDependsOnAReadingThatTheNamesContradict) {
  const std::vector<std::string_view> versions = {"r-1.2", "r-1.9", "r-1.10", "r-2.0"};
  EXPECT_THROW(check_range_is_unambiguous(versions, "r-1.9", ""), Error);
  EXPECT_NO_THROW(check_range_is_unambiguous(versions, "r-2.0", ""));
  const std::vector<std::string_view> integers = {"2031", "77000", "203001"};
  EXPECT_THROW(check_range_is_unambiguous(integers, "2031", ""), Error);
  EXPECT_NO_THROW(check_range_is_unambiguous(integers, "002031", ""));
  EXPECT_NO_THROW(check_range_is_unambiguous(std::vector<std::string_view>{"0.10", "0.25", "0.50"}, "0.5", ""));
  EXPECT_NO_THROW(check_range_is_unambiguous(std::vector<std::string_view>{"0.25", "0.5", "1.0"}, "0.5", ""));
}

struct BoundCase {
  std::vector<std::string_view> names;
  std::vector<std::string_view> accepted_bounds;
  std::vector<std::string_view> refused_bounds;
};

void expect_bounds(const std::vector<BoundCase>& cases, const std::string& cause) {
  for (const auto& [names, accepted_bounds, refused_bounds] : cases) {
    SCOPED_TRACE(names.front());
    for (const std::string_view bound : accepted_bounds) {
      EXPECT_NO_THROW(check_range_is_unambiguous(names, bound, "")) << bound;
      EXPECT_NO_THROW(check_range_is_unambiguous(names, "", bound)) << bound;
    }
    for (const std::string_view bound : refused_bounds) {
      EXPECT_THAT([&] { check_range_is_unambiguous(names, bound, ""); },
                  testing::ThrowsMessage<Error>(testing::HasSubstr(cause)))
          << bound;
    }
  }
}

TEST(PartitionOrderTest, RangeThatDiffersFromTheOrderOfTheNamesDatesIsRefused) {
  expect_bounds({{{"12-30-2029", "12-31-2029", "01-01-2030", "history"}, {"0"}, {"12-31-2029", "01-01-2030"}},
                 {{"30.12.2029", "31.12.2029", "01.01.2030"}, {}, {"31.12.2029", "02.01.2030"}},
                 {{"30.01.2030", "31.01.2030", "01.02.2030"}, {}, {"31.01.2030"}},
                 {{"30122029", "31122029", "01012030"}, {}, {"31122029"}},
                 {{"12302029", "12312029", "1012030"}, {}, {"12312029"}},
                 {{"12%2F31%2F2029", "1%2F1%2F2030"}, {}, {"12%2F31%2F2029"}},
                 {{"day_12-31-2029_23", "day_01-01-2030_00"}, {}, {"day_12-31-2029_23"}},
                 {{"12-30-2029", "12-31-2029"}, {"12-31-2029"}, {"01-01-2030"}},
                 {{"2030-Jan-30", "2030-Jan-31", "2030-Feb-01"}, {"2030"}, {"2030-Jan-31", "2030-Feb"}},
                 {{"31DEC2029", "01JAN2030"}, {}, {"31DEC2029"}},
                 {{"Q4-2029", "Q1-2030"}, {}, {"Q4-2029"}},
                 {{"112029", "122029", "012030"}, {}, {"122029"}},
                 {{"01-02-2030", "01-13-2030", "02-01-2030"}, {"01-02-2030", "02-01-2030", "02"}, {}},
                 {{"shard1-2030-01-04", "shard2-2029-01-04"}, {}, {"shard2-2029-01-04"}},
                 {{"eu-2030-01-31", "us-2030-01-01"}, {}, {"us-2030-01-01", "eu-2030-02"}},
                 {{"102030", "112029", "113000", "114000"}, {"112029"}, {}}},
                "do not sort by time");
  expect_bounds({{{"12-30-2029", "12-31-2029", "01-01-2030"}, {}, {"12-31", "12"}}}, "do not sort by time");
}

struct WindowCounts {
  int refused_count = 0;
  int misordered_count = 0;
};

enum class IngestOrder : std::uint8_t { kNightly, kOneCommand, kNewestFirst };

// Tries each name as the first bound of windows of days that cross the ends of months and of a year.
WindowCounts check_windows(std::string_view format, IngestOrder ingest_order) {
  using std::chrono::days;
  WindowCounts counts;
  for (const auto& [day_count, step] : {std::pair{2, 1}, {3, 1}, {28, 1}, {45, 1}, {9, 7}}) {
    for (int start = 0; start < 100; start += day_count > 3 ? 11 : 1) {
      std::vector<std::string> texts;
      for (int index = 0; index < day_count; ++index) {
        const std::chrono::sys_seconds time =
            std::chrono::sys_days(std::chrono::year(2029) / 11 / 20) + days(start + index * step);
        texts.push_back(std::vformat(format, std::make_format_args(time)));
      }
      const std::vector<std::string_view> names(std::from_range, texts);
      const auto get_ingest_index = [&](std::string_view name) -> std::uint64_t {
        const auto index = std::ranges::find(names, name) - names.begin();
        return ingest_order == IngestOrder::kNightly      ? index
               : ingest_order == IngestOrder::kOneCommand ? 0
                                                          : day_count - index;
      };
      for (const auto& [bound_index, bound] : std::views::enumerate(names)) {
        try {
          check_range_is_unambiguous(names, bound, "", get_ingest_index);
        } catch (const Error&) {
          ++counts.refused_count;
          continue;
        }
        for (const auto& [index, name] : std::views::enumerate(names)) {
          if (is_partition_in_range(name, bound, "") != (index >= bound_index)) ++counts.misordered_count;
        }
      }
    }
  }
  return counts;
}

TEST(PartitionOrderTest, AcceptedBoundSelectsTheLaterDaysInEveryDateFormat) {
  for (const std::string_view format :
       {"{:%d-%m-%y}", "{:%m-%d-%y}", "{:%d.%m.%Y}", "{:%m-%d-%Y}", "{:%d%m%y}", "{:%m%d%y}", "{:%d%m%Y}", "{:%m%d%Y}",
        "{:%m%d%Y%H%M}", "{:%d%m%y_%H%M}", "{:%a-%d-%b-%Y}", "{:%a-%Y-%m-%d}", "{:%d%b%y}", "{:%b-%d}", "{:%Y-%b-%d}",
        "{:%j-%Y}", "{:%j-%y}", "eu1_{:%d-%m-%y}", "{:%H-%d-%m-%Y}"}) {
    for (const auto order : {IngestOrder::kNightly, IngestOrder::kOneCommand, IngestOrder::kNewestFirst}) {
      EXPECT_EQ(check_windows(format, order).misordered_count, 0)
          << format << " in ingest_order=" << static_cast<int>(order);
    }
  }
}

TEST(PartitionOrderTest, AcceptedBoundKeepsTheNewestNameWithoutAYear) {
  for (const std::vector<std::string_view>& names :
       {std::vector<std::string_view>{"51", "52", "1"}, {"12-30", "12-31", "01-01"}, {"3012", "3112", "0101"}}) {
    const auto get_ingest_index = [&](std::string_view name) { return std::ranges::find(names, name) - names.begin(); };
    EXPECT_THROW(check_range_is_unambiguous(names, names[1], "", get_ingest_index), Error) << names[1];
  }
}

TEST(PartitionOrderTest, BoundOnDaysWithoutAYearThatOneCommandAddedIsRefusedOnlyAcrossTheEndOfAYear) {
  for (const std::string_view format : {"{:%m-%d}", "{:%m%d}", "day_{:%m_%d}"}) {
    for (const int day_count : {2, 3, 45}) {
      for (int start = 0; start < 365; ++start) {
        std::vector<std::string> texts;
        for (int index = start; index < start + day_count; ++index) {
          const auto day = std::chrono::sys_days(std::chrono::year(2029) / 1 / 1) + std::chrono::days(index);
          texts.push_back(std::vformat(format, std::make_format_args(day)));
        }
        const std::vector<std::string_view> names(std::from_range, texts);
        const std::string_view bound = names[(day_count - 1) / 2];
        const auto check_bound = [&] { check_range_is_unambiguous(names, bound, "", [](auto) { return 1; }); };
        if (start + day_count <= 365) {
          EXPECT_NO_THROW(check_bound()) << bound;
        } else if (!is_partition_in_range(names.back(), bound, "")) {
          EXPECT_THROW(check_bound(), Error) << bound;
        }
      }
    }
  }
}

TEST(PartitionOrderTest, BackfillRefusesNoBoundOnCountersOrDatesThatStartWithAYear) {
  for (const std::vector<std::string_view>& names : {std::vector<std::string_view>{"6", "7", "5"},
                                                     {"2030-01-01", "2030-01-02", "2029-12-24"},
                                                     {"v2.0", "v2.1", "v1.9"}}) {
    const auto get_ingest_index = [&](std::string_view name) { return std::ranges::find(names, name) - names.begin(); };
    EXPECT_NO_THROW(check_range_is_unambiguous(names, names[0], names[1], get_ingest_index)) << names[0];
  }
}

TEST(PartitionOrderTest, LabelAfterAWholeDateAndStrayWordAboveTheBoundRefuseNoBound) {
  expect_bounds({{{"2030-01-07_eu_01", "2030-01-08_eu_01", "2030-01-08_us_01"}, {"2030-01-08_eu_01"}, {}},
                 {{"20300107_eu_01", "20300108_eu_01", "20300108_us_01"}, {"20300108_us_01"}, {}},
                 {{"2030-Okt-31", "2030-Dez-01"}, {}, {"2030-Okt-31"}},
                 {{"sales_2030-01-07", "sales_2030-01-08", "test"}, {"sales_2030-01-08"}, {"test"}},
                 {{"sales_2030-01-07", "sales_2030-01-08", "latest"}, {}, {"sales_2030-01-08"}}},
                "do not sort by time");
}

TEST(PartitionOrderTest, StrayWordHidesNoWrapAround) {
  const std::vector<std::string_view> names = {"51", "52", "1", "test"};
  const auto get_ingest_index = [&](std::string_view name) { return std::ranges::find(names, name) - names.begin(); };
  EXPECT_THROW(check_range_is_unambiguous(names, "52", "", get_ingest_index), Error);
}

TEST(PartitionOrderTest, BoundsWithOneLabelSelectOnlyItsDates) {
  for (const std::string_view other : {"eu2-2029-12-31", "us-2030-01-05"}) {
    const std::vector<std::string_view> names = {"eu1-2030-01-04", "eu1-2030-01-05", other};
    EXPECT_NO_THROW(check_range_is_unambiguous(names, names[0], names[1]));
    EXPECT_THROW(check_range_is_unambiguous(names, other, ""), Error);
  }
}

TEST(PartitionOrderTest, BoundIsAcceptedInEveryDateFormatThatSortsByTime) {
  for (const std::string_view format : {"{:%F}", "{:%Y%m%d}", "{:%FT%T}", "eu1_{:%F}", "{:%Y-%j}", "{:%y-%m-%d}",
                                        "{:%y%m%d}", "{:%y%m%d%H}", "{:%y%j}"}) {
    for (const auto order : {IngestOrder::kNightly, IngestOrder::kOneCommand}) {
      EXPECT_EQ(check_windows(format, order).refused_count, 0)
          << format << " in ingest_order=" << static_cast<int>(order);
    }
  }
}

TEST(PartitionOrderTest, StrayNameAdmitsNoBoundOfAnotherFormThanTheDates) {
  expect_bounds({{{"2030-01-03", "2030-01-04", "1"}, {"2030-01-04", "0"}, {"1893715200", "7"}}}, "has another form");
}

TEST(PartitionOrderTest, BoundOfAnotherFormThanTheNamesIsRefused) {
  expect_bounds(
      {{{"2030-01-03", "2030-01-04", "+2030-01-04+00000001", "2031-01-01", "+00000001", "history", kNullPartitionName},
        {"2030-01-04", "2030-1-4", "2030-02", "2030", "9999-12-31", "0", "2030-01-04z", "history", kNullPartitionName},
        {"20300104", "203001", "2030/01/04", "2030.01.04", "2030_01_04", "30-01-04", "04-01-2030", "1893715200", "7",
         "dt=2030-01-04", "2030-01-04T00:00:00", "2030-W02", "2030-Jan-04", "yesterday", " 2030-01-04"}},
       {{"20300103", "20300104"},
        {"20300201", "203002", "2031", "99999999"},
        {"2030-01-04", "300104", "2030010400", "1893715200"}},
       {{"2030-01-04 10%3A00%3A00"}, {"2030-01-04 11:00:00", "2030-01-05"}, {"2030-01-04T11:00:00"}},
       {{"1", "9", "10"}, {"-2", "0.5", "007", "2000", "1e3"}, {"20300104", "2030-01-04", "day3"}},
       {{"1998", "1999", "2000"}, {"500", "10000"}, {"1999-06-01"}},
       {{"week-9", "week-10"}, {"week-100", "week"}, {"week9", "day-9", "9"}},
       {{"east-1", "west-1"}, {"m", "north-2"}, {"1", "north_2"}},
       {{"v1.9", "v1.10"}, {"v2", "v1.11"}, {"1.10"}},
       {{"alpha", "beta"}, {"b", "2030-01-04"}, {}}},
      "has another form than the partitions' names");
}

TEST(PartitionOrderTest, RangeIsRefusedIfADateOfAnotherFormFallsOnTheWrongSide) {
  expect_bounds({{{"2030-01-30", "2030-01-31", "20300201"}, {"20300201", "2030-01-31"}, {"20300131", "2030-02-02"}}},
                "its date has another form");
}

TEST(PartitionOrderTest, RangeIsRefusedIfFractionalYearsWouldChangeIt) {
  expect_bounds({{{"2030.25", "2030.5", "2031.0"}, {"2031.0"}, {"2030.5", "2030.25"}},
                 {{"2030.2", "2030.9", "2030.12"}, {"2030.9"}, {}},
                 {{"2030.9", "2030.10", "2030.25"}, {"2030.9"}, {}},
                 {{"2030.05", "2030.25"}, {"2030.09"}, {}}},
                "could be fractions");
}

TEST(PartitionOrderTest, RangeIsRefusedIfHexadecimalNumbersWouldChangeIt) {
  expect_bounds({{{"09", "0a", "10", "1f", "a0"}, {"a0", "b"}, {"0a", "10"}},
                 {{"shard-9", "shard-a", "shard-10"}, {"shard-9"}, {"shard-a"}},
                 {{"a9", "a10", "b1"}, {"a10", "b1"}, {}},
                 {{"d9", "d10"}, {"d10"}, {}}},
                "hexadecimal");
}

TEST(PartitionOrderTest, EscapesCompareAsTheirCharacters) {
  EXPECT_TRUE(is_partition_in_range("2024-01-05 10%3A00%3A00", "2024-01-05 10:00:00", "2024-01-05 10:00:00"));
  expect_ascending({"a%", "a%2Fb", "a%3Ab", "a;b", "a%3Db"});
}

TEST(PartitionOrderTest, PaddingDoesNotChangeTheRangeButBreaksTies) {
  EXPECT_TRUE(is_partition_in_range("04", "4", "4.0"));
  EXPECT_TRUE(is_partition_before("04", "4"));
  EXPECT_FALSE(is_partition_before("4", "04"));
  EXPECT_EQ(make_partition_sort_key("04"), make_partition_sort_key("4.0"));
}

TEST(PartitionOrderTest, NullIsOnlyWithinOpenBoundsAndItsOwnName) {
  EXPECT_TRUE(is_partition_in_range(kNullPartitionName, "", ""));
  EXPECT_TRUE(is_partition_in_range(kNullPartitionName, "1", kNullPartitionName));
  EXPECT_FALSE(is_partition_in_range(kNullPartitionName, "2024-01-01", ""));
  EXPECT_FALSE(is_partition_in_range(kNullPartitionName, "", "z"));
}

}  // namespace
}  // namespace coreset
