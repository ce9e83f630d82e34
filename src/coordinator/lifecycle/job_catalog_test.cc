#include "coordinator/admission/version_selection.h"
#include "coordinator/testing/job_lifecycle_fixture.h"

namespace coreset {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST_F(JobLifecycleTest, AssignAndDeleteFollowASiteToAnotherRegion) {
  const std::string job_id = run_job().specification().job_id();
  config.regions[0].sites.append_range(config.regions[1].sites);
  config.regions.pop_back();
  cluster.set_reachable("west-relay", false);

  const std::string assign_id =
      jobs->submitter.submit_assign_job(job_id, {.site_timeout_seconds = 20}, "").specification().job_id();
  run_jobs();
  EXPECT_EQ(jobs->lifecycle.get_job(assign_id).result().point_count(), 4 * kSiteRowCount);
  EXPECT_THAT([&] { jobs->submitter.rerun_job(job_id, ""); },
              throws_error(ErrorCode::kInvalidArgument, "site=west/0 is no longer in region=west"));
  for (const std::string& deleted_id : {assign_id, job_id}) jobs->deleter.delete_job(deleted_id);
  run_jobs();
  EXPECT_EQ(count_pins(), 0);
}

TEST_F(JobLifecycleTest, UnfinishedJobIsRefusedAtOnceAfterItsSiteHasMoved) {
  const std::string job_id = submit_job();
  jobs->scheduler.advance_job(job_id);
  config.regions[0].sites.push_back(config.regions[1].sites.back());
  config.regions[1].sites.pop_back();
  restart_coordinator();
  jobs->scheduler.advance_job(job_id);
  EXPECT_EQ(get_state(job_id), "refused");
  EXPECT_THAT(jobs->lifecycle.get_job(job_id).error_message(), HasSubstr("site=west/1 has moved from region=west"));
}

TEST_F(JobLifecycleTest, UnfinishedJobResumesThroughARelayOfAnotherName) {
  const std::string expected_digest = run_job().result().digest();
  const std::string job_id = submit_job();
  jobs->scheduler.advance_job(job_id);
  cluster.set_reachable("west-relay", false);
  cluster.add_relay("new-relay", runtime);
  config.regions[1].relays[0].name = "new-relay";
  restart_coordinator();
  run_jobs();
  EXPECT_EQ(get_state(job_id), "done");
  EXPECT_EQ(jobs->lifecycle.get_job(job_id).result().digest(), expected_digest);
}

TEST_F(JobLifecycleTest, SelectionNamesOnlyTheHoldersInTheRegionThatHaveAllOfItsPartitions) {
  for (const char* name : {"1", "2"}) cluster.ingest_rows("west/1", 10, name);
  for (const char* name : {"2", "3"}) cluster.ingest_rows("west/1", 10, name, "west/0");
  for (const char* name : {"1", "2", "3"}) cluster.ingest_rows("west/1", 10, name, "east/0");
  const auto select_range = [&](const char* first_partition, const char* last_partition) {
    proto::JobSpecification specification;
    specification.add_regions()->add_sites("west/1");
    proto::JobParameters& parameters = *specification.mutable_parameters();
    for (const char* site : {"east/0", "east/1", "west/0"}) parameters.add_excluded_sites(site);
    parameters.set_first_partition(first_partition);
    parameters.set_last_partition(last_partition);
    return select_versions(config, catalog->read_state()->get_dataset("default"), specification);
  };
  EXPECT_THAT(select_range("2", "2").versions.versions(0).holders(), ElementsAre("west/1", "west/0"));
  EXPECT_THAT(select_range("2", "3").versions.versions(0).holders(), ElementsAre("west/0"));
  EXPECT_THAT(select_range("1", "3").late_sites.at(0).reason(), HasSubstr("no holder"));
}

TEST_F(JobLifecycleTest, RerunWaitsWhileAnOlderDiskLacksItsRows) {
  const MemoryFileSystem older_disk = cluster.get_disk("west/1");
  cluster.ingest_rows("west/1", 50, "day");
  const std::string original_id = run_job().specification().job_id();
  const auto rerun_job = [&] {
    const std::string job_id = jobs->submitter.rerun_job(original_id, "").specification().job_id();
    run_jobs();
    return encode_job(jobs->lifecycle.get_job(job_id));
  };
  cluster.get_disk("west/1") = older_disk;
  EXPECT_EQ(rerun_job()["error"]["code"], "deadline_exceeded");
  cluster.synchronize_site("west/1");
  EXPECT_THAT(rerun_job()["error"]["message"].dump(), HasSubstr("west/1 has no holder"));
  cluster.ingest_rows("west/1", 50, "day");
  EXPECT_EQ(rerun_job()["rerun"]["is_identical"], true);
}

TEST_F(JobLifecycleTest, RunningJobUsesAHolderThatStoredItsRowsAfterThePin) {
  proto::JobParameters parameters = make_parameters();
  parameters.set_first_partition("day");
  for (const char* site : {"east/0", "east/1", "west/0", "west/1"}) cluster.ingest_rows(site, 50, "day");
  const std::string expected_digest = run_job(parameters).result().digest();
  const std::string job_id = submit_job(parameters);
  jobs->scheduler.advance_job(job_id);
  cluster.ingest_rows("west/1", 50, "day", "west/0");
  cluster.set_reachable("west/1", false);
  run_jobs();
  EXPECT_EQ(get_state(job_id), "done");
  EXPECT_EQ(jobs->lifecycle.get_job(job_id).result().digest(), expected_digest);
}

TEST_F(JobLifecycleTest, HoldersAreAskedWhileThePinCommits) {
  const std::string job_id = submit_job();
  std::atomic<bool> has_call = false;
  cluster.set_call_hook([&] {
    has_call = true;
    has_call.notify_all();
  });
  log.after_next_wait = [&] { has_call.wait(false); };
  run_jobs();
  EXPECT_EQ(get_state(job_id), "done");
}

TEST_F(JobLifecycleTest, HoldersAreAskedAgainIfThePinSelectsAnotherHolder) {
  proto::JobParameters parameters = make_parameters();
  parameters.set_first_partition("day");
  for (const char* site : {"east/0", "east/1", "west/0", "west/1"}) cluster.ingest_rows(site, 50, "day");
  const std::string job_id = submit_job(parameters);
  std::atomic<bool> is_committed = false;
  cluster.set_call_hook([&] { is_committed.wait(false); });
  log.after_next_wait = [&] {
    cluster.ingest_rows("west/1", 50, "day", "west/0");
    cluster.set_reachable("west/1", false);
    log.after_next_wait = [&] {
      is_committed = true;
      is_committed.notify_all();
    };
    throw Error(ErrorCode::kUnavailable, "the log has no quorum");
  };
  jobs->scheduler.advance_job(job_id);
  EXPECT_EQ(get_state(job_id), "queued");
  EXPECT_THAT(jobs->lifecycle.get_job(job_id).progress().blocking_nodes(), testing::IsEmpty());
}

TEST_F(JobLifecycleTest, DivergedHolderBlocksAJobUntilItsRowsAreAdopted) {
  const std::uint64_t index = log.get_committed_position().index();
  cluster.ingest_rows("west/1", 50, "day");
  log.roll_back(index);
  restart_coordinator();
  EXPECT_THAT(run_job().error_message(), HasSubstr("holder=west/1 has diverged"));

  const std::string job_id = submit_job();
  std::atomic<bool> is_adopted = false;
  cluster.set_call_hook([&] {
    if (!jobs->lifecycle.get_job(job_id).progress().blocking_nodes().empty() && !is_adopted.exchange(true)) {
      cluster.adopt_objects("west/1");
    }
  });
  run_jobs();
  EXPECT_TRUE(is_adopted);
  EXPECT_EQ(jobs->lifecycle.get_job(job_id).result().point_count(), 4 * kSiteRowCount + 50);
}

TEST_F(JobLifecycleTest, ProbeFindsADivergedHolderThatDoesNotServeTheJob) {
  // On the virtual clock, the relay's wait for the second holder could end before that call's thread has started.
  cluster.add_relay(config.regions[1].relays.front().name, get_system_runtime());
  config.regions[1].sites[0].replicated_sites = {"west/1"};
  const std::uint64_t index = log.get_committed_position().index();
  cluster.ingest_rows("west/1", 50, "day", "west/0");
  log.roll_back(index);
  restart_coordinator();
  EXPECT_THAT(run_job().error_message(), HasSubstr("holder=west/0 has diverged"));
}

}  // namespace
}  // namespace coreset
