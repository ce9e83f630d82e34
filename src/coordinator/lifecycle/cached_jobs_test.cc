#include "coordinator/lifecycle/cached_jobs.h"

#include "coordinator/testing/job_lifecycle_fixture.h"

namespace coreset {
namespace {

using CachedJobsTest = JobLifecycleTest;

TEST_F(CachedJobsTest, DoneJobIsFoundBehindManyUnrelatedJobs) {
  const proto::JobRecord done = run_job();
  proto::JobRecord unrelated = done;
  unrelated.mutable_specification()->mutable_parameters()->set_dataset("other");
  for (int index = 0; index < 300; ++index) {
    unrelated.mutable_specification()->set_job_id(std::to_string(index));
    store->insert_job(unrelated);
  }
  const std::vector<proto::JobRecord> jobs = list_cached_jobs(*store, make_parameters());
  ASSERT_EQ(jobs.size(), 1);
  EXPECT_EQ(jobs[0].specification().job_id(), done.specification().job_id());
}

}  // namespace
}  // namespace coreset
