#include <thread>

#include "catalog/commands/catalog_plans.h"
#include "coordinator/testing/job_lifecycle_fixture.h"
#include "relay/slice_store.h"

namespace coreset {
namespace {

class PlanLineageTest : public JobLifecycleTest {
 protected:
  static proto::JobParameters make_warm_parameters(const std::string& source_job_id) {
    proto::JobParameters parameters = make_parameters();
    parameters.set_source_job_id(source_job_id);
    return parameters;
  }

  std::string run_night(const std::string& source_job_id = "") {
    const proto::JobRecord record = run_job(make_warm_parameters(source_job_id));
    EXPECT_EQ(record.state(), proto::JOB_STATE_DONE) << record.error_message();
    return record.specification().job_id();
  }

  std::string pin_job(const proto::JobParameters& parameters) {
    std::string job_id = submit_job(parameters);
    jobs->scheduler.advance_job(job_id);
    return job_id;
  }

  std::string get_plan_source(const std::string& job_id) { return store->get_job(job_id).plan_source_job_id(); }

  SliceOwner get_owner(const std::string& job_id) { return {job_id, store->get_job(job_id).pin_index()}; }
  void write_file(const std::string& job_id, const std::string& key) {
    get_slices().create_file(get_owner(job_id), key)->commit_file();
  }
  // Opens the file as its job does, and so does not change its owner.
  bool has_file(const std::string& job_id, const std::string& key) {
    return get_slices().open_file(get_owner(job_id), key) != nullptr;
  }
  SliceStore& get_slices() { return cluster.get_slice_store("west-relay"); }

  std::uint64_t get_last_purge_index() {
    return get_purge_index(*catalog->read_state()->find_site("default", "east/0"));
  }

  void wait_for_pending_nodes(const std::vector<std::string>& relays, const std::vector<std::string>& sites) {
    CacheNotifier& notifier = jobs->cache_notifier;
    const auto list_pending_nodes = [&] {
      return std::pair(notifier.list_pending_relays(get_last_purge_index()),
                       notifier.list_pending_sites(get_last_purge_index()));
    };
    for (int attempt = 0; attempt < 10'000 && list_pending_nodes() != std::pair(relays, sites); ++attempt) {
      runtime.sleep_for(std::chrono::seconds(1), {});
      notifier.start_calls();
      std::this_thread::sleep_for(Milliseconds(1));
    }
    EXPECT_EQ(list_pending_nodes(), std::pair(relays, sites));
  }
};

TEST_F(PlanLineageTest, OnlyAJobWithTheSameParametersMayInherit) {
  const std::string first_id = run_night();
  EXPECT_EQ(get_plan_source(first_id), "");
  const proto::JobParameters parameters = make_warm_parameters(first_id);
  EXPECT_EQ(get_plan_source(pin_job(parameters)), first_id);
  std::vector changed(3, parameters);
  changed[0].set_k(4);
  changed[1].set_epsilon(0.2);
  changed[2].set_seed(7);
  for (const proto::JobParameters& other : changed) EXPECT_EQ(get_plan_source(pin_job(other)), "");
}

TEST_F(PlanLineageTest, PurgeOfAPartitionThatOnlyADeletedAncestorReadEndsTheInheritance) {
  std::vector job_ids{run_night()};
  cluster.ingest_rows("east/0", 5, "read");
  job_ids.push_back(run_night(job_ids.back()));
  cluster.drop_partition("east/0", "read", false);
  for (int night = 0; night < 2; ++night) job_ids.push_back(run_night(job_ids.back()));
  for (int night = 0; night < 3; ++night) jobs->deleter.delete_job(job_ids[night]);
  cluster.ingest_rows("east/0", 5, "unread");
  cluster.drop_partition("east/0", "unread", true);
  const std::string last_heir_id = run_night(job_ids.back());
  EXPECT_EQ(get_plan_source(last_heir_id), job_ids.back());

  cluster.drop_partition("east/0", "read", true);
  restart_coordinator();
  const std::string planner_id = run_night(last_heir_id);
  EXPECT_EQ(get_plan_source(planner_id), "");
  EXPECT_EQ(get_plan_source(run_night(planner_id)), planner_id);
}

TEST_F(PlanLineageTest, HeirThatIsCancelledAfterAPurgeKeepsNoCachedRows) {
  cluster.ingest_rows("east/0", 5, "old");
  const std::string first_id = run_night();
  cluster.drop_partition("east/0", "old", false);
  const std::string heir_id = pin_job(make_warm_parameters(first_id));
  store->store_blobs(heir_id, {{std::string(kCachedBlobPrefix) + "header", "anchors"}});
  cluster.drop_partition("east/0", "old", true);
  jobs->lifecycle.cancel_job(heir_id);
  run_jobs();
  EXPECT_THAT(store->list_blob_keys(heir_id), testing::IsEmpty());
}

TEST_F(PlanLineageTest, RestartedJobAndRerunKeepTheDecisionAfterAPurge) {
  cluster.ingest_rows("east/0", 5, "old");
  const std::string first_id = run_night();
  cluster.drop_partition("east/0", "old", false);
  const std::string heir_id = pin_job(make_warm_parameters(first_id));
  cluster.drop_partition("east/0", "old", true);
  restart_coordinator();
  run_jobs();
  EXPECT_EQ(get_plan_source(heir_id), first_id);
  jobs->deleter.delete_job(first_id);
  const std::string rerun_id = jobs->submitter.rerun_job(heir_id, "").specification().job_id();
  jobs->deleter.delete_job(heir_id);
  const std::string expected_digest = store->get_job(rerun_id).original().digest();
  run_jobs();
  EXPECT_EQ(get_plan_source(rerun_id), first_id);
  EXPECT_EQ(store->get_job(rerun_id).pin_index(), 0);
  EXPECT_EQ(store->get_job(rerun_id).result().digest(), expected_digest);
}

TEST_F(PlanLineageTest, RelayKeepsTheFilesOfTheNewestJobOfEachSeriesUntilItsDeletion) {
  const std::string other_id = run_job(make_parameters(4)).specification().job_id();
  const std::string first_id = run_night();
  write_file(other_id, "other");
  write_file(first_id, "expired");
  write_file(first_id, "shared");
  const std::string cancelled_id = pin_job(make_warm_parameters(first_id));
  ASSERT_TRUE(has_file(cancelled_id, "shared"));
  jobs->lifecycle.cancel_job(cancelled_id);
  run_jobs();
  ASSERT_TRUE(has_file(first_id, "expired"));

  const std::string second_id = pin_job(make_warm_parameters(first_id));
  ASSERT_TRUE(has_file(second_id, "shared"));
  run_jobs();
  EXPECT_FALSE(has_file(second_id, "expired"));
  for (const std::string& job_id : {first_id, cancelled_id}) jobs->deleter.delete_job(job_id);
  run_jobs();
  EXPECT_TRUE(has_file(second_id, "shared"));

  cluster.set_reachable("west-relay", false);
  jobs->deleter.delete_job(second_id);
  run_jobs();
  EXPECT_FALSE(store->get_job(second_id).is_released());
  restart_coordinator();
  cluster.set_reachable("west-relay", true);
  run_jobs();
  EXPECT_FALSE(has_file(other_id, "shared"));
  EXPECT_TRUE(has_file(other_id, "other"));
}

TEST_F(PlanLineageTest, ColdJobsReplaceEachOtherButNotAChainBesideThem) {
  std::vector<std::string> cold_ids;
  std::string night_id;
  for (int night = 0; night < 3; ++night) {
    const std::string previous_id = std::exchange(night_id, run_night(night_id));
    write_file(night_id, night_id);
    cold_ids.push_back(run_night());
    write_file(cold_ids.back(), cold_ids.back());
    EXPECT_TRUE(has_file(night_id, night_id));
    EXPECT_FALSE(has_file(night_id, previous_id));
  }
  EXPECT_FALSE(has_file(night_id, cold_ids[0]));
  EXPECT_TRUE(has_file(night_id, cold_ids[1]));
}

TEST_F(PlanLineageTest, JobOfASeriesReplacesItsPredecessorWhicheverSitesTheyExclude) {
  std::string job_id;
  for (const char* site : {"east/0", "east/1", "west/0"}) {
    proto::JobParameters parameters = make_parameters();
    parameters.add_excluded_sites(site);
    const std::string previous_id = std::exchange(
        job_id, jobs->submitter.submit_job(parameters, "", nullptr, {}, "nightly").specification().job_id());
    run_jobs();
    write_file(job_id, job_id);
    EXPECT_EQ(get_plan_source(job_id), previous_id);
    EXPECT_FALSE(has_file(job_id, previous_id));
  }
}

TEST_F(PlanLineageTest, RelayKeepsASingleJobsFilesOnlyWhileTheSitesKeepItsRows) {
  cluster.ingest_rows("east/0", 5, "day");
  const std::string single_id = run_job(make_parameters(4)).specification().job_id();
  write_file(single_id, "rows");
  cluster.drop_partition("east/0", "day", false);
  const std::string night_id = run_night();
  ASSERT_TRUE(has_file(single_id, "rows"));
  catalog->commit_entry([&](const CatalogState& state) { return plan_job_release(state, single_id); });
  EXPECT_FALSE(has_file(run_night(night_id), "rows"));
}

TEST_F(PlanLineageTest, UnreadableOldRecordNeitherFailsANightNorBlocksItsRelease) {
  const std::string old_id = run_night();
  const std::string first_id = run_night();
  database.run_transaction(Access::kWrite, [&](Transaction& transaction) {
    transaction.execute("UPDATE jobs SET checksum = 0, sequence = 0.5 WHERE job_id = $1", {old_id});
  });
  restart_coordinator();
  EXPECT_TRUE(store->get_job(run_night(first_id)).is_released());
}

TEST_F(PlanLineageTest, PurgeIsPendingUntilEachRelayAndSiteHasAnswered) {
  const std::string clean_id = run_job(make_parameters(4)).specification().job_id();
  cluster.ingest_rows("east/0", 5, "day");
  const std::string reader_id = run_night();
  cluster.drop_partition("east/0", "day", false);
  const std::string heir_id = pin_job(make_warm_parameters(reader_id));
  write_file(clean_id, "clean");
  write_file(reader_id, "read");
  write_file(heir_id, "inherited");
  cluster.set_reachable("west-relay", false);
  cluster.set_reachable("east/1", false);
  EXPECT_THAT(cluster.drop_partition("east/0", "day", true).outcome.pending_holders(), testing::Contains("west-relay"));
  wait_for_pending_nodes({"west-relay"}, {"east/1", "west/0", "west/1"});
  restart_coordinator();
  cluster.set_reachable("west-relay", true);
  wait_for_pending_nodes({}, {"east/1"});
  write_file(heir_id, "written back");
  for (const char* key : {"read", "inherited", "written back"}) EXPECT_FALSE(has_file(clean_id, key)) << key;
  EXPECT_TRUE(has_file(clean_id, "clean"));
  cluster.set_reachable("east/1", true);
  wait_for_pending_nodes({}, {});
}

}  // namespace
}  // namespace coreset
