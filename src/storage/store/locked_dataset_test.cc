// Synchronization with the catalog: replicas, restored disks, lost replies and divergence.
#include <spdlog/spdlog.h>

#include "storage/store/test_fixture.h"

namespace coreset {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class LockedDatasetTest : public testing::Test, public SiteFixture {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::off); }

  void ingest_day(std::uint64_t day) { ingest_partitions({make_day(day)}); }
  static PartitionInput make_day(std::uint64_t day) {
    return {std::to_string(day), {make_input({.rows = make_rows(1, day), .ids = {fmt::format("shopper-{}", day)}})}};
  }
  static void lose_command(const proto::CatalogRequest& request) {
    if (request.has_command()) throw Error(ErrorCode::kUnavailable, "injected fault");
  }
  [[nodiscard]] std::uint64_t get_log_index() const { return catalog->log.get_committed_position().index(); }
  std::vector<std::string> read_ids() { return read_all_batches(*open_snapshot(select_partitions())).ids; }
};

TEST_F(LockedDatasetTest, CommitWhoseReplyIsLostIsServedAndRepeatedOnce) {
  catalog->after_request = lose_command;
  EXPECT_ERROR(ingest_rows(make_rows(100, 1)), ErrorCode::kUnavailable, "may have been committed");
  catalog->after_request = nullptr;
  disk.simulate_crash();
  EXPECT_EQ(read_version(pin_newest("job")), make_rows(100, 1));
  EXPECT_TRUE(is_repetition(ingest_rows(make_rows(100, 1))));
  EXPECT_THAT(find_files(".rows"), SizeIs(1));
}

TEST_F(LockedDatasetTest, RepeatedRequestReportsTheVersionThatItCommitted) {
  catalog->before_request = [&, is_first = true](const proto::CatalogRequest& request) mutable {
    if (!request.has_command() || !std::exchange(is_first, false)) return;
    open_catalog()->send_request(request);
    drop_partitions({"1"});
  };
  EXPECT_EQ(ingest_partitions({make_day(1)}).version.version(), 1);
  EXPECT_EQ(select_partitions().version(), 2);
}

TEST_F(LockedDatasetTest, AdoptionUnderAPurgedNameNeedsAVersion) {
  ingest_day(1);
  drop_partitions({"1"}, true);
  const std::uint64_t log_index = get_log_index();
  ingest_partitions({{"1", make_day(2).inputs}}, {.if_version = 2});
  catalog->roll_back(log_index);
  EXPECT_ERROR(accept_disk({.default_decision = ObjectDecision::kAdopt}), ErrorCode::kConflict, "--if-version 2");
  accept_disk({.default_decision = ObjectDecision::kAdopt, .if_version = 2});
  EXPECT_THAT(read_ids(), ElementsAre("shopper-2"));
}

TEST_F(LockedDatasetTest, DelayedCommandEitherCommitsWithItsRowsOrIsRefused) {
  for (const bool is_collected_first : {true, false}) {
    proto::CatalogRequest delayed;
    catalog->before_request = [&](const proto::CatalogRequest& request) { lose_command(delayed = request); };
    EXPECT_ERROR(ingest_day(1), ErrorCode::kUnavailable);
    catalog->before_request = nullptr;
    EXPECT_TRUE(has_stored_bytes("shopper-1"));
    if (is_collected_first) {
      EXPECT_EQ(collect_garbage().removed_object_count, 1);
      EXPECT_ERROR(open_catalog()->send_request(delayed), ErrorCode::kConflict);
    } else {
      open_catalog()->send_request(delayed);
      EXPECT_EQ(collect_garbage().removed_object_count, 0);
      EXPECT_THAT(read_ids(), ElementsAre("shopper-1"));
    }
  }
}

TEST_F(LockedDatasetTest, PinKeepsDroppedRowsAndLabelsUntilItsJobIsDeleted) {
  ingest_partitions({make_day(1), make_day(2)});
  const proto::SiteVersion second_day = pin_exact("kept", select_partitions("2", "2"));
  write_labels("deleted", pin_newest("deleted"));
  drop_partitions({"1", "2"});
  EXPECT_THAT(find_files(".rows"), SizeIs(2));
  delete_job("deleted");
  EXPECT_EQ(collect_garbage().removed_object_count, 1);
  EXPECT_FALSE(has_stored_bytes("shopper-1"));
  EXPECT_EQ(read_version(second_day), make_rows(1, 2));
}

TEST_F(LockedDatasetTest, ReplicaServesTheSameIndexAndFollowsDropsAndPurgesThatItMissed) {
  SiteFixture replica;
  replica.join_catalog(*this, "b");
  const std::vector days{make_day(1), make_day(2), make_day(3)};
  const proto::SiteVersion version = ingest_partitions(days).version;
  EXPECT_ERROR(replica.open_snapshot(version), ErrorCode::kUnavailable, "lacks the partitions with numbers 1,2,3");
  const IngestReport copy = replica.ingest_partitions(days);
  EXPECT_EQ(std::pair(copy.stored_row_count, copy.version.version()), std::pair(3UL, 1UL));
  EXPECT_EQ(read_whole_index(*replica.open_snapshot(version)), read_whole_index(*open_snapshot(version)));
  pin_newest("job");

  drop_partitions({"1"});
  const IngestReport purge = ingest_partitions({{"2", make_day(4).inputs}}, {.should_purge = true});
  EXPECT_THAT(purge.outcome.pending_holders(), ElementsAre("b"));
  replica.collect_garbage();
  replica.disk.simulate_crash();
  EXPECT_TRUE(replica.has_stored_bytes("shopper-1"));
  EXPECT_FALSE(replica.has_stored_bytes("shopper-2"));
  EXPECT_FALSE(catalog->leader->read_state()->find_site("default", "a")->holders.at("b").has_pending_purge());
}

TEST_F(LockedDatasetTest, OlderOrEmptyDiskChangesNoPartitionAndARepeatedIngestIsACopy) {
  const MemoryFileSystem empty_disk = disk;
  ingest_rows(make_rows(10, 1));
  const MemoryFileSystem older_disk = disk;
  const proto::SiteVersion version = ingest_rows(make_rows(10, 2)).version;
  for (const MemoryFileSystem* restored_disk : {&older_disk, &empty_disk}) {
    disk = *restored_disk;
    EXPECT_ERROR(open_snapshot(version), ErrorCode::kUnavailable, "it lacks");
    EXPECT_FALSE(accept_disk().was_diverged);
    EXPECT_THAT(select_partitions().holders(), IsEmpty());
    for (const std::uint64_t seed : {2, 1}) EXPECT_EQ(ingest_rows(make_rows(10, seed)).version.version(), 2);
    EXPECT_THAT(select_partitions().holders(), ElementsAre("a"));
    EXPECT_EQ(read_version(version), concatenate_rows({make_rows(10, 1), make_rows(10, 2)}));
  }
}

TEST_F(LockedDatasetTest, RestoredDiskErasesPurgedRowsAndLabels) {
  ingest_partitions({make_day(1), make_day(2)});
  write_labels("job", pin_newest("job"));
  const MemoryFileSystem backup = disk;
  drop_partitions({"1"}, true);
  disk = backup;
  open_store().synchronize_all({}, get_catalog_factory());
  EXPECT_FALSE(has_stored_bytes("shopper-1"));
  EXPECT_THAT(read_ids(), ElementsAre("shopper-2"));
}

TEST_F(LockedDatasetTest, DropNeedsNoDisk) {
  ingest_day(1);
  SiteFixture other_host;
  other_host.join_catalog(*this, "a");
  other_host.open_store().drop_partitions({.names = {"1"}, .should_purge = true}, *open_catalog(), false);
  EXPECT_THAT(other_host.disk.list_directory("/"), IsEmpty());
  EXPECT_EQ(collect_garbage().removed_object_count, 1);
}

TEST_F(LockedDatasetTest, DirectoryWithUnknownFilesIsImportedOrLeftAlone) {
  ingest_day(1);
  const std::filesystem::path manifest_path = find_files("view").at(0).parent_path() / "manifest-00000001";
  disk.create_file(manifest_path);
  ingest_rows(make_rows(10, 1), {.dataset = "other"});
  EXPECT_ERROR(drop_partitions({"1"}, true), ErrorCode::kUnavailable, "manifest-00000001");
  const std::uint64_t log_index = get_log_index();
  EXPECT_ERROR(collect_garbage(), ErrorCode::kUnavailable, "manifest-00000001");
  EXPECT_ERROR(ingest_day(2), ErrorCode::kUnavailable, "manifest-00000001");
  EXPECT_EQ(get_log_index(), log_index);
  EXPECT_TRUE(has_stored_bytes("shopper-1"));

  import_directory = [&](const DatasetDirectory& directory) {
    EXPECT_EQ(directory.try_lock_writer(), nullptr);
    disk.remove_file(manifest_path);
  };
  EXPECT_EQ(collect_garbage().removed_object_count, 1);
}

TEST_F(LockedDatasetTest, OperatorsFilesStopNoCommandAndStay) {
  ingest_day(1);
  const std::filesystem::path row_path = find_files(".rows").at(0);
  const std::vector<std::filesystem::path> paths{row_path.string() + ".bak", row_path.parent_path() / "Thumbs.db"};
  for (const std::filesystem::path& path : paths) disk.create_file(path);
  ingest_day(2);
  drop_partitions({"1"}, true);
  EXPECT_THAT(read_ids(), ElementsAre("shopper-2"));
  EXPECT_FALSE(has_stored_bytes("shopper-1"));
  for (const std::filesystem::path& path : paths) EXPECT_TRUE(find_file_status(disk, path));
}

TEST_F(LockedDatasetTest, DivergedDiskDeletesAndCommitsNothing) {
  ingest_day(1);
  const std::uint64_t log_index = get_log_index();
  ingest_day(2);
  catalog->roll_back(log_index);
  for (const bool has_view : {true, false}) {
    if (!has_view) disk.remove_file(find_files("view").at(0));
    const auto expected_files = read_stored_files();
    EXPECT_ERROR(collect_garbage(), ErrorCode::kDataLoss, "site-accept");
    EXPECT_ERROR(ingest_day(3), ErrorCode::kDataLoss, "site-accept");
    const AcceptanceReport report = accept_disk();
    EXPECT_FALSE(report.is_accepted);
    ASSERT_THAT(report.objects, SizeIs(1));
    EXPECT_EQ(report.objects[0].partition, "2");
    if (has_view) {
      EXPECT_ERROR(drop_partitions({"1"}), ErrorCode::kDataLoss, "site-accept");
    } else {
      EXPECT_ERROR(pin_exact("probe", {}), ErrorCode::kDataLoss, "site-accept");
    }
    EXPECT_EQ(read_stored_files(), expected_files);
    EXPECT_EQ(select_partitions().version(), 1);
  }
}

TEST_F(LockedDatasetTest, AcceptanceThatFailsAtAnyMutationKeepsTheRowsThatItAdopts) {
  for (std::size_t fault_index = 0;; ++fault_index) {
    SCOPED_TRACE(fault_index);
    SiteFixture site;
    site.ingest_partitions({make_day(1)});
    const std::uint64_t log_index = site.catalog->log.get_committed_position().index();
    for (const std::uint64_t day : {2, 3, 4}) site.ingest_inputs(make_day(day).inputs);
    site.ingest_partitions({{"1", make_day(5).inputs}});
    site.catalog->roll_back(log_index);
    const std::uint64_t discarded_id = site.accept_disk().objects.at(0).object_id;
    std::size_t mutation_count = 0;
    site.disk.set_fault_hook([&](FileOperation, const auto&) {
      if (mutation_count++ >= fault_index) throw Error(ErrorCode::kUnavailable, "injected fault");
    });
    try {
      site.accept_disk({.discarded_object_ids = {discarded_id}, .default_decision = ObjectDecision::kAdopt});
    } catch (const Error& error) {
      ASSERT_EQ(error.get_code(), ErrorCode::kUnavailable);
    }
    site.disk.set_fault_hook(nullptr);
    site.disk.simulate_crash(0.5, fault_index);

    AcceptanceRequest request{.default_decision = ObjectDecision::kDiscard};
    for (const UnlistedObject& object : site.accept_disk().objects) {
      if (object.is_unknown && object.is_intact && object.object_id != discarded_id) {
        request.adopted_object_ids.insert(object.object_id);
      }
    }
    site.accept_disk(request);
    ASSERT_THAT(read_all_batches(*site.open_snapshot(site.select_partitions())).ids,
                ElementsAre("shopper-3", "shopper-4", "shopper-5"));
    EXPECT_FALSE(site.has_stored_bytes("shopper-2"));
    EXPECT_THAT(site.find_files(".header"), SizeIs(3));
    if (mutation_count <= fault_index) break;
  }
}

}  // namespace
}  // namespace coreset
