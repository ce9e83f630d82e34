#include "coordinator/routes/result_download.h"
#include "coordinator/testing/job_lifecycle_fixture.h"

namespace coreset {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class JobDeletionTest : public JobLifecycleTest {
 protected:
  std::string finish_job(const proto::JobRecord& submitted) {
    const std::string& job_id = submitted.specification().job_id();
    run_jobs();
    EXPECT_EQ(get_state(job_id), "done") << store->get_job(job_id).error_message();
    return job_id;
  }

  std::string run_cluster_job(const std::string& warm_start_job_id = "", const std::string& key = "") {
    proto::JobParameters parameters = make_parameters();
    parameters.set_source_job_id(warm_start_job_id);
    return finish_job(jobs->submitter.submit_job(parameters, key));
  }

  std::int64_t count_blobs(const std::string& job_id) {
    std::int64_t blob_count = 0;
    database.run_transaction(Access::kRead, [&](Transaction& sql) {
      blob_count = sql.execute("SELECT COUNT(*) FROM blobs WHERE job_id = $1", {job_id}).at(0).get_integer(0);
    });
    return blob_count;
  }

  std::string download_points(const proto::JobRecord& record) {
    std::string body;
    make_download_response({std::shared_ptr<void>(), &*store}, record, ResultArray::kPoints)
        .write_body([&](std::string_view bytes) { body += bytes; });
    return body;
  }
};

TEST_F(JobDeletionTest, DeletedJobIsUnknownAndItsBlobsAndPinsAreRemoved) {
  const std::string kept_id = run_cluster_job();
  const std::string job_id = run_cluster_job("", "key");
  const proto::JobRecord record = jobs->lifecycle.get_job(job_id);
  ASSERT_GT(count_blobs(job_id), 0);
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_THAT(jobs->deleter.delete_job(job_id), IsEmpty());
    EXPECT_THAT([&] { std::ignore = jobs->lifecycle.get_job(job_id); },
                throws_error(ErrorCode::kNotFound, "was deleted"));
    EXPECT_THAT([&] { jobs->submitter.rerun_job(job_id, ""); }, throws_error(ErrorCode::kNotFound, "was deleted"));
    EXPECT_THAT([&] { jobs->submitter.submit_assign_job(job_id, {.site_timeout_seconds = 1}, ""); },
                throws_error(ErrorCode::kNotFound, "was deleted"));
    EXPECT_THAT([&] { run_cluster_job(job_id); }, throws_error(ErrorCode::kNotFound, "was deleted"));
    EXPECT_THAT([&] { run_cluster_job("", "key"); }, throws_error(ErrorCode::kConflict, "was deleted"));
    EXPECT_EQ(jobs->lifecycle.list_jobs(100, 1).at(0).specification().job_id(), kept_id);
    restart_coordinator();
    run_jobs();
  }
  EXPECT_EQ(count_blobs(job_id), 0);
  EXPECT_EQ(count_pins(), 1);
  EXPECT_LT(store->get_job(job_id).ByteSizeLong(), 200);
  EXPECT_THAT([&] { download_points(record); }, throws_error(ErrorCode::kNotFound, "was deleted"));
  EXPECT_EQ(download_points(jobs->lifecycle.get_job(kept_id)),
            download_points(jobs->lifecycle.get_job(run_cluster_job())));
  EXPECT_EQ(jobs->lifecycle.list_jobs(100, 1).at(0).sequence(), 3);
}

TEST_F(JobDeletionTest, UnknownOrUnfinishedJobIsRefused) {
  EXPECT_THAT([&] { jobs->deleter.delete_job("unknown"); }, throws_error(ErrorCode::kNotFound, "does not exist"));
  const std::string job_id = submit_job();
  EXPECT_THAT([&] { jobs->deleter.delete_job(job_id); }, throws_error(ErrorCode::kConflict, "cancel it first"));
  jobs->lifecycle.cancel_job(job_id);
  jobs->deleter.delete_job(job_id);
  EXPECT_THAT([&] { jobs->submitter.rerun_job(job_id, ""); }, throws_error(ErrorCode::kNotFound, "was deleted"));
}

TEST_F(JobDeletionTest, ListPagesOverManyDeletedJobs) {
  const std::string kept_id = run_cluster_job();
  for (int index = 0; index < 40; ++index)
    jobs->deleter.delete_job(jobs->lifecycle.cancel_job(submit_job()).specification().job_id());
  const std::vector<proto::JobRecord> records = jobs->lifecycle.list_jobs(100, 2);
  ASSERT_EQ(records.size(), 1);
  EXPECT_EQ(records[0].specification().job_id(), kept_id);
}

TEST_F(JobDeletionTest, WarmStartChainRetainsOneDeletedJobAndStillReruns) {
  const std::string first_id = run_cluster_job();
  const std::string second_id = run_cluster_job(first_id);
  const std::string third_id = run_cluster_job(second_id);
  EXPECT_THAT(jobs->deleter.delete_job(first_id), ElementsAre(second_id));
  EXPECT_THAT(jobs->deleter.delete_job(second_id), ElementsAre(third_id));
  run_jobs();
  EXPECT_EQ(count_blobs(first_id), 0);
  EXPECT_GT(count_blobs(second_id), 0);
  const std::string rerun_id = finish_job(jobs->submitter.rerun_job(third_id, "key"));
  EXPECT_EQ(jobs->lifecycle.get_job(rerun_id).result().digest(), jobs->lifecycle.get_job(third_id).result().digest());

  EXPECT_THAT(jobs->deleter.delete_job(third_id), IsEmpty());
  run_jobs();
  EXPECT_EQ(jobs->submitter.rerun_job(third_id, "key").specification().job_id(), rerun_id);
  EXPECT_THAT(jobs->deleter.delete_job(second_id), ElementsAre(rerun_id));
}

TEST_F(JobDeletionTest, JobSubmittedDuringTheSearchForDependentsKeepsItsSource) {
  const std::string source_id = run_cluster_job();
  const std::string warm_id = run_cluster_job(source_id);
  // Only a leader's first search reads the job store.
  restart_coordinator();
  proto::JobRecord rerun;
  // The deletion reads its job's record, and then the outlines.
  database.after_next_read = [&] {
    database.after_next_read = [&] { rerun = jobs->submitter.rerun_job(warm_id, ""); };
  };
  const std::vector<std::string> dependent_ids = jobs->deleter.delete_job(source_id);
  EXPECT_THAT(dependent_ids, ElementsAre(rerun.specification().job_id(), warm_id));
  EXPECT_THAT(jobs->deleter.delete_job(warm_id), IsEmpty());
  const std::string rerun_id = finish_job(rerun);
  EXPECT_THAT(jobs->deleter.delete_job(source_id), ElementsAre(rerun_id));
}

TEST_F(JobDeletionTest, QueuedJobKeepsTheCoresetOfItsSourcesSource) {
  const std::string cluster_id = run_cluster_job();
  const std::string expected_points = download_points(jobs->lifecycle.get_job(cluster_id));
  const std::string recluster_id = finish_job(jobs->submitter.submit_recluster_job(cluster_id, {.k = 2}, ""));
  const proto::JobRecord submitted = jobs->submitter.submit_assign_job(recluster_id, {.site_timeout_seconds = 20}, "");
  const std::string& assign_id = submitted.specification().job_id();
  EXPECT_THAT(jobs->deleter.delete_job(recluster_id), ElementsAre(assign_id));
  EXPECT_THAT(jobs->deleter.delete_job(cluster_id), ElementsAre(assign_id));
  EXPECT_EQ(download_points(jobs->lifecycle.get_job(finish_job(submitted))), expected_points);

  jobs->deleter.delete_job(assign_id);
  run_jobs();
  for (const std::string& job_id : {cluster_id, recluster_id, assign_id}) EXPECT_EQ(count_blobs(job_id), 0);
  EXPECT_EQ(count_pins(), 0);
}

TEST_F(JobDeletionTest, DeletionDuringTheFirstReleaseStillRemovesBlobsAndPins) {
  const std::string job_id = submit_job();
  while (get_state(job_id) != "done") ASSERT_TRUE(jobs->scheduler.advance_job(job_id));
  cluster.set_call_hook([&] { jobs->deleter.delete_job(job_id); });
  run_jobs();
  EXPECT_EQ(count_blobs(job_id), 0);
  EXPECT_EQ(count_pins(), 0);
  EXPECT_FALSE(jobs->lifecycle.has_unreleased_jobs());
}

TEST_F(JobDeletionTest, OldJobIsReleasedAgainWhenItsSiteReturns) {
  const std::string job_id = run_cluster_job();
  runtime.sleep_for(std::chrono::days(2), {});
  cluster.set_reachable("west/1", false);
  jobs->deleter.delete_job(job_id);
  run_jobs();
  EXPECT_EQ(count_blobs(job_id), 0);
  EXPECT_EQ(count_pins(), 0);
  EXPECT_TRUE(jobs->lifecycle.has_unreleased_jobs());
  cluster.set_reachable("west/1", true);
  run_jobs();
  EXPECT_FALSE(jobs->lifecycle.has_unreleased_jobs());
}

TEST_F(JobDeletionTest, RepeatedDeletionCompletesAfterAFaultAtEachWrite) {
  for (const bool does_commit : {false, true}) {
    for (const int fault_index : {0, 1}) {
      const std::string job_id = run_cluster_job();
      int write_count = 0;
      (does_commit ? database.after_write : database.before_write) = [&] {
        if (write_count++ == fault_index) throw Error(ErrorCode::kUnavailable, "injected fault");
      };
      EXPECT_THAT([&] { jobs->deleter.delete_job(job_id); }, throws_error(ErrorCode::kUnavailable, "injected fault"));
      database.before_write = database.after_write = nullptr;
      jobs->deleter.delete_job(job_id);
      run_jobs();
      EXPECT_EQ(count_blobs(job_id), 0);
      EXPECT_EQ(count_pins(), 0);
    }
  }
}

TEST_F(JobLifecycleTest, DeletionReachesASiteThatReturnsAfterDays) {
  const std::string job_id = run_job().specification().job_id();
  cluster.set_reachable("west/0", false);
  jobs->deleter.delete_job(job_id);
  runtime.sleep_for(std::chrono::days(3), {});
  run_jobs();
  ASSERT_TRUE(jobs->lifecycle.has_unreleased_jobs());
  cluster.set_reachable("west/0", true);
  runtime.sleep_for(std::chrono::hours(1), {});
  run_jobs();
  EXPECT_EQ(count_pins(), 0);
  EXPECT_FALSE(jobs->lifecycle.has_unreleased_jobs());
}

}  // namespace
}  // namespace coreset
