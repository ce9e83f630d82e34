// A restarted relay continues from its directory, instead of receiving or computing its state again.
#include <gtest/gtest.h>

#include "simulation/repeated_faults.h"
#include "simulation/scenario.h"

namespace coreset {
namespace {

const Workload kWorkload = make_four_region_workload(8000, 0.1);

TEST(RestartedRelayTest, FetchesNoPilotAgainOnceItHasItsAnchors) {
  const RepeatedFaultOutcome expected = run_repeated_faults(kWorkload, {}, 0);
  const RepeatedFaultOutcome actual = run_repeated_faults(kWorkload, RepeatedFault::kRelayCrashInSample, 1);

  ASSERT_EQ(actual.fault_count, 1);
  EXPECT_EQ(actual.job.result().digest(), expected.job.result().digest());
  const auto count_site_bytes = [](const ByteBudget& bytes) { return bytes.total - bytes.cross_region; };
  EXPECT_LT(count_site_bytes(actual.carried_bytes), count_site_bytes(expected.carried_bytes) + 20'000);
}

TEST(RestartedRelayTest, ReceivesNoInheritedEntryAgain) {
  run_cluster(kWorkload, [](Scheduler& scheduler, SimulatedCluster& cluster) {
    const std::string first_job_id = run_job(scheduler, cluster).specification().job_id();
    const proto::JobRecord expected = run_job(scheduler, cluster, true, first_job_id);
    for (const RegionConfig& region : cluster.get_workload().config.regions) {
      cluster.get_process(region.relays.front()).kill_process();
      cluster.start_process(region.relays.front());
    }
    const proto::JobRecord actual = run_job(scheduler, cluster, true, first_job_id);

    EXPECT_TRUE(actual.result().plan().is_inherited());
    EXPECT_EQ(actual.result().digest(), expected.result().digest());
    EXPECT_LT(actual.progress().bytes().cross_region(), expected.progress().bytes().cross_region() + 3000);
  });
}

}  // namespace
}  // namespace coreset
