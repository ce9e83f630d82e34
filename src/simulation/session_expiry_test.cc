#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/repeated_faults.h"
#include "simulation/scenario.h"

namespace coreset {
namespace {

using std::chrono::minutes;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kRelay = "region1/relay0";
constexpr const char* kSite = "region1/site0";

// Makes the relay and its site serve a request of another job.
void release_another_job(SimulatedCluster& cluster) {
  proto::RelayCall request;
  request.set_job_id("another job");
  request.set_epoch(1);
  request.mutable_release()->add_sites(kSite);
  std::ignore = cluster.get_network().get_server(kRelay).handle_request(request.SerializeAsString());
}

TEST(SessionExpiryTest, JobThatIsBlockedForOverAnHourLosesItsSessionsAndGivesTheSameResult) {
  run_cluster(make_four_region_workload(8000, 0.1), [](Scheduler& scheduler, SimulatedCluster& cluster) {
    const std::string expected_digest = run_job(scheduler, cluster).result().digest();
    Network& network = cluster.get_network();
    std::string job_id;
    const auto block_another_region = [&](const CallRecord& call) {
      if (call.operation == "anchors" && job_id.empty()) {
        job_id = call.job_id;
        network.block_link("region2/relay0", "coordinator");
      }
      return MessageFault::kNone;
    };
    network.set_hooks({.choose_fault = block_another_region});
    scheduler.start_task([&] {
      scheduler.wait_until([&] { return !job_id.empty(); });
      scheduler.sleep_for(minutes(59));
      release_another_job(cluster);
      for (const char* node : {kRelay, kSite}) {
        EXPECT_THAT(network.get_server(node).list_session_job_ids(), ElementsAre(job_id)) << node;
      }
      scheduler.sleep_for(minutes(2));
      release_another_job(cluster);
      for (const char* node : {kRelay, kSite}) {
        EXPECT_THAT(network.get_server(node).list_session_job_ids(), IsEmpty()) << node;
      }
      network.unblock_link("region2/relay0", "coordinator");
    });

    const proto::JobRecord job = run_job(scheduler, cluster);

    EXPECT_EQ(job.result().digest(), expected_digest) << job.error_message();
    EXPECT_GE(job.progress().bytes().total(), network.get_carried_bytes(job_id).total);
  });
}

}  // namespace
}  // namespace coreset
