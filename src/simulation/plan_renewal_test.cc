// Jobs that abandon an inherited plan after the relays have begun to use it.
#include <gmock/gmock.h>

#include "algorithm/budget/budget.h"
#include "simulation/repeated_faults.h"
#include "simulation/scenario.h"

namespace coreset {
namespace {

constexpr std::uint64_t kRowCount = 4000;
constexpr std::uint64_t kRestartCount = 24;
constexpr std::uint64_t kSampledRowCount = 160'000;
constexpr const char* kSite = "region1/site0";

Workload make_renewal_workload() {
  Workload workload = make_four_region_workload(kRowCount, 0.2);
  workload.dimension = 96;
  workload.parameters.set_k(32);
  return workload;
}

// Has no outliers, and more rows than a reservoir.
Workload make_sampled_workload() {
  Workload workload = make_four_region_workload(kSampledRowCount, 0.2);
  workload.dimension = 16;
  workload.inlier_spread = 60;
  return workload;
}

// Adds or replaces one partition.
void ingest_partition(SimulatedCluster& cluster, std::uint64_t row_count, double inlier_spread) {
  Workload workload = cluster.get_workload();
  workload.inlier_spread = inlier_spread;
  IngestRequest request;
  request.partitions = {{"new", {{.name = "rows", .generator = workload.describe_rows(kSite, 4, row_count)}}}};
  cluster.update_store(kSite, kSite,
                       [&](SegmentStore& store, CatalogClient& catalog) { store.ingest_rows(request, catalog); });
}

class PlanRenewalTest : public testing::TestWithParam<std::string> {};

TEST_P(PlanRenewalTest, RestartsThroughoutBothPlansGiveTheSameResult) {
  run_cluster(make_renewal_workload(), [](Scheduler& scheduler, SimulatedCluster& cluster) {
    ingest_partition(cluster, 200, 100);
    const std::string first_job_id = run_job(scheduler, cluster).specification().job_id();
    // The centers' cost falls, while one distant row keeps the anchors' cost high.
    ingest_partition(cluster, 1, 10'000);
    std::uint64_t point_count = 0;
    std::uint64_t fault_point_count = 0;
    cluster.set_fault_hook([&](Process& process, std::string_view fault_point) {
      const NodeConfig& node = process.get_node();
      if (node.name != GetParam() || fault_point != (node.role == NodeRole::kRelay ? "reply" : "commit")) return;
      if (++point_count != fault_point_count) return;
      process.kill_process();
      scheduler.start_task([&] { cluster.start_process(node); });
    });
    const proto::JobRecord expected = run_job(scheduler, cluster, false, first_job_id);
    const std::uint64_t max_point_count = point_count;
    ASSERT_EQ(expected.state(), proto::JOB_STATE_DONE) << expected.error_message();
    ASSERT_THAT(expected.result().plan().renewal_reason(), testing::HasSubstr("final centers"));

    for (fault_point_count = 1; fault_point_count <= max_point_count;
         fault_point_count += max_point_count / kRestartCount + 1) {
      point_count = 0;
      const proto::JobRecord job = run_job(scheduler, cluster, false, first_job_id);
      EXPECT_EQ(job.result().digest(), expected.result().digest()) << fault_point_count << ": " << job.error_message();
      EXPECT_EQ(job.result().plan().renewal_reason(), expected.result().plan().renewal_reason());
    }
    cluster.set_fault_hook({});
  });
}

INSTANTIATE_TEST_SUITE_P(Nodes, PlanRenewalTest, testing::Values("coordinator", "region1/relay0"));

TEST(SampledPlanRenewalTest, RegionWhoseReservoirWasEmptyTakesPartInTheNewPlan) {
  Workload workload = make_sampled_workload();
  workload.row_counts["region0/site0"] = 2;
  workload.row_counts["region0/site1"] = 0;
  workload.parameters.set_allow_empty_sites(true);
  run_cluster(workload, [](Scheduler& scheduler, SimulatedCluster& cluster) {
    ingest_partition(cluster, 100, 5000);
    const proto::JobRecord first = run_job(scheduler, cluster);
    ASSERT_THAT(first.result().blob_keys(), testing::Not(testing::Contains(testing::EndsWith("/region0"))));
    ingest_partition(cluster, 1, 1'000'000);

    const proto::JobRecord job = run_job(scheduler, cluster, false, first.specification().job_id());

    ASSERT_EQ(job.state(), proto::JOB_STATE_DONE) << job.error_message();
    EXPECT_THAT(job.result().plan().renewal_reason(), testing::HasSubstr("final centers"));
    EXPECT_EQ(job.result().total_weight(), 3 * kSampledRowCount / 4 + 3);
  });
}

TEST(SampledPlanRenewalTest, TwoJobsWhoseNewReservoirsDoNotFitTogetherRunInTurn) {
  Workload workload = make_sampled_workload();
  const JobShape shape{
      kSampledRowCount, workload.dimension, workload.parameters.k(), workload.parameters.epsilon(), 8, 4};
  const std::uint64_t limit_bytes = 2 * estimate_memory(shape, /*largest_region_share=*/0.4).relay_bytes;
  workload.config.limits.relay_memory_bytes = limit_bytes;
  workload.config.limits.max_concurrent_jobs = 2;
  run_cluster(workload, [&](Scheduler& scheduler, SimulatedCluster& cluster) {
    const std::string first_job_id = run_job(scheduler, cluster).specification().job_id();
    ingest_partition(cluster, kSampledRowCount / 5, 1000);
    std::vector<proto::JobRecord> jobs;
    for (int index = 0; index < 2; ++index) {
      scheduler.start_task([&] { jobs.push_back(run_job(scheduler, cluster, false, first_job_id)); });
      scheduler.sleep_for(Milliseconds(1));
    }
    scheduler.wait_until([&] { return jobs.size() == 2; });

    for (const proto::JobRecord& job : jobs) {
      ASSERT_EQ(job.state(), proto::JOB_STATE_DONE) << job.error_message();
      EXPECT_GT(std::ranges::max(job.region_shares()), 0.6);
    }
  });
}

}  // namespace
}  // namespace coreset
