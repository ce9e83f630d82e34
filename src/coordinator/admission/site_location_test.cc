#include "coordinator/admission/site_location.h"

#include <gtest/gtest.h>

namespace coreset {
namespace {

// Site "z" has no node, and two partitions. Its holder "a" has moved from the region of "b" to another.
class SiteLocationTest : public testing::Test {
 protected:
  SiteLocationTest() {
    config_.regions = {{.name = "first", .sites = {{.name = "b"}}}, {.name = "second", .sites = {{.name = "a"}}}};
    proto::SiteChange& change = add_change("a");
    change.set_version(1);
    for (const PartitionNumber number : {1, 2}) {
      proto::CatalogPartition& partition = *change.add_added_partitions();
      partition.set_number(number);
      partition.set_name(std::to_string(number));
    }
  }

  proto::SiteChange& add_change(const std::string& holder) {
    proto::SiteChange& change = *entry_.add_site_changes();
    change.set_site("z");
    change.mutable_holder()->set_name(holder);
    return change;
  }
  void add_copy(const std::string& holder, PartitionNumber number) {
    proto::ObjectBinding& binding = *add_change(holder).add_objects();
    binding.set_object_id(10 * holder.front() + number);
    binding.set_partition_number(number);
  }
  std::string get_region() {
    state_.apply_entry(state_.get_index() + 1, std::exchange(entry_, {}));
    return locate_sites(config_, state_.get_dataset("")).at("z")->name;
  }

  ClusterConfig config_;
  CatalogState state_;
  proto::CatalogEntry entry_;
};

TEST_F(SiteLocationTest, WithoutARecordedRegionTheFullestHolderDecides) {
  add_copy("a", 1);
  add_copy("b", 1);
  add_copy("b", 2);
  EXPECT_EQ(get_region(), "first");
}

TEST_F(SiteLocationTest, TheRecordedRegionDecidesWhileItHasAnyRows) {
  add_change("b").set_region("first");
  add_copy("a", 1);
  add_copy("a", 2);
  EXPECT_EQ(get_region(), "second");
  add_copy("b", 1);
  EXPECT_EQ(get_region(), "first");
}

}  // namespace
}  // namespace coreset
