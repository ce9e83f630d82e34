#include "coordinator/lifecycle/holder_notifier.h"
#include "coordinator/testing/job_lifecycle_fixture.h"

#include <thread>

namespace coreset {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class CatalogOperationsTest : public JobLifecycleTest {
 protected:
  void execute_statements(const std::vector<std::string>& statements) {
    database.run_transaction(Access::kWrite, [&](Transaction& transaction) {
      for (const std::string& statement : statements) transaction.execute(statement);
    });
  }

  void back_up_store() {
    for (const char* table : kTables)
      execute_statements({fmt::format("CREATE TABLE old_{0} AS SELECT * FROM {0}", table)});
  }

  void restore_store() {
    for (const char* table : kTables) {
      execute_statements(
          {fmt::format("DELETE FROM {}", table), fmt::format("INSERT INTO {0} SELECT * FROM old_{0}", table)});
    }
    restart_coordinator();
  }

  std::string queue_job() {
    std::string job_id = submit_job();
    jobs->scheduler.advance_job(job_id);
    return job_id;
  }

  std::string submit_series_job() {
    return jobs->submitter.submit_job(make_parameters(), "", nullptr, {}, "nightly").specification().job_id();
  }

  // Returns a cancelled job that has cached rows.
  std::string cache_rows() {
    std::string job_id = queue_job();
    store->store_blob(job_id, "coreset/0", "rows");
    jobs->lifecycle.cancel_job(job_id);
    run_jobs();
    return job_id;
  }

  bool needs_synchronization(const std::string& site) {
    return catalog->read_state()->find_site("default", site)->holders.at(site).needs_synchronization();
  }

  static constexpr std::array kTables = {"jobs", "blobs", "chunks"};
};

TEST_F(CatalogOperationsTest, PinKeepsADroppedPartitionUntilTheRetentionAfterTheJobsEnd) {
  config.limits.retention_days = 1;
  cluster.ingest_rows("west/0", 7, "day");
  proto::JobParameters parameters = make_parameters();
  parameters.set_allow_empty_sites(true);
  const std::string job_id = submit_job(parameters);
  jobs->scheduler.advance_job(job_id);
  cluster.drop_partition("west/0", "day", false);
  runtime.sleep_for(std::chrono::days(2), {});
  operations->release_expired_jobs();
  run_jobs();
  EXPECT_EQ(jobs->lifecycle.get_job(job_id).result().point_count(), 4 * kSiteRowCount + 7);
  operations->release_expired_jobs();
  EXPECT_EQ(count_pins(), 1);

  runtime.sleep_for(std::chrono::days(1), {});
  operations->release_expired_jobs();
  EXPECT_EQ(count_pins(), 0);
  const std::string rerun_id = jobs->submitter.rerun_job(job_id, "").specification().job_id();
  run_jobs();
  EXPECT_THAT(jobs->lifecycle.get_job(rerun_id).error_message(), HasSubstr("partition=day of site=west/0"));
}

TEST_F(CatalogOperationsTest, PurgeRefusesListsAndErasesOnlyWhatHasReadItsRows) {
  run_job();
  const std::string earlier_cached_id = cache_rows();
  const std::string earlier_queued_id = queue_job();
  cluster.ingest_rows("west/0", 7, "day");
  const std::string done_id = queue_job();
  jobs->scheduler.advance_job(done_id);
  const std::string recluster_id = jobs->submitter.submit_recluster_job(done_id, {.k = 2}, "").specification().job_id();
  const std::string cached_id = queue_job();
  store->store_blob(cached_id, "coreset/0", "rows");

  EXPECT_THAT(cluster.drop_partition("west/0", "day", true).outcome.affected_job_ids(),
              UnorderedElementsAre(done_id, recluster_id));
  EXPECT_THAT(jobs->lifecycle.get_job(cached_id).error_message(), HasSubstr("was purged"));
  EXPECT_THAT(store->list_blob_keys(cached_id), IsEmpty());
  EXPECT_THAT(store->list_blob_keys(earlier_cached_id), ElementsAre("coreset/0"));
  EXPECT_EQ(get_state(earlier_queued_id), "queued");
}

TEST_F(CatalogOperationsTest, PurgeListsAJobWithADamagedRecordUntilItIsDeleted) {
  const std::string job_id = run_job().specification().job_id();
  execute_statements({"UPDATE jobs SET checksum = 0"});
  restart_coordinator();
  EXPECT_THAT(operations->retire_site({"default"}, "west/0", false), IsEmpty());
  EXPECT_THAT(operations->retire_site({"default"}, "west/0", true), ElementsAre(job_id));
  jobs->deleter.delete_job(job_id);
  EXPECT_THAT(operations->retire_site({"default"}, "west/0", true), IsEmpty());
}

TEST_F(CatalogOperationsTest, RestoredStoreRepeatsDeletionsAndListsLostJobs) {
  const std::string done_id = run_job().specification().job_id();
  const std::string queued_id = queue_job();
  back_up_store();
  const std::string lost_id = run_job().specification().job_id();
  for (const std::string& job_id : {done_id, queued_id}) jobs->deleter.delete_job(job_id);
  restore_store();

  const std::vector<proto::JobRecord> records = jobs->lifecycle.list_jobs(100, 100);
  ASSERT_EQ(records.size(), 1);
  EXPECT_EQ(records[0].specification().job_id(), lost_id);
  EXPECT_THAT(records[0].error_message(), HasSubstr("lost"));
  EXPECT_EQ(count_pins(), 1);
  jobs->deleter.purge_deleted_jobs();
  run_jobs();
  EXPECT_THAT(store->list_blob_keys(done_id), IsEmpty());
  jobs->deleter.delete_job(lost_id);
  EXPECT_EQ(count_pins(), 0);
  EXPECT_THAT(jobs->lifecycle.list_jobs(100, 100), IsEmpty());
}

TEST_F(CatalogOperationsTest, RestoredStoreRepeatsAPurge) {
  cluster.ingest_rows("west/0", 7, "day");
  const std::string cached_id = cache_rows();
  const std::string queued_id = queue_job();
  back_up_store();
  cluster.drop_partition("west/0", "day", true);
  restore_store();
  EXPECT_THAT(store->list_blob_keys(cached_id), IsEmpty());
  EXPECT_THAT(jobs->lifecycle.get_job(queued_id).error_message(), HasSubstr("was purged"));
}

TEST_F(CatalogOperationsTest, JobThatWasPinningInABackupRunsAgainOnItsPin) {
  cluster.ingest_rows("west/0", 5, "day");
  cluster.drop_partition("west/0", "day", false);
  const std::string job_id = submit_job();
  back_up_store();
  // The nodes keep their sessions, since the job is not yet released.
  while (get_state(job_id) != "done") ASSERT_TRUE(jobs->scheduler.advance_job(job_id));
  const proto::JobRecord expected = jobs->lifecycle.get_job(job_id);
  cluster.ingest_rows("west/0", 7);
  restore_store();
  ASSERT_EQ(get_state(job_id), "pinning");
  run_jobs();
  const proto::JobRecord record = jobs->lifecycle.get_job(job_id);
  EXPECT_EQ(record.result().digest(), expected.result().digest()) << record.error_message();
  EXPECT_EQ(encode_report(record).at("versions"), encode_report(expected).at("versions"));
}

TEST_F(CatalogOperationsTest, JobsThatEndedAfterABackupKeepTheirEnds) {
  proto::JobParameters late_parameters = make_parameters();
  late_parameters.set_last_partition("late");
  const std::vector job_ids{queue_job(), submit_job(), submit_job(late_parameters)};
  back_up_store();
  jobs->lifecycle.cancel_job(job_ids[0]);
  jobs->lifecycle.cancel_job(job_ids[1]);
  jobs->scheduler.advance_job(job_ids[2]);
  const auto describe_ends = [&] {
    return std::vector(std::from_range, job_ids | std::views::transform([&](const std::string& job_id) {
                                          const proto::JobRecord job = jobs->lifecycle.get_job(job_id);
                                          return std::tuple(get_state(job_id), job.error_message(),
                                                            job.finish_unix_ms());
                                        }));
  };
  const auto expected_ends = describe_ends();
  ASSERT_EQ(get_state(job_ids[2]), "refused");
  // No job has been released yet.
  restore_store();
  EXPECT_EQ(describe_ends(), expected_ends);
}

TEST_F(CatalogOperationsTest, JobThatIsRefusedWithoutAQuorumKeepsNoPinThatCommitsLater) {
  const std::string job_id = submit_job();
  back_up_store();
  log.set_quorum(false);
  run_jobs();
  ASSERT_EQ(get_state(job_id), "refused");
  log.set_quorum(true);
  run_jobs();
  EXPECT_EQ(count_pins(), 0);
  restore_store();
  EXPECT_EQ(get_state(job_id), "refused");
}

TEST_F(CatalogOperationsTest, CancellationThatOnlyTheCatalogHasKeepsTheJobFromItsResult) {
  const std::string job_id = queue_job();
  database.before_write = [] { throw Error(ErrorCode::kUnavailable, "injected fault"); };
  EXPECT_THAT([&] { jobs->lifecycle.cancel_job(job_id); }, throws_error(ErrorCode::kUnavailable, "injected fault"));
  database.before_write = nullptr;
  run_jobs();
  EXPECT_EQ(get_state(job_id), "cancelled");
}

TEST_F(CatalogOperationsTest, DeletionThatCommitsAfterItsRequestHasFailedIsApplied) {
  const std::string job_id = run_job().specification().job_id();
  log.set_quorum(false);
  EXPECT_THAT([&] { jobs->deleter.delete_job(job_id); }, throws_error(ErrorCode::kUnavailable, "no quorum"));
  operations->apply_job_changes();
  EXPECT_EQ(get_state(job_id), "done");
  log.set_quorum(true);
  EXPECT_THAT([&] { jobs->submitter.rerun_job(job_id, ""); }, throws_error(ErrorCode::kNotFound, "was deleted"));
  operations->apply_job_changes();
  EXPECT_THAT([&] { get_state(job_id); }, throws_error(ErrorCode::kNotFound, "was deleted"));
  jobs->deleter.purge_deleted_jobs();
  run_jobs();
  EXPECT_THAT(store->list_blob_keys(job_id), IsEmpty());
}

TEST_F(CatalogOperationsTest, AcceptedJobsKeepTheirRowsWhenTheSourceIsDeletedOrExpires) {
  config.limits.retention_days = 1;
  proto::JobParameters parameters = make_parameters();
  parameters.set_allow_empty_sites(true);
  for (const bool is_deleted : {true, false}) {
    const std::string name = is_deleted ? "first" : "second";
    cluster.ingest_rows("west/0", is_deleted ? 7 : 8, name);
    const proto::JobRecord source = run_job(parameters);
    const std::string& source_id = source.specification().job_id();
    cluster.drop_partition("west/0", name, false);
    const std::array accepted_jobs{jobs->submitter.rerun_job(source_id, ""),
                                   jobs->submitter.submit_assign_job(source_id, {.site_timeout_seconds = 20}, "")};
    if (is_deleted) {
      jobs->deleter.delete_job(source_id);
    } else {
      runtime.sleep_for(std::chrono::days(2), {});
      operations->release_expired_jobs();
    }
    ASSERT_TRUE(catalog->read_state()->find_job(source_id)->is_released);
    cluster.synchronize_site("west/0");
    restart_coordinator();
    run_jobs();
    for (const proto::JobRecord& accepted : accepted_jobs) {
      const proto::JobRecord job = jobs->lifecycle.get_job(accepted.specification().job_id());
      EXPECT_EQ(job.result().point_count(), source.result().point_count()) << job.error_message();
    }
  }
}

TEST_F(CatalogOperationsTest, NoJobIsAcceptedWhileThePinOfItsSourceIsBeingReleased) {
  const std::string job_id = run_job().specification().job_id();
  jobs->lifecycle.run_pin_release({job_id}, [&](const auto& /*readers*/) {
    EXPECT_THAT([&] { jobs->submitter.rerun_job(job_id, ""); }, throws_error(ErrorCode::kUnavailable, job_id));
  });
  EXPECT_NO_THROW(jobs->submitter.rerun_job(job_id, ""));
}

TEST_F(CatalogOperationsTest, NoJobIsAcceptedWhileTheDeletionOfItsSourceMayStillCommit) {
  const std::string other_id = run_job().specification().job_id();
  const std::string job_id = run_job().specification().job_id();
  log.set_quorum(false);
  EXPECT_THAT([&] { jobs->deleter.delete_job(job_id); }, throws_error(ErrorCode::kUnavailable));
  EXPECT_THAT([&] { jobs->submitter.rerun_job(job_id, ""); }, throws_error(ErrorCode::kUnavailable));
  EXPECT_NO_THROW(jobs->submitter.rerun_job(other_id, ""));
  log.set_quorum(true);
  EXPECT_THAT([&] { jobs->submitter.rerun_job(job_id, ""); }, throws_error(ErrorCode::kNotFound, "was deleted"));
}

TEST_F(CatalogOperationsTest, JobOfAnotherJobStoreDoesNotFollowLaterJobsOfItsSeries) {
  const std::string earlier_id = submit_series_job();
  back_up_store();
  execute_statements({"DELETE FROM jobs"});
  restart_coordinator();
  const std::string later_id = submit_series_job();
  run_jobs();
  restore_store();
  run_jobs();
  EXPECT_THAT(jobs->lifecycle.get_job(earlier_id).error_message(), HasSubstr("has continued"));
  EXPECT_THAT([&] { submit_series_job(); }, throws_error(ErrorCode::kNotFound, later_id));
}

TEST_F(CatalogOperationsTest, SeriesContinuesAfterARestoreThatLostOnlyACancelledJob) {
  const std::string done_id = submit_series_job();
  run_jobs();
  back_up_store();
  const std::string cancelled_id = submit_series_job();
  jobs->scheduler.advance_job(cancelled_id);
  jobs->lifecycle.cancel_job(cancelled_id);
  restore_store();
  EXPECT_EQ(get_start_job_id(jobs->lifecycle.get_job(submit_series_job())), done_id);
}

TEST_F(CatalogOperationsTest, SeriesContinuesAfterAJobThatTimedOutWhileItCommittedItsResult) {
  const std::string done_id = submit_series_job();
  run_jobs();
  const std::string job_id = submit_series_job();
  jobs->scheduler.advance_job(job_id);
  log.set_quorum(false);
  jobs->scheduler.advance_job(job_id);
  EXPECT_THAT(jobs->lifecycle.get_job(job_id).error_message(), HasSubstr("site_timeout_seconds=20: catalog"));
  log.set_quorum(true);
  restart_coordinator();
  EXPECT_EQ(get_start_job_id(jobs->lifecycle.get_job(submit_series_job())), done_id);
}

TEST_F(CatalogOperationsTest, SeriesContinuesAfterAJobThatWasCancelledJustBeforeItWasDone) {
  const std::string done_id = submit_series_job();
  run_jobs();
  const std::string job_id = submit_series_job();
  jobs->scheduler.advance_job(job_id);
  log.after_next_wait = [&] {
    ASSERT_TRUE(catalog->read_state()->find_job(job_id)->has_result);
    jobs->lifecycle.cancel_job(job_id);
  };
  run_jobs();
  ASSERT_EQ(get_state(job_id), "cancelled");
  EXPECT_EQ(get_start_job_id(jobs->lifecycle.get_job(submit_series_job())), done_id);
}

TEST_F(CatalogOperationsTest, ReclusterJobsInheritThePinOfADeletedJobUntilTheirRetentionEnds) {
  config.limits.retention_days = 1;
  std::string job_id = run_job().specification().job_id();
  for (int generation = 0; generation < 2; ++generation) {
    const proto::JobRecord recluster = jobs->submitter.submit_recluster_job(job_id, {.k = 2}, "");
    run_jobs();
    jobs->deleter.delete_job(std::exchange(job_id, recluster.specification().job_id()));
    EXPECT_EQ(count_pins(), 1);
  }
  runtime.sleep_for(std::chrono::days(2), {});
  operations->release_expired_jobs();
  EXPECT_EQ(count_pins(), 0);
}

TEST_F(CatalogOperationsTest, NotifierRepeatsItsCallUntilTheHolderHasConfirmed) {
  operations->retire_site({"default"}, "west/0", true);
  ASSERT_TRUE(needs_synchronization("west/0"));
  cluster.set_reachable("west/0", false);
  std::atomic<int> call_count = 0;
  cluster.set_call_hook([&] { cluster.set_reachable("west/0", ++call_count > 4); });
  HolderNotifier notifier(config, *catalog, store->get_epoch(), cluster, runtime);
  const std::jthread thread([&](const std::stop_token& stop_token) { notifier.notify_holders(stop_token); });
  for (int attempt = 0; attempt < 3000 && needs_synchronization("west/0"); ++attempt) {
    std::this_thread::sleep_for(Milliseconds(10));
  }
  EXPECT_FALSE(needs_synchronization("west/0"));
  EXPECT_GT(call_count, 4);
}

}  // namespace
}  // namespace coreset
