#include "job_store/catalog_schema.h"

#include <gmock/gmock.h>

#include "job_store/stored_value.h"
#include "job_store/testing/job_store_fixture.h"
#include "job_store/testing/site_records.h"

namespace coreset {
namespace {

using testing::ElementsAre;

// Returns a record whose partitions were stored at `unix_ms`.
proto::SiteRecord set_commit_time(proto::SiteRecord record, std::uint64_t unix_ms) {
  record.set_order(unix_ms);
  record.mutable_version()->set_commit_unix_ms(static_cast<std::int64_t>(unix_ms));
  for (proto::Partition& partition : *record.mutable_partitions()) partition.set_order(unix_ms);
  return record;
}

class CatalogSchemaTest : public JobStoreFixture {
 protected:
  void record_version(const proto::SiteRecord& record) { store->get_catalog().record_version("data", record); }
  void accept_version(const proto::SiteRecord& record) { store->get_catalog().accept_version("data", record); }

  // Removes the fields that version 2 lacked from site "a", and migrates it.
  void migrate_from_version_2() {
    proto::CatalogSite site = *store->get_catalog().find_site("data", "a");
    site.clear_superseded();
    site.clear_removals();
    site.clear_order();
    site.clear_retired_partitions();
    site.clear_retired_schema();
    for (proto::Partition& partition : *site.mutable_partitions()) partition.clear_order();
    for (proto::CatalogHolder& holder : *site.mutable_holders()) holder.clear_order();
    const std::string value = site.SerializeAsString();
    run_statement("UPDATE catalog_sites SET checksum = $1, value = $2", {compute_sql_checksum(value), SqlBytes{value}});
    database->run_transaction(Access::kMigration, migrate_catalog_to_version_3);
    restart_leader();
  }

  // Returns the names of the entries that have a digest, or of those that have none.
  std::vector<std::string> list_superseded_names(bool has_digest) {
    const auto site = store->get_catalog().find_site("data", "a");
    std::vector<std::string> names;
    for (const proto::Partition& partition : site->superseded()) {
      if (partition.digest().empty() != has_digest) names.push_back(partition.name());
    }
    return names;
  }

  std::vector<std::string> list_contents() {
    proto::VersionList versions;
    *versions.add_versions() = store->get_catalog().find_site("data", "a")->version();
    auto partitions = store->get_catalog().load_partitions("data", versions);
    std::vector<std::string> contents;
    for (const proto::Partition& partition : partitions["a"]) contents.push_back(partition.files(0).name());
    return contents;
  }
};

INSTANTIATE_TEST_SUITE_P(, CatalogSchemaTest, testing::Values("sqlite", "postgresql"),
                         [](const auto& test) { return test.param; });

TEST_P(CatalogSchemaTest, Version3ListsThePartitionsThatWereDroppedBefore) {
  store->get_catalog().record_version("data", make_site_record("a", 1, {"B:x", "a:x", "c:x", "d:x"}));
  store->get_catalog().record_version("data", make_site_record("a", 2, {"c:y", "d:x"}));
  migrate_from_version_2();
  EXPECT_THAT(list_superseded_names(false), ElementsAre("B", "a"));
  EXPECT_THAT(list_superseded_names(true), ElementsAre("B", "a", "c"));
}

TEST_P(CatalogSchemaTest, ContentsLostOrRetiredUnderVersion2AreNotSuperseded) {
  record_version(set_commit_time(make_site_record("a", 1, {"1:old"}), 10));
  record_version(set_commit_time(make_site_record("a", 2, {"1:new"}), 20));
  accept_version(make_site_record("a", 0, {}));
  record_version(set_commit_time(make_site_record("a", 1, {"2:x"}, "b"), 30));
  store->get_catalog().retire_site("data", "a", false);
  migrate_from_version_2();
  EXPECT_THAT(list_superseded_names(true), ElementsAre());
}

TEST_P(CatalogSchemaTest, RestoreReplaysAReturnToEarlierContentsUnderVersion2) {
  record_version(set_commit_time(make_site_record("a", 1, {"1:old"}), 10));
  record_version(set_commit_time(make_site_record("a", 2, {"1:new"}), 20));
  migrate_from_version_2();
  accept_version(set_commit_time(make_site_record("a", 3, {"1:old"}), 30));
  EXPECT_THAT(list_contents(), ElementsAre("1:old"));
}

TEST_P(CatalogSchemaTest, CommandInterruptedUnderVersion2UndoesNoLaterIngest) {
  record_version(set_commit_time(make_site_record("a", 1, {"1:old", "2:old"}), 10));
  record_version(set_commit_time(make_site_record("a", 1, {"1:old", "2:old"}, "b"), 20));
  record_version(set_commit_time(make_site_record("a", 2, {"1:new", "2:new"}), 40));
  migrate_from_version_2();
  proto::SiteRecord interrupted = set_commit_time(make_site_record("a", 2, {"1:interrupted"}, "b"), 30);
  interrupted.add_removals()->set_partition("2");
  record_version(interrupted);
  EXPECT_THAT(list_contents(), ElementsAre("1:new", "2:new"));
  record_version(set_commit_time(make_site_record("a", 3, {"1:newest"}, "b"), 50));
  EXPECT_THAT(list_contents(), ElementsAre("1:newest", "2:new"));
}

TEST_P(CatalogSchemaTest, BackupOfAReplicaUndoesNoCommandOfVersion2) {
  const proto::SiteRecord backup = set_commit_time(make_site_record("a", 1, {"1:old", "2:x"}, "b"), 20);
  record_version(set_commit_time(make_site_record("a", 1, {"1:old", "2:x"}), 10));
  record_version(backup);
  record_version(set_commit_time(make_site_record("a", 2, {"1:new"}), 30));
  migrate_from_version_2();
  accept_version(make_site_record("a", 0, {}, "b"));
  accept_version(backup);
  EXPECT_THAT(list_contents(), ElementsAre("1:new"));
}

TEST_P(CatalogSchemaTest, BackupOfTheOnlyHolderUndoesItsDropOfVersion2) {
  const proto::SiteRecord backup = set_commit_time(make_site_record("a", 1, {"1:x", "2:x"}), 10);
  record_version(backup);
  record_version(set_commit_time(make_site_record("a", 2, {"1:x"}), 20));
  migrate_from_version_2();
  accept_version(backup);
  EXPECT_THAT(list_contents(), ElementsAre("1:x", "2:x"));
}

TEST_P(CatalogSchemaTest, SiteRetiredUnderVersion2ReturnsWithThePartitionsOfAllHolders) {
  const proto::SiteRecord stale = set_commit_time(make_site_record("a", 1, {"1:x", "2:old"}, "b"), 10);
  record_version(stale);
  record_version(set_commit_time(make_site_record("a", 1, {"1:x", "2:new", "3:x"}), 20));
  store->get_catalog().retire_site("data", "a", false);
  migrate_from_version_2();
  accept_version(stale);
  EXPECT_THAT(list_contents(), ElementsAre("1:x", "2:new", "3:x"));
}

TEST_P(CatalogSchemaTest, SiteRetiredUnderVersion2ReturnsWithTheSchemaOfAHolderThatCollectedIt) {
  const proto::SiteRecord original = set_commit_time(make_site_record("a", 1, {"1:x"}), 10);
  record_version(original);
  record_version(set_commit_time(make_site_record("a", 1, {"1:x"}, "b"), 20));
  store->get_catalog().retire_site("data", "a", false);
  proto::SiteRecord collected = set_commit_time(make_site_record("a", 2, {}), 30);
  *collected.mutable_schema() = original.schema();
  record_version(collected);
  migrate_from_version_2();
  *collected.mutable_former_partitions() = original.partitions();
  accept_version(collected);
  EXPECT_THAT(list_contents(), ElementsAre("1:x"));
  EXPECT_EQ(store->get_catalog().find_site("data", "a")->schema().dimension(), original.schema().dimension());
}

TEST_P(CatalogSchemaTest, PartitionLostUnderVersion2ReturnsWithItsDisk) {
  const proto::SiteRecord backup = set_commit_time(make_site_record("a", 1, {"1:x", "2:x"}), 10);
  record_version(backup);
  record_version(set_commit_time(make_site_record("a", 1, {"1:x"}, "b"), 20));
  accept_version(make_site_record("a", 0, {}));
  migrate_from_version_2();
  accept_version(backup);
  EXPECT_THAT(list_contents(), ElementsAre("1:x", "2:x"));
}

}  // namespace
}  // namespace coreset
