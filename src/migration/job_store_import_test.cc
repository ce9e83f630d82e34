// tests/stored_formats/test_upgraded_commands.py describes the fixture upgrade-3.
#include <fstream>

#include "catalog/commands/catalog_plans.h"
#include "job_store/testing/error_matchers.h"
#include "migration/catalog_conversion.h"
#include "migration/upgrade_fixture.h"

namespace coreset {
namespace {

TEST(JobStoreImportTest, PinsKeepTheByteOrderAndTheContentsOfTheirVersions) {
  UpgradeFixture upgrade("upgrade-3");
  upgrade.import_tables();
  EXPECT_FALSE(upgrade.has_tables());
  EXPECT_EQ(upgrade.describe_site("replicas"), "10:20 11:30 9:12 @");
  EXPECT_EQ(upgrade.describe_pin("range"), "11:30 9:10 @");
  EXPECT_EQ(upgrade.describe_pin("purged"), "1:10 2:20:purged @");
}

TEST(JobStoreImportTest, ContentsThatReturnedAreOnePinnedPartitionWithTheFilesOfEachVersion) {
  proto::earlier::Partition partition;
  partition.set_name("day");
  partition.set_digest("digest");
  partition.add_files()->set_name("first");
  EarlierSite site{.history = {{partition, 1, 2}}};
  partition.mutable_files(0)->set_name("second");
  partition.add_later_file_lists()->set_version(4);
  partition.mutable_later_file_lists(0)->add_files()->set_name("third");
  site.history.push_back({partition, 3, 0});
  *site.entry.add_partitions() = partition;
  site.entry.mutable_version()->set_version(4);
  SiteConversion conversion(site);
  proto::SiteVersion version;
  version.set_version(1);
  version.set_partition_count(1);
  version.set_digest(compute_partition_list_digest(site.entry.partitions()));
  EXPECT_EQ(conversion.resolve_selection(version), encode_partition_runs({2}));

  proto::CatalogEntry entry;
  conversion.add_site_changes("default", kSite, entry);
  CatalogState state;
  state.apply_entry(1, entry);
  const PartitionState& pinned = state.find_site("default", kSite)->get_partition(2);
  EXPECT_EQ(get_imported_files(pinned, 1).decode_files().at(0).name(), "first");
  EXPECT_EQ(get_imported_files(pinned, 3).decode_files().at(0).name(), "second");
  EXPECT_EQ(get_imported_files(pinned, 4).decode_files().at(0).name(), "third");
}

TEST(JobStoreImportTest, TablesSurviveALogThatCannotCommit) {
  struct UnavailableLog : MemoryLog {
    void wait_for_commit(std::uint64_t /*index*/) override { throw Error(ErrorCode::kUnavailable, "no quorum"); }
  } log;
  UpgradeFixture upgrade("upgrade-3");
  upgrade.leader = std::make_unique<CatalogLeader>(log);
  EXPECT_THAT([&] { upgrade.import_tables(); }, throws_error(ErrorCode::kUnavailable));
  EXPECT_TRUE(upgrade.has_tables());
  upgrade.restart_leader();
  upgrade.import_tables();
  EXPECT_EQ(upgrade.describe_site("replicas"), "10:20 11:30 9:12 @");
}

TEST(JobStoreImportTest, BackupFromBeforeTheUpgradeUndoesNoCommand) {
  UpgradeFixture upgrade("upgrade-3");
  upgrade.import_tables();
  upgrade.leader->commit_entry(
      [](const auto& state) { return plan_site_retirement(state, "replicas", kSite, true, 1); });
  upgrade.restore_job_store();
  upgrade.run_statement("UPDATE restore_state SET is_restored = 1");
  upgrade.restart_leader();
  upgrade.import_tables();
  EXPECT_FALSE(upgrade.has_tables());
  EXPECT_EQ(upgrade.describe_pin("range"), "11:30:purged 9:10:purged @");
}

TEST(JobStoreImportTest, LogThatWasStartedWithoutTheTablesIsRefused) {
  UpgradeFixture upgrade("upgrade-3");
  upgrade.leader->commit_entry([](const auto& state) { return plan_job_deletion(state, "job"); });
  EXPECT_THAT([&] { upgrade.import_tables(); }, throws_error(ErrorCode::kConflict, "started without it"));
  EXPECT_TRUE(upgrade.has_tables());
}

TEST(JobStoreImportTest, TablesThatAreNewerThanTheImportAreRefused) {
  UpgradeFixture upgrade("upgrade-3");
  upgrade.run_statement("DELETE FROM catalog_sites WHERE dataset = 'keyed'");
  upgrade.import_tables();
  upgrade.restore_job_store();
  EXPECT_THAT([&] { upgrade.import_tables(); }, throws_error(ErrorCode::kConflict, "dataset=keyed, not version=3"));
  EXPECT_TRUE(upgrade.has_tables());
}

TEST(JobStoreImportTest, UnconfirmedRestoreIsRefused) {
  UpgradeFixture upgrade("upgrade-3");
  upgrade.run_statement("UPDATE restore_state SET is_restored = 1");
  EXPECT_THAT([&] { upgrade.import_tables(); }, throws_error(ErrorCode::kDataLoss, "confirm-restore"));
  upgrade.restore_job_store();
  std::ofstream(upgrade.sqlite_path.string() + ".commits") << "coreset commits 2\n0000001000 0 0\n";
  EXPECT_THAT([&] { upgrade.import_tables(); }, throws_error(ErrorCode::kDataLoss, "confirm-restore"));
  EXPECT_TRUE(upgrade.has_tables());
  EXPECT_EQ(upgrade.log.get_committed_position().index(), 0);
}

TEST(JobStoreImportTest, DamagedEntryNeedsAnIntactCopy) {
  UpgradeFixture upgrade("upgrade-3");
  const auto damage_table = [&](std::string_view table) {
    upgrade.run_statement(fmt::format("UPDATE {} SET value = substr(value, 2) WHERE dataset = 'replicas'", table));
  };
  damage_table("catalog_sites");
  damage_table("catalog_site_copies");
  EXPECT_THAT([&] { upgrade.import_tables(); }, throws_error(ErrorCode::kDataLoss, "dataset=replicas is damaged"));
  upgrade.restore_job_store();
  damage_table("catalog_sites");
  upgrade.import_tables();
  EXPECT_EQ(upgrade.describe_site("replicas"), "10:20 11:30 9:12 @");
}

TEST(JobStoreImportTest, DamagedHistoryOmitsNoRowsOfTheSiteOrOfAJob) {
  for (const char* change : {"value = substr(value, 2)", "removed_version = 1", "removed_version = 0", "site = 'x'"}) {
    SCOPED_TRACE(change);
    UpgradeFixture upgrade("upgrade-3");
    upgrade.run_statement(fmt::format("UPDATE catalog_partitions SET {} WHERE dataset = 'replicas'", change));
    upgrade.import_tables();
    MemoryFileSystem disk = upgrade.load_disk(kSite);
    upgrade.start_holder(disk, kSite);
    EXPECT_EQ(upgrade.describe_site("replicas"), "10:20 11:30 9:12 @" + kSite);
    EXPECT_EQ(upgrade.describe_pin("replicas"), "10:20 11:30 9:12 @" + kSite);
    EXPECT_THAT(upgrade.describe_pin("range"), testing::AnyOf("+00000001:40 @", "11:30 9:10 @" + kSite));
  }
}

}  // namespace
}  // namespace coreset
