#include "job_store/catalog.h"

#include <gmock/gmock.h>

#include "base/runtime.h"
#include "job_store/restore_detector.h"
#include "job_store/stored_value.h"
#include "job_store/testing/error_matchers.h"
#include "job_store/testing/job_store_fixture.h"
#include "job_store/testing/site_records.h"

namespace coreset {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class CatalogTest : public JobStoreFixture {
 protected:
  Catalog& get_catalog() { return store->get_catalog(); }
  void record_version(const proto::SiteRecord& record) { get_catalog().record_version("data", record); }

  void expect_conflict(const proto::SiteRecord& record, const std::string& message) {
    EXPECT_THAT([&] { get_catalog().reserve_version("data", record); }, throws_error(ErrorCode::kConflict, message));
    EXPECT_THAT([&] { record_version(record); }, throws_error(ErrorCode::kConflict, message));
  }

  // Returns the newest version of site "a", with this first partition.
  proto::VersionList select_newest(const std::string& first_partition = "") {
    proto::VersionList list;
    (*list.add_versions() = get_catalog().find_site("data", "a")->version()).set_first_partition(first_partition);
    return list;
  }

  std::vector<std::string> list_files(const proto::VersionList& versions) {
    std::vector<std::string> names;
    auto partitions = get_catalog().load_partitions("data", versions);
    for (const proto::Partition& partition : partitions["a"]) names.push_back(partition.files(0).name());
    return names;
  }

  bool is_revoked(const proto::VersionList& versions) { return find_revocation_cause(versions).has_value(); }

  std::optional<proto::Revocation::Cause> find_revocation_cause(const proto::VersionList& versions) {
    const auto site = get_catalog().find_site("data", "a");
    const proto::Revocation* revocation = find_revocation(*site, versions.versions(0));
    return revocation == nullptr ? std::nullopt : std::optional(revocation->cause());
  }
};

INSTANTIATE_TEST_SUITE_P(, CatalogTest, testing::Values("sqlite", "postgresql"),
                         [](const auto& test) { return test.param; });

TEST_P(CatalogTest, EveryVersionKeepsItsPartitionsAndFilesAcrossARestart) {
  record_version(make_site_record("a", 1, {"1:old", "2:x"}));
  const proto::VersionList first = select_newest();
  for (int repetition = 0; repetition < 2; ++repetition) record_version(make_site_record("a", 2, {"1:new", "3:y"}));
  restart_leader();
  EXPECT_EQ(select_newest().versions(0).version(), 2);
  EXPECT_THAT(list_files(first), ElementsAre("1:old", "2:x"));
  EXPECT_THAT(list_files(select_newest()), ElementsAre("1:new", "3:y"));
  EXPECT_THAT(list_files(select_newest("2")), ElementsAre("3:y"));
  EXPECT_EQ(get_catalog().count_commits(), 2);
  EXPECT_THAT(get_catalog().list_datasets(), ElementsAre("data"));
}

TEST_P(CatalogTest, SitesOfVersion1WithDifferentIdTypesAreListedAndRepaired) {
  proto::SiteRecord with_ids = make_site_record("a", 1, {"1:x"});
  with_ids.mutable_schema()->set_id_type(1);
  const std::array records{with_ids, make_site_record("b", 1, {"1:y"})};
  for (const proto::SiteRecord& record : records) {
    proto::CatalogSite site;
    site.set_dataset("data");
    site.set_last_unlisted_version(1);
    site.add_holders()->set_name(record.holder());
    *site.mutable_version() = *site.mutable_holders(0)->mutable_version() = record.version();
    const std::string value = site.SerializeAsString();
    run_statement("INSERT INTO catalog_sites VALUES ('data', $1, 0, $2, $3)",
                  {record.holder(), compute_sql_checksum(value), SqlBytes{value}});
  }
  for (const proto::SiteRecord& record : records) record_version(record);
  proto::SiteRecord replacement = make_site_record("b", 2, {"2:z"});
  expect_conflict(replacement, "id_type=none, expected integer");
  replacement.mutable_schema()->set_id_type(1);
  record_version(replacement);
  EXPECT_EQ(get_catalog().find_site("data", "b")->schema().id_type(), 1);
}

TEST_P(CatalogTest, RecordedVersionRegressesOnlyByAcceptance) {
  record_version(make_site_record("a", 1, {"1:x"}));
  const proto::VersionList kept = select_newest();
  record_version(make_site_record("a", 2, {"1:x", "2:y"}));
  const proto::VersionList lost = select_newest();
  proto::SiteRecord other_store = make_site_record("a", 3, {"1:x"});
  other_store.mutable_version()->set_store_id(8);
  for (const auto& record : {make_site_record("a", 1, {"1:x"}), make_site_record("a", 2, {"2:fork"}), other_store}) {
    expect_conflict(record, "does not follow the recorded version=2");
  }
  get_catalog().accept_version("data", make_site_record("a", 1, {"1:x"}));
  EXPECT_THAT(list_files(select_newest()), ElementsAre("1:x"));
  EXPECT_FALSE(is_revoked(kept));
  EXPECT_TRUE(is_revoked(lost));
  EXPECT_NE(find_revocation_cause(lost), proto::Revocation::CAUSE_PURGE);
}

TEST_P(CatalogTest, DiskWhoseLossWasAcceptedCannotRecordAgain) {
  record_version(make_site_record("a", 1, {"1:x"}));
  get_catalog().accept_version("data", make_site_record("a", 0, {}));
  expect_conflict(make_site_record("a", 1, {"1:x"}), "site-accept");
  expect_conflict(make_site_record("a", 2, {"1:x", "2:y"}), "site-accept");
  proto::SiteRecord new_store = make_site_record("a", 1, {"2:y"});
  new_store.mutable_version()->set_store_id(8);
  record_version(new_store);
  EXPECT_THAT(list_files(select_newest()), ElementsAre("2:y"));
}

TEST_P(CatalogTest, SitesOfOneDatasetMustAgreeOnTheSchema) {
  proto::SiteRecord first = make_site_record("a", 1, {"1:x"});
  first.mutable_schema()->set_feature_name_checksum(7);
  first.mutable_schema()->set_vector_column("embedding");
  record_version(first);
  const std::map<std::string, std::function<void(proto::DatasetSchema&)>> changes = {
      {"dimension=8, expected 4 as at site=a", [](auto& schema) { schema.set_dimension(8); }},
      {"feature columns differ", [](auto& schema) { schema.set_feature_name_checksum(9); }},
      {"vector_column=other", [](auto& schema) { schema.set_vector_column("other"); }},
      {"id_type=string, expected none", [](auto& schema) { schema.set_id_type(2); }},
      {"has_weights=true", [](auto& schema) { schema.set_has_weights(true); }}};
  for (const auto& [message, change_schema] : changes) {
    proto::SiteRecord record = make_site_record("b", 1, {"1:x"});
    change_schema(*record.mutable_schema());
    expect_conflict(record, message);
    EXPECT_THAT([&] { get_catalog().accept_version("data", record); }, throws_error(ErrorCode::kConflict, message));
    get_catalog().reserve_version("other data", record);
  }
  record_version(make_site_record("unnamed", 1, {"1:x"}));
}

TEST_P(CatalogTest, ExactlyOneOfConcurrentDifferentDimensionsIsRecorded) {
  run_concurrently(get_system_runtime(), 8, 8, [&](std::size_t index) {
    proto::SiteRecord record = make_site_record(std::to_string(index), 1, {"1:x"});
    record.mutable_schema()->set_dimension(index + 1);
    try {
      record_version(record);
    } catch (const Error& error) {
      EXPECT_EQ(error.get_code(), ErrorCode::kConflict) << error.what();
    }
  });
  EXPECT_EQ(get_catalog().get_snapshot("data").size(), 1);
}

TEST_P(CatalogTest, FirstRecordThatRacesWithItsOwnEarlierAttemptSucceeds) {
  JobStore earlier_attempt(*database, store->get_epoch());
  for (int index = 0; index < 30; ++index) {
    const proto::SiteRecord record = make_site_record(std::to_string(index), 1, {"1:x"});
    run_concurrently(get_system_runtime(), 2, 2, [&](std::size_t attempt) {
      (attempt == 0 ? earlier_attempt : *store).get_catalog().record_version("data", record);
    });
  }
  EXPECT_EQ(get_catalog().count_commits(), 30);
}

TEST_P(CatalogTest, RetirementPurgesContentsThatNoRecordListed) {
  proto::SiteRecord newest = make_site_record("a", 2, {"1:new"});
  newest.set_order(20);
  record_version(newest);
  get_catalog().retire_site("data", "a", true);
  proto::SiteRecord older = make_site_record("a", 1, {"1:old"});
  older.set_order(10);
  older.mutable_partitions(0)->set_order(10);
  get_catalog().accept_version("data", older);
  EXPECT_THAT(list_files(select_newest()), IsEmpty());
  EXPECT_TRUE(contains_partition(get_catalog().find_site("data", "a")->purged(), older.partitions(0)));
}

TEST_P(CatalogTest, FileWithIdsBelongsToOneSiteAtATime) {
  const auto make_record = [](const std::string& site) {
    proto::SiteRecord record = make_site_record(site, 1, {"1:x"});
    record.mutable_partitions(0)->mutable_files(0)->set_id_file_checksum(5);
    return record;
  };
  record_version(make_record("a"));
  restart_leader();
  expect_conflict(make_record("b"), "site=a has the rows and IDs of file=1:x");
  record_version(make_site_record("a", 2, {}));
  record_version(make_record("b"));
}

TEST_P(CatalogTest, CopyOfAnotherSitesStoreIsRefused) {
  proto::SiteRecord record = make_site_record("a", 1, {"1:x"});
  record_version(record);
  record.mutable_version()->set_site("c");
  expect_conflict(record, "belongs to site=a");
}

TEST_P(CatalogTest, StaleReplicaDoesNotBringBackReplacedOrDroppedPartitions) {
  record_version(make_site_record("a", 1, {"1:x", "2:old"}));
  record_version(make_site_record("a", 1, {"1:x", "2:old"}, "b"));
  EXPECT_EQ(select_newest().versions(0).version(), 1);
  record_version(make_site_record("a", 2, {"2:new"}));
  record_version(make_site_record("a", 2, {"1:x", "2:old", "3:y"}, "b"));
  EXPECT_THAT(list_files(select_newest()), ElementsAre("2:new", "3:y"));
  record_version(make_site_record("a", 3, {"3:y"}, "b"));
  EXPECT_THAT(list_files(select_newest()), ElementsAre("2:new", "3:y"));

  proto::SiteRecord drop = make_site_record("a", 3, {"3:y"}, "b");
  drop.add_removals()->set_partition("2");
  record_version(drop);
  EXPECT_THAT(list_files(select_newest()), ElementsAre("3:y"));
}

TEST_P(CatalogTest, AcceptingAnEmptyDiskKeepsWhatAReplicaHolds) {
  record_version(make_site_record("a", 1, {"1:x", "2:y"}));
  record_version(make_site_record("a", 1, {"2:y"}, "b"));
  const proto::VersionList all_partitions = select_newest();
  const proto::VersionList replicated = select_newest("2");
  get_catalog().accept_version("data", make_site_record("a", 0, {}));
  EXPECT_THAT(list_files(select_newest()), ElementsAre("2:y"));
  EXPECT_TRUE(is_revoked(all_partitions));
  EXPECT_FALSE(is_revoked(replicated));
}

TEST_P(CatalogTest, PurgeRevokesEveryEarlierContentOfTheNameAndNoOtherSelection) {
  record_version(make_site_record("a", 1, {"1:first", "2:y"}));
  const proto::VersionList first = select_newest();
  const proto::VersionList other_range = select_newest("2");
  record_version(make_site_record("a", 2, {"1:second", "2:y"}));
  record_version(add_purge(make_site_record("a", 3, {"1:third", "2:y"}), "1:second"));
  restart_leader();
  EXPECT_EQ(find_revocation_cause(first), proto::Revocation::CAUSE_PURGE);
  EXPECT_FALSE(is_revoked(other_range));
  EXPECT_FALSE(is_revoked(select_newest()));
  EXPECT_EQ(get_catalog().find_site("data", "a")->purged_size(), 2);
  expect_conflict(make_site_record("a", 1, {"1:first"}, "b"), "were purged");
}

TEST_P(CatalogTest, RetiredSiteRefusesIngestsUntilItIsAccepted) {
  record_version(make_site_record("a", 1, {"1:x"}));
  const proto::VersionList versions = select_newest();
  get_catalog().retire_site("data", "a", false);
  EXPECT_THAT(list_files(select_newest()), IsEmpty());
  EXPECT_TRUE(is_revoked(versions));
  expect_conflict(make_site_record("a", 2, {"1:x", "2:y"}), "retired");
  get_catalog().accept_version("data", make_site_record("a", 1, {"1:x"}));
  EXPECT_THAT(list_files(select_newest()), ElementsAre("1:x"));
  EXPECT_FALSE(is_revoked(versions));
}

TEST_P(CatalogTest, RestoreIsReportedUntilItIsConfirmed) {
  const auto create_detector = [&] {
    return GetParam() == "sqlite" ? create_sqlite_restore_detector(get_catalog(), directory.get_path() / "jobs.sqlite")
                                  : create_postgresql_restore_detector(get_catalog());
  };
  EXPECT_FALSE(create_detector()->is_restored());
  run_statement("CREATE TABLE backup AS SELECT * FROM catalog_sites");
  record_version(make_site_record("a", 1, {}));
  create_detector()->record_commit();
  EXPECT_FALSE(create_detector()->is_restored());

  run_statement("DROP TABLE catalog_sites");
  run_statement("ALTER TABLE backup RENAME TO catalog_sites");
  run_statement("CREATE UNIQUE INDEX restored_key ON catalog_sites (dataset, site)");
  restart_leader();
  EXPECT_TRUE(create_detector()->is_restored());
  for (const char* site : {"b", "c"}) record_version(make_site_record(site, 1, {}));
  create_detector()->record_commit();
  EXPECT_TRUE(create_detector()->is_restored());
  create_detector()->confirm_catalog();
  EXPECT_FALSE(create_detector()->is_restored());
}

TEST_P(CatalogTest, StaleHolderDoesNotRollBackASiteWhoseEntryWasDamaged) {
  const proto::SiteRecord stale = make_site_record("a", 1, {"1:old"}, "b");
  const proto::SiteRecord current = make_site_record("a", 2, {"1:new", "2:x"});
  record_version(stale);
  record_version(current);
  run_statement("UPDATE catalog_sites SET checksum = 0");
  run_statement("UPDATE catalog_site_copies SET checksum = 0");
  restart_leader();
  EXPECT_TRUE(is_damaged(*get_catalog().find_site("data", "a")));
  expect_conflict(stale, "site-accept");
  get_catalog().accept_version("data", stale);
  proto::SiteRecord unknown = current;
  unknown.set_is_acknowledged(true);
  expect_conflict(unknown, "site-accept");
  get_catalog().accept_version("data", current);
  EXPECT_FALSE(is_damaged(*get_catalog().find_site("data", "a")));
  EXPECT_THAT(list_files(select_newest()), ElementsAre("1:new", "2:x"));
  record_version(make_site_record("a", 3, {"2:x", "3:y"}));
  EXPECT_THAT(list_files(select_newest()), ElementsAre("2:x", "3:y"));
}

TEST_P(CatalogTest, DamagedEntryIsReadAndRepairedFromItsCopy) {
  record_version(make_site_record("a", 1, {"1:x", "2:x"}));
  const proto::SiteRecord record = make_site_record("a", 2, {"2:x"});
  get_catalog().accept_version("data", record);
  const std::string expected = get_catalog().find_site("data", "a")->SerializeAsString();
  run_statement("UPDATE catalog_sites SET checksum = 0");
  restart_leader();
  EXPECT_EQ(get_catalog().find_site("data", "a")->SerializeAsString(), expected);
  get_catalog().accept_version("data", record);
  run_statement("UPDATE catalog_site_copies SET checksum = 0");
  restart_leader();
  EXPECT_EQ(get_catalog().find_site("data", "a")->SerializeAsString(), expected);
}

TEST_P(CatalogTest, EveryWriteOfAnEarlierEpochIsFenced) {
  const std::uint64_t old_epoch = store->get_epoch();
  restart_leader();
  JobStore former(*database, old_epoch);
  const std::vector<std::function<void()>> writes = {
      [&] { former.get_catalog().record_version("data", make_site_record("a", 1, {})); },
      [&] { former.get_catalog().accept_version("data", make_site_record("a", 1, {})); },
      [&] { former.get_catalog().retire_site("data", "a", false); }, [&] { former.get_catalog().check_current(); }};
  for (const auto& write : writes) EXPECT_THAT(write, throws_error(ErrorCode::kFenced));
  EXPECT_THAT(get_catalog().get_snapshot("data"), IsEmpty());
}

TEST_P(CatalogTest, RetirementReleasesTheReservationOfAnInterruptedIngest) {
  const auto make_record = [](const std::string& site) {
    proto::SiteRecord record = make_site_record(site, 1, {"1:x"});
    record.mutable_partitions(0)->mutable_files(0)->set_id_file_checksum(7);
    return record;
  };
  get_catalog().reserve_version("data", make_record("a"));
  expect_conflict(make_record("b"), "site=a has the rows and IDs");
  get_catalog().retire_site("data", "a", false);
  record_version(make_record("b"));
  EXPECT_EQ(get_catalog().find_site("data", "b")->partitions_size(), 1);
}

}  // namespace
}  // namespace coreset
