#include "coordinator/lifecycle/version_selection.h"

#include <gmock/gmock.h>

#include "job_store/testing/error_matchers.h"
#include "job_store/testing/site_records.h"

namespace coreset {
namespace {

TEST(VersionSelectionTest, FileWithIdsAtTwoUpgradedSitesIsRefusedIfSelected) {
  CatalogSnapshot catalog;
  proto::JobSpecification specification;
  for (const char* name : {"a", "b"}) {
    proto::SiteRecord record = make_site_record(name, 1, {"+1:x", "2:y"});
    record.mutable_partitions(0)->mutable_files(0)->set_id_file_checksum(7);
    proto::CatalogSite site = apply_record({}, record, {});
    site.set_last_unlisted_version(1);
    catalog[name] = std::make_shared<proto::CatalogSite>(site);
    specification.add_regions()->add_sites(name);
  }
  EXPECT_THAT([&] { return select_versions({}, catalog, specification); },
              throws_error(ErrorCode::kInvalidArgument, "also at site=a"));
  specification.mutable_parameters()->set_first_partition("2");
  EXPECT_EQ(select_versions({}, catalog, specification).versions.versions(1).row_count(), 10);
}

}  // namespace
}  // namespace coreset
