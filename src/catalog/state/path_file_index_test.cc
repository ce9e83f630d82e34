#include "catalog/state/path_file_index.h"

#include <gmock/gmock.h>

#include "catalog/state/catalog_state.h"
#include "catalog/testing/test_requests.h"

namespace coreset {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAre;

// The parameter is whether the file has a path.
class PathFileIndexTest : public testing::TestWithParam<bool> {
 protected:
  PathFileIndexTest() {
    if (!GetParam()) shared_file_.clear_path_checksum();
  }

  // Removes the site's last partition if `added_name` is empty.
  void change_site(const std::string& site, const std::string& added_name) {
    proto::CatalogEntry entry;
    proto::SiteChange& change = *entry.add_site_changes();
    change.set_dataset("d");
    change.set_site(site);
    change.set_version(state_.get_index() + 1);
    const SiteState* earlier = state_.find_site("d", site);
    const auto last_number = static_cast<PartitionNumber>(earlier == nullptr ? 0 : earlier->partitions.size());
    if (added_name.empty()) {
      change.add_removals()->set_number(last_number);
      change.mutable_removals(0)->set_version(change.version());
    } else {
      proto::CatalogPartition& partition = *change.add_added_partitions() = make_test_partition(added_name, {site});
      partition.set_number(last_number + 1);
      *partition.add_files() = shared_file_;
    }
    state_.apply_entry(change.version(), entry);
  }

  [[nodiscard]] std::vector<std::string> find_site_names(std::string_view target) const {
    const DatasetCatalog& dataset = state_.get_dataset("d");
    return {std::from_range, dataset.path_files.find_sites(dataset.sites, target, shared_file_) |
                                 std::views::transform(&SiteState::name)};
  }

  proto::PartitionFile shared_file_ = make_test_partition("shared", {"x"}).files(0);
  CatalogState state_;
};

TEST_P(PathFileIndexTest, SearchFollowsThePartitionsAndAppendsOfOneName) {
  change_site("a", "1");
  change_site("b", "+1+00000001");
  change_site("c", "2");
  EXPECT_THAT(find_site_names("1"), UnorderedElementsAre("a", "b"));
  change_site("a", "");
  change_site("c", "1");
  change_site("d", "+00000001");
  EXPECT_THAT(find_site_names("1"), UnorderedElementsAre("b", "c"));
  EXPECT_THAT(find_site_names(""), UnorderedElementsAre("d"));
  shared_file_.set_row_set_checksum(1);
  EXPECT_THAT(find_site_names("1"), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Paths, PathFileIndexTest, testing::Bool());

}  // namespace
}  // namespace coreset
