#include "coordinator/admission/job_admission.h"
#include "coordinator/testing/job_lifecycle_fixture.h"

namespace coreset {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(JobLifecycleTest, JobPassesThroughEachStageAndKeepsItsPins) {
  const std::string job_id = submit_job();
  EXPECT_EQ(get_state(job_id), "pinning");
  ASSERT_TRUE(jobs->scheduler.advance_job(job_id));
  EXPECT_EQ(get_state(job_id), "queued");
  cluster.ingest_rows("west/0", 7);
  ASSERT_TRUE(jobs->scheduler.advance_job(job_id));
  const proto::JobRecord done = store->get_job(job_id);
  ASSERT_EQ(get_state_name(done.state()), "done") << done.error_message();
  EXPECT_EQ(done.result().point_count(), 4 * kSiteRowCount);
  EXPECT_EQ(done.versions().versions_size(), 4);

  EXPECT_FALSE(jobs->scheduler.advance_job(job_id));
  runtime.sleep_for(kDoneReleaseDelay, {});
  EXPECT_TRUE(jobs->scheduler.advance_job(job_id));
  EXPECT_TRUE(jobs->lifecycle.get_job(job_id).is_released());
  EXPECT_EQ(jobs->lifecycle.get_job(job_id).progress().bytes().total(), done.progress().bytes().total());
  EXPECT_EQ(count_pins(), 1);
  EXPECT_THAT([&] { jobs->lifecycle.cancel_job(job_id); }, throws_error(ErrorCode::kConflict, "state=done"));
}

TEST_F(JobLifecycleTest, SameKeyReturnsSameJobAndRefusesOtherParameters) {
  const std::string job_id = submit_job(make_parameters(), "key");
  run_jobs();
  restart_coordinator();
  EXPECT_EQ(submit_job(make_parameters(), "key"), job_id);
  EXPECT_THAT([&] { submit_job(make_parameters(4), "key"); }, throws_error(ErrorCode::kConflict, job_id));
  EXPECT_THAT([&] { jobs->submitter.rerun_job(job_id, "key"); }, throws_error(ErrorCode::kConflict, job_id));
  EXPECT_FALSE(jobs->lifecycle.has_unreleased_jobs());
}

TEST_F(JobLifecycleTest, BadSubmissionIsRefusedAndStoresNothing) {
  EXPECT_THAT([&] { submit_job(make_parameters(401)); },
              throws_error(ErrorCode::kInvalidArgument, "k=401 exceeds row_count=400"));
  proto::JobParameters parameters = make_parameters();
  parameters.add_excluded_sites("north/0");
  EXPECT_THAT([&] { submit_job(parameters); }, throws_error(ErrorCode::kInvalidArgument, "north/0"));
  config.limits.relay_memory_bytes = 1;
  EXPECT_THAT([&] { submit_job(); }, throws_error(ErrorCode::kResourceExhausted, "needs relay_memory_bytes="));
  EXPECT_THAT(store->list_jobs(100, 100), IsEmpty());
}

TEST_F(JobLifecycleTest, EmptyDatasetIsRefusedAfterPinning) {
  proto::JobParameters parameters = make_parameters();
  parameters.set_dataset("misspelled");
  const proto::JobRecord record = run_job(parameters);
  EXPECT_EQ(get_state_name(record.state()), "refused");
  EXPECT_THAT(record.error_message(), HasSubstr("k=3"));
}

TEST_F(JobLifecycleTest, JobsPinAtOnceAndStartInOrderWithinTheLimits) {
  config.limits.max_concurrent_jobs = 1;
  config.limits.max_queued_jobs = 2;
  const std::vector<std::string> job_ids = {submit_job(), submit_job(), submit_job()};
  EXPECT_THAT([&] { submit_job(); }, throws_error(ErrorCode::kResourceExhausted, "max_queued_jobs=2"));
  EXPECT_EQ(jobs->scheduler.list_ready_jobs(), job_ids);
  for (const std::string& job_id : job_ids) jobs->scheduler.advance_job(job_id);
  EXPECT_THAT(jobs->scheduler.list_ready_jobs(), ElementsAre(job_ids[0]));
  EXPECT_FALSE(jobs->scheduler.advance_job(job_ids[1]));

  config.limits.max_concurrent_jobs = 3;
  const proto::JobRecord record = jobs->lifecycle.get_job(job_ids[0]);
  config.limits.coordinator_memory_bytes =
      2 * compute_job_size(record.specification(), record.versions()).memory.coordinator_bytes;
  EXPECT_THAT(jobs->scheduler.list_ready_jobs(), ElementsAre(job_ids[0], job_ids[1]));

  // The third job needs the first one's memory, which is therefore released without the usual delay.
  jobs->scheduler.advance_job(job_ids[0]);
  EXPECT_THAT(jobs->scheduler.list_ready_jobs(), ElementsAre(job_ids[1], job_ids[0]));
  jobs->scheduler.advance_job(job_ids[0]);
  EXPECT_THAT(jobs->scheduler.list_ready_jobs(), ElementsAre(job_ids[1], job_ids[2]));
}

TEST_F(JobLifecycleTest, CancelStopsARunningJobAndReleasesItsPins) {
  const std::string job_id = submit_job();
  jobs->scheduler.advance_job(job_id);
  ASSERT_EQ(count_pins(), 1);
  cluster.set_call_hook([&] { jobs->lifecycle.cancel_job(job_id); });
  jobs->scheduler.advance_job(job_id);
  cluster.set_call_hook({});
  run_jobs();
  EXPECT_EQ(get_state_name(jobs->lifecycle.cancel_job(job_id).state()), "cancelled");
  EXPECT_TRUE(jobs->lifecycle.get_job(job_id).is_released());
  EXPECT_EQ(count_pins(), 0);
}

TEST_F(JobLifecycleTest, UnreachableSiteRefusesTheJobAndIsReleasedWhenItReturns) {
  const std::string job_id = submit_job();
  jobs->scheduler.advance_job(job_id);
  cluster.set_reachable("west/1", false);
  run_jobs();
  EXPECT_EQ(get_state(job_id), "refused");
  EXPECT_THAT(jobs->lifecycle.get_job(job_id).error_message(), HasSubstr("west/1"));
  EXPECT_EQ(count_pins(), 0);
  EXPECT_TRUE(jobs->lifecycle.has_unreleased_jobs());

  restart_coordinator();
  cluster.set_reachable("west/1", true);
  run_jobs();
  EXPECT_FALSE(jobs->lifecycle.has_unreleased_jobs());
}

TEST_F(JobLifecycleTest, RepeatedReleasesDoNotStarveThoseOfLaterJobs) {
  constexpr int kJobCount = 12;
  std::vector<std::string> job_ids(kJobCount);
  for (std::string& job_id : job_ids) {
    job_id = submit_job();
    jobs->scheduler.advance_job(job_id);
  }
  ASSERT_EQ(count_pins(), kJobCount);
  cluster.set_reachable("west/1", false);
  for (const std::string& job_id : job_ids) jobs->lifecycle.cancel_job(job_id);
  run_jobs();
  EXPECT_EQ(count_pins(), 0);
}

TEST_F(JobLifecycleTest, ExcludedSitesAreNotContactedAndAreRecorded) {
  cluster.set_reachable("west-relay", false);
  proto::JobParameters parameters = make_parameters();
  for (const char* site : {"west/1", "west/0", "west/1"}) parameters.add_excluded_sites(site);
  const Json report = encode_report(run_job(parameters));
  EXPECT_EQ(report.at("point_count"), 2 * kSiteRowCount);
  EXPECT_EQ(report.at("versions").size(), 2);
  EXPECT_EQ(report.at("parameters").at("excluded_sites"), Json::array({"west/0", "west/1"}));
}

TEST_F(JobLifecycleTest, RerunRecomputesOnTheOldVersionsAndComparesDigests) {
  const proto::JobRecord original = run_job();
  const std::string& original_id = original.specification().job_id();
  cluster.ingest_rows("east/1", 50);
  const auto rerun_job = [&] {
    const std::string job_id = jobs->submitter.rerun_job(original_id, "").specification().job_id();
    run_jobs();
    return encode_job(jobs->lifecycle.get_job(job_id));
  };
  Json rerun = rerun_job();
  EXPECT_EQ(rerun["result"]["digest"], original.result().digest());
  EXPECT_EQ(rerun["rerun"]["is_identical"], true);
  EXPECT_GT(rerun["bytes"]["total"], 0);

  store->update_job(original_id, [](proto::JobRecord& record) { record.mutable_result()->set_digest("other"); });
  rerun = rerun_job();
  EXPECT_EQ(rerun["state"], "failed");
  EXPECT_THAT(rerun["error"]["message"].dump(), HasSubstr("expected other"));

  store->update_job(original_id,
                    [](proto::JobRecord& record) { record.mutable_specification()->set_algorithm_version(0); });
  EXPECT_THAT(rerun_job, testing::ThrowsMessage<Error>(HasSubstr("it ran under algorithm_version=0")));
}

TEST_F(JobLifecycleTest, FencedLeaderStopsWithoutChangingTheJob) {
  const std::string job_id = submit_job();
  ASSERT_TRUE(acquire_lease(database, "successor", Milliseconds(0)).epoch);
  run_jobs();
  EXPECT_TRUE(jobs->lifecycle.is_stopped());
  EXPECT_EQ(get_state_name(store->get_job(job_id).state()), "pinning");
  restart_coordinator();
  run_jobs();
  EXPECT_EQ(get_state(job_id), "done");
}

TEST_F(JobLifecycleTest, FullDiskRefusesTheJobAndNeverReportsItDone) {
  const std::string job_id = submit_job();
  jobs->scheduler.advance_job(job_id);
  std::atomic<int> write_count = 0;
  const Milliseconds repair_time = runtime.get_monotonic_time() + std::chrono::hours(1);
  database.before_write = [&] {
    if (write_count++ == 0 || runtime.get_monotonic_time() >= repair_time) return;
    EXPECT_EQ(get_state(job_id), "running");
    throw Error(ErrorCode::kResourceExhausted, "the disk is full");
  };
  run_jobs();
  EXPECT_EQ(get_state(job_id), "refused");
  EXPECT_THAT(jobs->lifecycle.get_job(job_id).error_message(), HasSubstr("the disk is full"));
  EXPECT_EQ(count_pins(), 0);
}

TEST_F(JobLifecycleTest, FullDiskDelaysTheRecordsOfLostJobsButNotTheTakeover) {
  const std::string lost_id = run_job().specification().job_id();
  // A deletion makes the takeover load the index before it stores the lost job.
  jobs->deleter.delete_job(run_job().specification().job_id());
  database.run_transaction(Access::kWrite, [](Transaction& transaction) { transaction.execute("DELETE FROM jobs"); });
  operations.reset();
  jobs.emplace(config, *store, *catalog, cluster, runtime);
  operations.emplace(config, *catalog, *store, *jobs, runtime);
  database.before_write = [] { throw Error(ErrorCode::kResourceExhausted, "the disk is full"); };
  operations->recover_jobs();

  std::stop_source stop_source;
  database.before_write = nullptr;
  database.after_write = [&] { stop_source.request_stop(); };
  operations->maintain_jobs(stop_source.get_token());
  database.after_write = nullptr;
  EXPECT_THAT(jobs->lifecycle.get_job(lost_id).error_message(), HasSubstr("lost"));
  EXPECT_NE(jobs->lifecycle.lock_job_index()->find_job(lost_id), nullptr);
}

TEST_F(JobLifecycleTest, DiskThatIsTooSmallForTheResultRefusesTheJobBeforeItsTransfer) {
  database.free_bytes = 100;
  const std::string job_id = submit_job();
  run_jobs();
  EXPECT_EQ(get_state(job_id), "refused");
  EXPECT_THAT(jobs->lifecycle.get_job(job_id).error_message(), HasSubstr("the job store's disk has free_bytes=100"));
}

// The parameters are whether the faulty write commits, and whether the coordinator crashes at it or sees one error.
class JobLifecycleFaultTest : public JobLifecycleTest, public testing::WithParamInterface<std::tuple<bool, bool>> {};

INSTANTIATE_TEST_SUITE_P(, JobLifecycleFaultTest, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(JobLifecycleFaultTest, FaultAtEachWriteGivesOneJobWithTheFaultFreeResult) {
  const auto [does_commit, does_crash] = GetParam();
  const std::string expected_digest = run_job().result().digest();
  ASSERT_THAT(expected_digest, testing::Not(IsEmpty()));
  for (int fault_index = 0;; ++fault_index) {
    SCOPED_TRACE(fmt::format("fault_index={}", fault_index));
    std::atomic<int> write_count = 0;
    database.before_write = [&] {
      if (jobs->lifecycle.is_stopped()) throw Error(ErrorCode::kUnavailable, "the coordinator has crashed");
    };
    (does_commit ? database.after_write : database.before_write) = [&] {
      if (write_count++ != fault_index && !jobs->lifecycle.is_stopped()) return;
      if (does_crash) jobs->lifecycle.stop();
      throw Error(ErrorCode::kUnavailable, "injected fault");
    };
    const std::string key = std::to_string(fault_index);
    try {
      submit_job(make_parameters(), key);
    } catch (const Error& error) {
      ASSERT_EQ(error.get_code(), ErrorCode::kUnavailable);
    }
    if (jobs->lifecycle.is_stopped()) restart_coordinator();
    const std::string job_id = submit_job(make_parameters(), key);
    run_jobs();
    if (jobs->lifecycle.is_stopped()) restart_coordinator();
    run_jobs();
    database.before_write = database.after_write = nullptr;

    const proto::JobRecord record = store->get_job(job_id);
    ASSERT_EQ(record.result().digest(), expected_digest) << record.error_message();
    ASSERT_EQ(record.sequence(), fault_index + 2);
    ASSERT_TRUE(record.is_released());
    if (write_count <= fault_index) break;
  }
}

}  // namespace
}  // namespace coreset
