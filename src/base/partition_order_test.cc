#include "base/partition_order.h"

#include <gtest/gtest.h>

#include <string_view>
#include <vector>

namespace coreset {
namespace {

void expect_ascending(const std::vector<std::string_view>& names) {
  for (std::size_t left = 0; left < names.size(); ++left) {
    for (std::size_t right = 0; right < names.size(); ++right) {
      EXPECT_TRUE(compare_partition_values(names[left], names[right]) == (left <=> right))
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

TEST(PartitionOrderTest, EscapesCompareAsTheirCharacters) {
  EXPECT_TRUE(is_partition_in_range("2024-01-05 10%3A00%3A00", "2024-01-05 10:00:00", "2024-01-05 10:00:00"));
  expect_ascending({"a%", "a%2Fb", "a%3Ab", "a;b", "a%3Db"});
}

TEST(PartitionOrderTest, PaddingDoesNotChangeTheRangeButBreaksTies) {
  EXPECT_TRUE(is_partition_in_range("04", "4", "4.0"));
  EXPECT_TRUE(is_partition_before("04", "4"));
  EXPECT_FALSE(is_partition_before("4", "04"));
}

TEST(PartitionOrderTest, NullIsOnlyWithinOpenBoundsAndItsOwnName) {
  EXPECT_TRUE(is_partition_in_range(kNullPartitionName, "", ""));
  EXPECT_TRUE(is_partition_in_range(kNullPartitionName, "1", kNullPartitionName));
  EXPECT_FALSE(is_partition_in_range(kNullPartitionName, "2024-01-01", ""));
  EXPECT_FALSE(is_partition_in_range(kNullPartitionName, "", "z"));
}

}  // namespace
}  // namespace coreset
