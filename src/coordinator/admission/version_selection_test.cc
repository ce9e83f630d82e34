#include "coordinator/admission/version_selection.h"

#include <gmock/gmock.h>

#include "catalog/testing/test_requests.h"
#include "job_store/testing/error_matchers.h"

namespace coreset {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class VersionSelectionTest : public testing::Test {
 protected:
  // Each partition has one row. Only an import can give two sites the same file with IDs.
  void add_site(const std::string& site, const std::vector<std::string>& names, bool has_ids = false) {
    proto::CatalogEntry entry;
    proto::SiteChange& change = *entry.add_site_changes();
    change.set_dataset("data");
    change.set_site(site);
    change.set_version(1);
    change.mutable_holder()->set_name(site);
    *change.mutable_schema() = make_test_schema();
    for (const std::string& name : names) {
      proto::CatalogPartition& partition = *change.add_added_partitions() =
          make_test_partition(name, {"x"}, has_ids && name.starts_with('+'));
      partition.set_number(change.added_partitions_size());
      proto::ObjectBinding& binding = *change.add_objects();
      binding.set_object_id(partition.number());
      binding.set_partition_number(partition.number());
    }
    state.apply_entry(state.get_index() + 1, entry);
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

}  // namespace
}  // namespace coreset
