#include "storage/partitions/source_identity.h"

#include <gtest/gtest.h>

namespace coreset {
namespace {

// A site with 100 rows of the date 20300131, as stored before manifest format 5.
class SourceIdentityTest : public testing::Test {
 protected:
  SourceIdentityTest() {
    proto::PartitionEntry& entry = *manifest_.add_partitions();
    entry.set_name("day");
    entry.set_digest("rows");
    entry.set_total_weight(100);
    proto::StoredRounding& rounding = *entry.mutable_layout()->add_column_rounding();
    rounding.set_error_sum(-100);
    rounding.set_squared_error_sum(100);
    proto::Partition& partition = *catalog_.add_current();
    partition.set_name("day");
    partition.set_digest("rows");
  }

  [[nodiscard]] std::string compute_date_digest(double date) const {
    proto::PartitionEntry staged;
    staged.set_name("day");
    staged.set_digest("rows");
    *staged.mutable_range_errors() = compute_range_errors({.minimums = {date}, .maximums = {date}});
    assign_partition_digest(manifest_, catalog_, "", staged);
    return staged.digest();
  }

  proto::Manifest manifest_;
  proto::SiteRetention catalog_;
};

TEST_F(SourceIdentityTest, ErrorSumsIdentifyTheConstantOfAnUpgradedPartition) {
  EXPECT_EQ(compute_date_digest(20300131), "rows");
  EXPECT_NE(compute_date_digest(20300132), "rows");
}

TEST_F(SourceIdentityTest, CollectedUpgradedPartitionMatchesNoNewDateAfterACollision) {
  const std::string digest = compute_date_digest(20300132);
  *catalog_.add_superseded() = catalog_.current(0);
  catalog_.mutable_current(0)->set_digest(digest);
  *catalog_.mutable_current(0)->mutable_range_errors() =
      compute_range_errors({.minimums = {20300132}, .maximums = {20300132}});
  discard_layout(*manifest_.mutable_partitions(0));
  EXPECT_EQ(compute_date_digest(20300132), digest);
  EXPECT_NE(compute_date_digest(20300133), digest);
  EXPECT_NE(compute_date_digest(20300133), "rows");
}

}  // namespace
}  // namespace coreset
