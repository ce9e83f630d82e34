#include "coordinator/leadership/fleet_monitor.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "rpc/test_cluster.h"

namespace coreset {
namespace {

class FleetMonitorTest : public testing::Test, protected LoopbackCluster, protected Transport, protected Runtime {
 protected:
  std::string call(const std::string& /*node*/, std::string_view /*request*/, const CallOptions& /*options*/,
                   ByteCount& /*byte_count*/) override {
    if (is_isolated_) throw Error(ErrorCode::kUnavailable, "connection reset");
    return "";
  }
  std::size_t count_idle_connections(const std::string& node) override { return node == relay.name ? 3 : 0; }

  Milliseconds get_monotonic_time() override { return time_; }
  Milliseconds get_unix_time() override { return time_; }
  void sleep_for(Milliseconds /*duration*/, std::stop_token /*stop_token*/) override {}
  std::shared_future<void> start_task(std::function<void()> /*task*/) override { return {}; }
  std::uint64_t generate_identifier() override { return 1; }

  bool is_isolated_ = false;
  Milliseconds time_{};
};

TEST_F(FleetMonitorTest, IsolationIsFoundAlthoughTheLastCallToOneRelayWasAnswered) {
  FleetMonitor monitor(config, coordinator, *this, *this);
  ByteCount byte_count;
  monitor.call(relay.name, "", {}, byte_count);
  is_isolated_ = true;
  time_ += std::chrono::seconds(1);
  EXPECT_THROW(monitor.call(other_relay.name, "", {}, byte_count), Error);
  EXPECT_EQ(monitor.find_service_defect(false), std::nullopt);

  time_ += std::chrono::seconds(5);
  EXPECT_THAT(monitor.find_service_defect(false), testing::Optional(testing::HasSubstr("no relay answers")));
}

// A job opens its connections ahead of the coreset step only if the idle connection count is too low.
TEST_F(FleetMonitorTest, ReturnsTheIdleConnectionCountOfItsTransport) {
  FleetMonitor monitor(config, coordinator, *this, *this);
  EXPECT_EQ(monitor.count_idle_connections(relay.name), 3);
  EXPECT_EQ(monitor.count_idle_connections(other_relay.name), 0);
}

}  // namespace
}  // namespace coreset
