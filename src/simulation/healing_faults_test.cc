#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/message.h"
#include "simulation/repeated_faults.h"
#include "simulation/scenario.h"

namespace coreset {
namespace {

using std::chrono::seconds;

constexpr const char* kRelay = "region1/relay0";
constexpr const char* kSite = "region1/site0";
constexpr const char* kReplicaHolder = "region1/site1";

// Runs one job with 84% of the rows in the remote region1, on links of 20 Mbit/s. Times are virtual.
class HealingFaultsTest : public testing::Test {
 protected:
  struct Outcome {
    proto::JobRecord job;
    ByteBudget carried_bytes;
    Milliseconds duration{};
  };

  // `observe_call` runs as each call starts.
  Outcome run_with_hook(const std::function<void(const CallRecord&)>& observe_call) {
    Workload workload = make_four_region_workload(0, 0.05);
    for (auto& [site, row_count] : workload.row_counts) row_count = site.starts_with("region1") ? 25'200 : 1600;
    if (has_standby_) {
      workload.config.regions[1].relays.push_back(
          {.name = "region1/relay1", .role = NodeRole::kRelay, .region = "region1"});
    }
    Outcome outcome;
    run_cluster(workload, [&](Scheduler& scheduler, SimulatedCluster& cluster) {
      scheduler_ = &scheduler;
      cluster_ = &cluster;
      for (std::uint64_t version = 1; has_replica_ && version <= 2; ++version) {
        cluster.ingest_version(kSite, version, kReplicaHolder);
      }
      cluster.get_network().set_link_rate(2500);
      cluster.get_network().set_hooks({.choose_fault =
                                           [&](const CallRecord& call) {
                                             observe_call(call);
                                             return MessageFault::kNone;
                                           },
                                       .observe_reply =
                                           [this](const CallRecord& call, const std::string& reply) {
                                             if (observe_reply_) observe_reply_(call, reply);
                                           }});
      outcome.job = run_job(scheduler, cluster, false);
      cluster.get_network().set_hooks({});
      outcome.carried_bytes = cluster.get_network().get_carried_bytes(outcome.job.specification().job_id());
      outcome.duration = Milliseconds(outcome.job.finish_unix_ms() - outcome.job.submit_unix_ms());
      has_job_ended_ = true;
      scheduler.sleep_for(seconds(10));
    });
    has_job_ended_ = false;
    return outcome;
  }

  // Returns the outcome with the time that the faults added.
  Outcome expect_same_result(const std::function<void(const CallRecord&)>& inject_fault) {
    const Outcome expected = run_with_hook([](const CallRecord&) {});
    Outcome outcome = run_with_hook(inject_fault);
    const proto::JobProgress& progress = outcome.job.progress();
    EXPECT_FALSE(expected.job.progress().bytes_are_upper_bound());
    EXPECT_EQ(outcome.job.state(), proto::JOB_STATE_DONE) << outcome.job.error_message();
    EXPECT_EQ(outcome.job.result().digest(), expected.job.result().digest());
    EXPECT_GE(progress.bytes().total(), outcome.carried_bytes.total);
    EXPECT_GE(progress.bytes().cross_region(), outcome.carried_bytes.cross_region);
    outcome.duration -= expected.duration;
    return outcome;
  }

  void restart_node(const NodeConfig& node) {
    cluster_->get_process(node).kill_process();
    cluster_->start_process(node);
  }

  std::function<void(const CallRecord&, const std::string& reply)> observe_reply_;
  bool has_standby_ = false;
  bool has_replica_ = false;
  bool has_job_ended_ = false;
  Scheduler* scheduler_ = nullptr;
  SimulatedCluster* cluster_ = nullptr;
};

TEST_F(HealingFaultsTest, LinkThatIsCutEverySecondCausesNoFailoverAndLittleOvercharge) {
  has_standby_ = true;
  bool has_started = false;
  const Outcome outcome = expect_same_result([&](const CallRecord& call) {
    EXPECT_TRUE(call.server->name != "region1/relay1" || call.operation == "ping") << call.operation;
    if (std::exchange(has_started, true)) return;
    scheduler_->start_task([this] {
      for (; !has_job_ended_; scheduler_->sleep_for(seconds(1))) {
        for (const char* relay : {kRelay, "region1/relay1"}) cluster_->get_network().cut_link(relay, Milliseconds(200));
      }
    });
  });

  EXPECT_LT(outcome.job.progress().bytes().cross_region(), 1.25 * outcome.carried_bytes.cross_region);
}

TEST_F(HealingFaultsTest, RelayRestartsThreeTimesAfterItHasFetchedAllRows) {
  int restart_count = 0;
  const auto restart_relay = [&](const CallRecord& call, const std::string& reply) {
    if (call.server->name != kRelay || call.operation != "parts" || restart_count == 3) return;
    if (!parse_message<proto::RelayReply>(reply).has_payload()) return;
    ++restart_count;
    restart_node(*call.server);
  };
  expect_same_result([&](const CallRecord&) { observe_reply_ = restart_relay; });

  EXPECT_EQ(restart_count, 3);
}

TEST_F(HealingFaultsTest, EveryNodeRestartsInTurn) {
  bool has_started = false;
  expect_same_result([&](const CallRecord& call) {
    if (call.operation != "anchors" || std::exchange(has_started, true)) return;
    scheduler_->start_task([this] {
      for (const NodeConfig* node : cluster_->get_workload().config.list_nodes()) {
        EXPECT_FALSE(has_job_ended_);
        restart_node(*node);
        scheduler_->sleep_for(Milliseconds(100));
      }
    });
  });
}

TEST_F(HealingFaultsTest, PausedRelayCostsLessThanFiveSeconds) {
  has_standby_ = true;
  const Outcome outcome = expect_same_result([&](const CallRecord& call) {
    if (call.server->name == kRelay && call.operation == "parts") cluster_->get_process(*call.server).set_paused(true);
  });

  EXPECT_LT(outcome.duration, seconds(5));
}

TEST_F(HealingFaultsTest, PausedSiteThatHasAReplicaCostsLessThanOneSecond) {
  has_replica_ = true;
  for (const std::string operation : {"pin", "quantize"}) {
    const Outcome outcome = expect_same_result([&](const CallRecord& call) {
      if (call.server->name == kSite && call.operation == operation)
        cluster_->get_process(*call.server).set_paused(true);
    });

    EXPECT_LT(outcome.duration, seconds(1)) << operation;
    ASSERT_EQ(outcome.job.progress().serving_holders_size(), 1);
    EXPECT_THAT(outcome.job.progress().serving_holders(0).holders(), testing::Contains(kReplicaHolder));
  }
}

}  // namespace
}  // namespace coreset
