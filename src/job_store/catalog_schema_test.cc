#include "job_store/catalog_schema.h"

#include <gmock/gmock.h>

#include "job_store/stored_value.h"
#include "job_store/testing/job_store_fixture.h"
#include "job_store/testing/site_records.h"

namespace coreset {
namespace {

using CatalogSchemaTest = JobStoreFixture;

INSTANTIATE_TEST_SUITE_P(, CatalogSchemaTest, testing::Values("sqlite", "postgresql"),
                         [](const auto& test) { return test.param; });

TEST_P(CatalogSchemaTest, Version3ListsThePartitionsThatWereDroppedBefore) {
  store->get_catalog().record_version("data", make_site_record("a", 1, {"B:x", "a:x", "c:x", "d:x"}));
  store->get_catalog().record_version("data", make_site_record("a", 2, {"c:y", "d:x"}));
  proto::CatalogSite site = *store->get_catalog().find_site("data", "a");
  site.clear_superseded();
  const std::string value = site.SerializeAsString();
  run_statement("UPDATE catalog_sites SET checksum = $1, value = $2", {compute_sql_checksum(value), SqlBytes{value}});
  database->run_transaction(Access::kMigration, migrate_catalog_to_version_3);
  restart_leader();
  const auto has_name = [](const char* name) { return testing::Property(&proto::Partition::name, name); };
  EXPECT_THAT(store->get_catalog().find_site("data", "a")->superseded(),
              testing::ElementsAre(has_name("B"), has_name("a")));
}

}  // namespace
}  // namespace coreset
