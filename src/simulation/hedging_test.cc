// A relay's choice between a site's holders, on a virtual clock.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "relay/site_client.h"
#include "simulation/process.h"

namespace coreset {
namespace {

using std::chrono::seconds;
using testing::Contains;
using testing::ElementsAre;
using testing::Not;

constexpr std::uint64_t kPayloadBytes = 100'000;

// Sites are named by their index, and each has a second holder named "replica".
class HedgingTest : public testing::Test, public Transport {
 public:
  std::string call(const std::string& node, std::string_view /*request*/, const CallOptions& options,
                   ByteCount& /*byte_count*/) override {
    called_nodes_.push_back(node);
    const Behavior behavior = behaviors_[node];
    for (const Milliseconds end_time = scheduler_.get_time() + behavior.duration; scheduler_.get_time() < end_time;) {
      process_->sleep_for(Milliseconds(100), options.stop_token);
      if (options.stop_token.stop_requested()) throw Error(ErrorCode::kCancelled, "the call was cancelled");
      if (behavior.sends_heartbeats) options.on_receive();
    }
    options.on_receive();
    proto::SiteReply reply;
    reply.set_payload("");
    return reply.SerializeAsString();
  }

 protected:
  struct Behavior {
    Milliseconds duration{};
    bool sends_heartbeats = false;
  };

  // Calls each site under a byte limit that allows `max_call_count` open calls. Returns whether all have answered.
  bool call_sites(std::size_t site_count, std::uint64_t max_call_count = 100) {
    SiteAccess access{.byte_limit = max_call_count * kPayloadBytes * 5 / 4};
    std::vector<std::optional<std::string>> slots(site_count);
    const auto call_site = [&](std::size_t site) {
      proto::SiteRequest request;
      request.mutable_version()->add_holders(std::to_string(site));
      request.mutable_version()->add_holders("replica");
      return client_.call_site(access, "seed", std::to_string(site), request, kPayloadBytes);
    };
    bool is_blocked = false;
    scheduler_.start_task([&] {
      try {
        client_.fill_slots(access, slots, [](std::size_t site) { return std::to_string(site); }, call_site);
      } catch (const BlockedRequest&) {
        is_blocked = true;
      }
    });
    scheduler_.run_tasks_or_exit(100'000, 0);
    return !is_blocked;
  }

  Scheduler scheduler_{0, false};
  NodeConfig relay_{.name = "relay"};
  std::shared_ptr<Process> process_ = std::make_shared<Process>(scheduler_, relay_, nullptr);
  SiteClient client_{"job", *this, *process_};
  std::map<std::string, Behavior> behaviors_;
  std::vector<std::string> called_nodes_;
};

TEST_F(HedgingTest, SilentHolderAddsLessThanASecondToALongStep) {
  behaviors_ = {{"0", {seconds(100), false}}, {"1", {seconds(5), true}}, {"replica", {seconds(5), true}}};
  EXPECT_TRUE(call_sites(2));
  EXPECT_LT(scheduler_.get_time(), seconds(6));
}

TEST_F(HedgingTest, LinkThatSilencesEveryHolderCausesNoHedge) {
  behaviors_ = {{"0", {Milliseconds(3000)}}, {"1", {Milliseconds(3100)}}, {"2", {Milliseconds(3300)}}};
  EXPECT_TRUE(call_sites(3));
  EXPECT_THAT(called_nodes_, Not(Contains("replica")));
}

TEST_F(HedgingTest, HedgeThatTheByteLimitDeniesEndsTheCallToASilentHolder) {
  behaviors_ = {{"0", {seconds(100), false}}};
  EXPECT_FALSE(call_sites(1, 1));
  EXPECT_TRUE(call_sites(1, 1));
  EXPECT_THAT(called_nodes_, ElementsAre("0", "replica"));
  EXPECT_LT(scheduler_.get_time(), seconds(1));
}

TEST_F(HedgingTest, HedgeThatTheByteLimitDeniesKeepsTheCallToASlowHolder) {
  behaviors_ = {{"0", {seconds(10), true}}};
  EXPECT_TRUE(call_sites(1, 1));
  EXPECT_THAT(called_nodes_, ElementsAre("0"));
}

TEST_F(HedgingTest, DeniedHedgeStartsOnceAnotherCallHasEnded) {
  behaviors_ = {{"0", {seconds(100), true}},
                {"1", {seconds(100), true}},
                {"2", {Milliseconds(100), true}},
                {"replica", {seconds(1), true}}};
  EXPECT_TRUE(call_sites(3, 3));
  EXPECT_LT(scheduler_.get_time(), seconds(3));
}

}  // namespace
}  // namespace coreset
