#include "coordinator/lifecycle/job_index.h"

#include "coordinator/testing/job_lifecycle_fixture.h"

namespace coreset {
namespace {

using JobIndexTest = JobLifecycleTest;

TEST_F(JobIndexTest, OutlineGivesTheSummaryOfItsRecord) {
  const std::string source_id = run_job().specification().job_id();
  jobs->submitter.submit_assign_job(source_id, {.site_timeout_seconds = 20, .comparison_job_id = source_id}, "");
  jobs->submitter.submit_recluster_job(source_id, {.k = 2}, "");
  jobs->deleter.delete_job(run_job().specification().job_id());
  submit_job();
  JobIndex index;
  store->visit_job_outlines([&](const proto::JobRecord& outline) { index.add_job(outline); });
  JobIndex expected_index;
  for (const proto::JobRecord& record : store->list_jobs(100, 100)) expected_index.add_job(record);
  ASSERT_EQ(std::ranges::distance(index.list_jobs()), 5);
  for (std::uint64_t sequence = 5; const JobSummary* job : index.list_jobs()) {
    EXPECT_EQ(job->sequence, sequence--);
    EXPECT_EQ(*job, *expected_index.find_job(job->job_id));
  }
}

}  // namespace
}  // namespace coreset
