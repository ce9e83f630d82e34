#include "coordinator/testing/job_lifecycle_fixture.h"

namespace coreset {
namespace {

using JobDependentsTest = JobLifecycleTest;

TEST_F(JobDependentsTest, DeletedJobIsPurgedOnceItsOnlyDependentEndsWithoutAResult) {
  for (const bool should_restart : {false, true}) {
    const std::string source_id = run_job().specification().job_id();
    const std::string assign_id =
        jobs->submitter.submit_assign_job(source_id, {.site_timeout_seconds = 20}, "").specification().job_id();
    EXPECT_THAT(jobs->deleter.delete_job(source_id), testing::ElementsAre(assign_id));
    jobs->deleter.purge_deleted_jobs();
    EXPECT_FALSE(store->get_job(source_id).has_purge_unix_ms());
    jobs->lifecycle.cancel_job(assign_id);
    if (should_restart) restart_coordinator();
    jobs->deleter.purge_deleted_jobs();
    run_jobs();
    EXPECT_THAT(store->list_blob_keys(source_id), testing::IsEmpty());
    EXPECT_EQ(count_pins(), 0);
  }
}

}  // namespace
}  // namespace coreset
