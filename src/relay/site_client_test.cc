#include "relay/site_client.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>

#include "base/error.h"

namespace coreset {
namespace {

// Answers every call with an empty payload.
class EmptyReplyTransport final : public Transport {
  std::string call(const std::string& /*node*/, std::string_view /*request*/, const CallOptions& /*options*/,
                   ByteCount& /*byte_count*/) override {
    proto::SiteReply reply;
    reply.set_payload("");
    return reply.SerializeAsString();
  }
};

class SiteClientTest : public testing::Test {
 protected:
  // Fills two slots without a wait time.
  void fill_slots(const std::function<int(std::size_t)>& fetch_slot) {
    client_.fill_slots({}, slots_, [](std::size_t index) { return std::to_string(index); }, fetch_slot);
  }

  EmptyReplyTransport transport_;
  SiteClient client_{"job", transport_, get_system_runtime()};
  std::vector<std::optional<int>> slots_ = {std::nullopt, std::nullopt};
};

TEST_F(SiteClientTest, FailedSiteIsRetriedWhileAnotherIsStillWorking) {
  std::promise<void> slow_site_started;
  std::promise<void> failed_site_answered;
  std::atomic<int> attempt_count = 0;

  fill_slots([&](std::size_t site) {
    if (site == 0) {
      slow_site_started.set_value();
      return static_cast<int>(failed_site_answered.get_future().wait_for(std::chrono::minutes(1)));
    }
    if (++attempt_count == 1) slow_site_started.get_future().wait();
    if (attempt_count < 3) throw Error(ErrorCode::kUnavailable, "connection refused");
    failed_site_answered.set_value();
    return 1;
  });

  EXPECT_EQ(slots_[0], static_cast<int>(std::future_status::ready));
  EXPECT_EQ(slots_[1], 1);
}

TEST_F(SiteClientTest, FailingSitesDoNotKeepEachOtherRetrying) {
  const auto fail_call = [](std::size_t) -> int { throw Error(ErrorCode::kUnavailable, "connection refused"); };

  EXPECT_THROW(fill_slots(fail_call), BlockedRequest);
}

TEST_F(SiteClientTest, BlockageReportsAnAnswerOfABlockingSiteOnce) {
  const auto call_site = [&](const std::string& site) {
    SiteAccess access{.byte_limit = 1 << 20};
    std::ignore = client_.call_site(access, "count", site, {}, 0);
  };
  const auto has_reached_site = [&] {
    try {
      fill_slots([](std::size_t site) { return site == 0 ? 0 : throw Error(ErrorCode::kUnavailable, "timeout"); });
    } catch (const BlockedRequest& blocked) {
      return blocked.blockage.has_reached_site();
    }
    throw Error(ErrorCode::kInternal, "fill_slots returned, expected BlockedRequest");
  };

  call_site("0");
  EXPECT_FALSE(has_reached_site());
  call_site("1");
  EXPECT_TRUE(has_reached_site());
  EXPECT_FALSE(has_reached_site());
}

}  // namespace
}  // namespace coreset
