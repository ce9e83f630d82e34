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

}  // namespace
}  // namespace coreset
