#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <optional>

#include "simulation/repeated_faults.h"
#include "simulation/scenario.h"

namespace coreset {
namespace {

// The coreset has several times the rows of the solver's sample.
TEST(PartTransferTest, RefinementStartsDuringTheDownloadAndARestartThenChangesNoResult) {
  Workload workload = make_four_region_workload(0, 0.012);
  workload.dimension = 40;
  workload.parameters.set_k(4);
  for (auto& [site, row_count] : workload.row_counts) row_count = site.starts_with("region1") ? 600'000 : 100;
  std::vector<std::string> digests;
  for (const std::optional<NodeRole> restarted_role :
       {std::optional<NodeRole>(), {NodeRole::kRelay}, {NodeRole::kCoordinator}}) {
    run_cluster(workload, [&](Scheduler& scheduler, SimulatedCluster& cluster) {
      Network& network = cluster.get_network();
      bool has_overlapped = false;
      network.set_link_rate(500);
      network.set_hooks({.choose_fault = [&](const CallRecord& call) {
        if (call.server->name != "region1/relay0" || call.operation != "refine" ||
            network.count_open_calls("parts") == 0)
          return MessageFault::kNone;
        if (!std::exchange(has_overlapped, true) && restarted_role) {
          const NodeConfig& node = restarted_role == NodeRole::kRelay ? *call.server : call.caller->get_node();
          scheduler.start_task([&cluster, &node] {
            cluster.get_process(node).kill_process();
            cluster.start_process(node);
          });
        }
        return MessageFault::kNone;
      }});
      const proto::JobRecord job = run_job(scheduler, cluster);
      network.set_hooks({});

      EXPECT_EQ(job.state(), proto::JOB_STATE_DONE) << job.error_message();
      EXPECT_TRUE(has_overlapped) << "coreset_row_count=" << job.result().coreset_row_count();
      digests.emplace_back(job.result().digest());
    });
  }

  EXPECT_THAT(digests, testing::Each(digests.front()));
}

// The other job differs only in having no remote region.
TEST(PartTransferTest, ProvisionalRowsCrossTheLinkOnceAndChangeNoResult) {
  Workload workload = make_four_region_workload(0, 0.05);
  workload.partition_count = 3;
  workload.parameters.set_k(4);
  for (auto& [site, row_count] : workload.row_counts) row_count = site.starts_with("region1") ? 24'000 : 600;
  struct Outcome {
    proto::JobResult result;
    std::uint64_t link_bytes = 0;
    std::size_t provisional_call_count = 0;
  };
  const auto run_workload = [&](bool is_local) {
    for (RegionConfig& region : workload.config.regions) region.is_local = is_local;
    Outcome outcome;
    const auto run_client = [&](Scheduler& scheduler, SimulatedCluster& cluster) {
      cluster.get_network().set_link_rate(5000);
      cluster.get_network().set_hooks({.choose_fault = [&](const CallRecord& call) {
        outcome.provisional_call_count += call.request.has_provisional() && call.request.has_parts() ? 1 : 0;
        return MessageFault::kNone;
      }});
      const proto::JobRecord job = run_job(scheduler, cluster);
      cluster.get_network().set_hooks({});
      EXPECT_EQ(job.state(), proto::JOB_STATE_DONE) << job.error_message();
      outcome.result = job.result();
      for (const proto::LinkBytes& link : job.progress().links())
        outcome.link_bytes += link.is_site_link() ? 0 : link.upstream_bytes();
    };
    run_cluster(workload, run_client, /*max_message_row_count=*/1500);
    return outcome;
  };
  const Outcome expected = run_workload(true);
  const Outcome actual = run_workload(false);

  EXPECT_EQ(expected.provisional_call_count, 0);
  EXPECT_GT(actual.provisional_call_count, 0);
  EXPECT_EQ(actual.result.digest(), expected.result.digest());
  EXPECT_EQ(actual.result.reuse().row_count(), 0);
  // The first slice has a sixth of the rows.
  EXPECT_LT(actual.link_bytes, expected.link_bytes + expected.link_bytes / 12);
}

}  // namespace
}  // namespace coreset
