#include "coordinator/admission/job_admission.h"
#include "coordinator/testing/job_lifecycle_fixture.h"

namespace coreset {
namespace {

using testing::ElementsAre;

class JobQueueTest : public JobLifecycleTest {
 protected:
  // Stores the records of three queued long jobs, of which the tests advance none.
  JobQueueTest() {
    config.limits.max_concurrent_jobs = 2;
    proto::JobRecord record = run_job();
    record.set_state(proto::JOB_STATE_QUEUED);
    record.set_is_released(false);
    record.clear_region_shares();
    record.mutable_specification()->mutable_parameters()->set_k(1000);
    for (proto::SiteVersion& version : *record.mutable_versions()->mutable_versions()) version.set_row_count(1'000'000);
    long_job_bytes = compute_job_size(record).memory.coordinator_bytes;
    for (const char* job_id : {"long-1", "long-2", "long-3"}) {
      record.mutable_specification()->set_job_id(job_id);
      store->insert_job(record);
    }
    jobs.emplace(config, *store, *catalog, cluster, runtime);
    jobs->lifecycle.load_jobs();
  }

  std::string queue_short_job() {
    std::string job_id = submit_job();
    jobs->scheduler.advance_job(job_id);
    return job_id;
  }

  std::uint64_t long_job_bytes = 0;
};

TEST_F(JobQueueTest, OneShortJobRunsBesideLongJobsAndTakesNoneOfTheirSlots) {
  const std::string first_id = queue_short_job();
  const std::string second_id = queue_short_job();
  EXPECT_THAT(jobs->scheduler.list_ready_jobs(), ElementsAre("long-1", "long-2", first_id));
  jobs->scheduler.advance_job(first_id);
  EXPECT_EQ(get_state(first_id), "done");
  // The first job has the slot until its release.
  EXPECT_THAT(jobs->scheduler.list_ready_jobs(), ElementsAre("long-1", "long-2", first_id));
  jobs->scheduler.advance_job(first_id);
  EXPECT_THAT(jobs->scheduler.list_ready_jobs(), ElementsAre("long-1", "long-2", second_id));
}

TEST_F(JobQueueTest, ShortJobGetsOnlyTheMemoryThatEarlierJobsCannotUse) {
  const std::string job_id = queue_short_job();
  config.limits.coordinator_memory_bytes = 2 * long_job_bytes;
  EXPECT_THAT(jobs->scheduler.list_ready_jobs(), ElementsAre("long-1", "long-2"));
  --config.limits.coordinator_memory_bytes;
  EXPECT_THAT(jobs->scheduler.list_ready_jobs(), ElementsAre("long-1", job_id));
}

}  // namespace
}  // namespace coreset
