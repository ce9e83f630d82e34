#include "coordinator/testing/job_lifecycle_fixture.h"

namespace coreset {
namespace {

using testing::SizeIs;

using JobSubmissionTest = JobLifecycleTest;

TEST_F(JobSubmissionTest, KeyOfAnAssignJobConflictsWithAnotherChoiceOfVersions) {
  const std::string source_id = run_job().specification().job_id();
  const auto assign_rows = [&](const AssignOptions& options, const char* key) {
    return jobs->submitter.submit_assign_job(source_id, options, key).specification().job_id();
  };
  const AssignOptions pinned{.site_timeout_seconds = 20};
  const AssignOptions newest{.site_timeout_seconds = 20, .uses_newest_versions = true};
  const AssignOptions same_dataset{.site_timeout_seconds = 20, .dataset = "default"};
  const std::string pinned_id = assign_rows(pinned, "pinned");
  const std::string newest_id = assign_rows(newest, "newest");
  EXPECT_EQ(assign_rows(pinned, "pinned"), pinned_id);
  EXPECT_EQ(assign_rows(newest, "newest"), newest_id);
  const auto throws_conflict = throws_error(ErrorCode::kConflict, "has other parameters");
  EXPECT_THAT([&] { assign_rows(newest, "pinned"); }, throws_conflict);
  EXPECT_THAT([&] { assign_rows(same_dataset, "pinned"); }, throws_conflict);
  EXPECT_THAT([&] { assign_rows(pinned, "newest"); }, throws_conflict);
}

TEST_F(JobSubmissionTest, RepeatedRequestReturnsItsJobAfterTheSitesHaveChanged) {
  const std::string source_id = run_job().specification().job_id();
  proto::JobParameters parameters = make_parameters();
  parameters.add_excluded_sites("west/2");
  const auto send_requests = [&] {
    const AssignOptions options{.site_timeout_seconds = 20, .sites = {"west/0"}};
    return std::vector{submit_job(parameters, "submit"),
                       jobs->submitter.rerun_job(source_id, "rerun").specification().job_id(),
                       jobs->submitter.submit_assign_job(source_id, options, "assign").specification().job_id()};
  };
  config.regions[1].sites.push_back({.name = "west/2"});
  const std::vector<std::string> expected_ids = send_requests();
  config.regions[1].sites.pop_back();
  run_jobs();
  operations->retire_site({"default"}, "west/1", true);
  EXPECT_EQ(send_requests(), expected_ids);
}

TEST_F(JobSubmissionTest, InsertThatCommitsAfterTheLookupOfItsRetryKeepsTheKey) {
  proto::JobRecord late = store->get_job(submit_job());
  const auto commit_after_lookup = [&](const char* key) {
    late.mutable_specification()->set_job_id(key);
    late.set_idempotency_key(key);
    database.before_write = [&, is_committed = std::make_shared<std::atomic<bool>>()] {
      if (!is_committed->exchange(true)) store->insert_job(late);
    };
  };
  commit_after_lookup("first");
  EXPECT_EQ(submit_job(make_parameters(), "first"), "first");
  commit_after_lookup("second");
  EXPECT_THAT([&] { submit_job(make_parameters(4), "second"); }, throws_error(ErrorCode::kConflict, "job_id=second"));
  run_jobs();
  EXPECT_THAT(jobs->lifecycle.list_jobs(100, 100), SizeIs(3));
  EXPECT_EQ(get_state("first"), "done");
  EXPECT_EQ(get_state("second"), "done");
}

}  // namespace
}  // namespace coreset
