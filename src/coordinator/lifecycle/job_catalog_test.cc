#include "coordinator/lifecycle/version_selection.h"
#include "coordinator/testing/job_lifecycle_fixture.h"
#include "job_store/testing/site_records.h"

namespace coreset {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(JobLifecycleTest, AssignAndDeleteFollowASiteToAnotherRegion) {
  const std::string job_id = run_job().specification().job_id();
  config.regions[0].sites.append_range(config.regions[1].sites);
  config.regions.pop_back();
  cluster.set_reachable("west-relay", false);

  const std::string assign_id =
      lifecycle->submit_assign_job(job_id, {.site_timeout_seconds = 20}, "").specification().job_id();
  run_jobs();
  EXPECT_EQ(lifecycle->get_job(assign_id).result().point_count(), 4 * kSiteRowCount);
  EXPECT_THAT([&] { lifecycle->rerun_job(job_id, ""); },
              throws_error(ErrorCode::kInvalidArgument, "site=west/0 is no longer in region=west"));
  for (const std::string& deleted_id : {assign_id, job_id}) lifecycle->delete_job(deleted_id);
  run_jobs();
  EXPECT_EQ(cluster.count_pins(), 0);
}

TEST_F(JobLifecycleTest, UnfinishedJobIsRefusedAtOnceAfterItsSiteHasMoved) {
  const std::string job_id = submit_job();
  lifecycle->advance_job(job_id);
  config.regions[0].sites.push_back(config.regions[1].sites.back());
  config.regions[1].sites.pop_back();
  restart_coordinator();
  lifecycle->advance_job(job_id);
  EXPECT_EQ(get_state(job_id), "refused");
  EXPECT_THAT(lifecycle->get_job(job_id).error_message(), HasSubstr("site=west/1 has moved from region=west"));
}

TEST_F(JobLifecycleTest, UnfinishedJobResumesThroughARelayOfAnotherName) {
  const std::string expected_digest = run_job().result().digest();
  const std::string job_id = submit_job();
  lifecycle->advance_job(job_id);
  cluster.set_reachable("west-relay", false);
  cluster.add_relay("new-relay", runtime);
  config.regions[1].relays[0].name = "new-relay";
  restart_coordinator();
  run_jobs();
  EXPECT_EQ(get_state(job_id), "done");
  EXPECT_EQ(lifecycle->get_job(job_id).result().digest(), expected_digest);
}

TEST_F(JobLifecycleTest, UnfinishedJobRetainsItsVersionWithoutARetentionPeriod) {
  config.limits.retention_days = 0;
  const std::string job_id = submit_job();
  lifecycle->advance_job(job_id);
  restart_coordinator();
  cluster.ingest_rows(*lifecycle, "west/0", 7);
  const proto::SiteRetention retention = lifecycle->get_retention("default", "west/0");
  ASSERT_EQ(retention.versions_size(), 1);
  EXPECT_EQ(retention.versions(0).row_count(), kSiteRowCount);
  run_jobs();
  EXPECT_EQ(get_state(job_id), "done");
  EXPECT_THAT(lifecycle->get_retention("default", "west/0").versions(), IsEmpty());
}

TEST_F(JobLifecycleTest, PurgeListsAJobWithADamagedRecordUntilItIsDeleted) {
  const std::string job_id = run_job().specification().job_id();
  database.run_transaction(Access::kWrite, [](Transaction& sql) { sql.execute("UPDATE jobs SET checksum = 0"); });
  restart_coordinator();
  EXPECT_THAT(lifecycle->retire_site("default", "west/0", false), IsEmpty());
  EXPECT_THAT(lifecycle->retire_site("default", "west/0", true), ElementsAre(job_id));
  EXPECT_THAT(lifecycle->get_retention("default", "west/1").job_ids(), ElementsAre(job_id));
  lifecycle->delete_job(job_id);
  EXPECT_THAT(lifecycle->retire_site("default", "west/0", true), IsEmpty());
}

TEST_F(JobLifecycleTest, CommandFollowsAnInterruptedOneAfterTheClockHasSteppedBack) {
  proto::SiteRecord interrupted = make_site_record("west/1", 1, {"1:x"}, "west/0");
  interrupted.set_order((runtime.get_unix_time() + std::chrono::hours(1)).count());
  lifecycle->get_catalog().reserve_version("data", interrupted);
  EXPECT_GT(lifecycle->get_retention("data", "west/1").order(), interrupted.order());
  restart_coordinator();
  EXPECT_GT(lifecycle->get_retention("data", "west/1").order(), interrupted.order());
}

TEST_F(JobLifecycleTest, FormerLeaderDoesNotTellAHolderWhatToCollect) {
  ASSERT_TRUE(acquire_lease(database, "successor", Milliseconds(0)).epoch);
  EXPECT_THAT([&] { return lifecycle->get_retention("default", "west/0"); }, throws_error(ErrorCode::kFenced));
}

TEST_F(JobLifecycleTest, SelectionNamesOnlyTheHoldersInTheRegionThatHaveAllOfItsPartitions) {
  lifecycle->record_version("data", make_site_record("west/1", 1, {"1:x", "2:y"}));
  lifecycle->record_version("data", make_site_record("west/1", 1, {"2:y", "3:z"}, "west/0"));
  lifecycle->record_version("data", make_site_record("west/1", 1, {"1:x", "2:y", "3:z"}, "east/0"));
  const auto select_range = [&](const char* first_partition, const char* last_partition) {
    proto::JobSpecification specification;
    specification.add_regions()->add_sites("west/1");
    specification.mutable_parameters()->set_first_partition(first_partition);
    specification.mutable_parameters()->set_last_partition(last_partition);
    return select_versions(config, lifecycle->get_catalog().get_snapshot("data"), specification);
  };
  EXPECT_THAT(select_range("2", "2").versions.versions(0).holders(), ElementsAre("west/1", "west/0"));
  EXPECT_THAT(select_range("2", "3").versions.versions(0).holders(), ElementsAre("west/0"));
  EXPECT_THAT(select_range("1", "3").late_sites.at(0).reason(), HasSubstr("no holder"));
}

}  // namespace
}  // namespace coreset
