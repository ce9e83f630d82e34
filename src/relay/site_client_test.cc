#include "relay/site_client.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>

#include "base/message.h"
#include "relay/holder_race.h"

namespace coreset {
namespace {

// Answers every call with an empty payload, unless the test sets `handle_call`.
class ScriptedTransport final : public Transport {
 public:
  std::string call(const std::string& node, std::string_view request, const CallOptions& /*options*/,
                   ByteCount& /*byte_count*/) override {
    proto::SiteReply reply;
    reply.set_payload("");
    if (handle_call) handle_call(node, parse_message<proto::SiteRequest>(request), reply);
    return reply.SerializeAsString();
  }

  std::function<void(const std::string& node, const proto::SiteRequest&, proto::SiteReply&)> handle_call;
};

class SiteClientTest : public testing::Test {
 protected:
  // Fills two slots without a wait time.
  void fill_slots(const std::function<int(std::size_t)>& fetch_slot) {
    client_.fill_slots({}, slots_, [](std::size_t index) { return std::to_string(index); }, fetch_slot);
  }

  ScriptedTransport transport_;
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

TEST_F(SiteClientTest, BlockedStatusReportsAnAnswerOfABlockingSiteOnce) {
  const auto call_site = [&](const std::string& site) {
    SiteAccess access{.byte_limit = 1 << 20};
    std::ignore = client_.call_site(access, "count", site, {}, 0);
  };
  const auto has_reached_site = [&] {
    try {
      fill_slots([](std::size_t site) { return site == 0 ? 0 : throw Error(ErrorCode::kUnavailable, "timeout"); });
    } catch (const BlockedRequest& blocked) {
      return blocked.blocked_status.has_reached_site();
    }
    throw Error(ErrorCode::kInternal, "fill_slots returned, expected BlockedRequest");
  };

  call_site("0");
  EXPECT_FALSE(has_reached_site());
  call_site("1");
  EXPECT_TRUE(has_reached_site());
  EXPECT_FALSE(has_reached_site());
}

TEST_F(SiteClientTest, RecoveryIsReportedOnceBeforeTheRequestsNextSiteCalls) {
  SiteAccess access{.byte_limit = 1 << 20};
  const auto run_task = [&](const std::function<void()>& task) -> std::optional<proto::BlockedStatus> {
    std::vector<std::optional<bool>> slots(1);
    try {
      client_.fill_slots(access, slots, [](std::size_t) { return "site"; }, [&](std::size_t) { return task(), true; });
      return std::nullopt;
    } catch (const BlockedRequest& blocked) {
      return blocked.blocked_status;
    }
  };
  const auto call_site = [&] { std::ignore = client_.call_site(access, "sample", "site", {}, 0); };
  const auto fail_call = [] { throw Error(ErrorCode::kUnavailable, "the disk is full"); };

  EXPECT_EQ(run_task(fail_call).value().sites_size(), 1);
  // A repeated request first passes its finished tasks, which call no site.
  ++access.call_number;
  EXPECT_FALSE(run_task([] {}));
  EXPECT_FALSE(run_task(call_site));
  EXPECT_TRUE(run_task(call_site).value().have_sites_recovered());
  ++access.call_number;
  EXPECT_FALSE(run_task(call_site));

  // If the request ends with the recovery, its payload reports that.
  EXPECT_EQ(run_task(fail_call).value().sites_size(), 1);
  EXPECT_FALSE(run_task(call_site));
  ++access.call_number;
  EXPECT_FALSE(run_task(call_site));
}

TEST_F(SiteClientTest, DamagedHolderEndsTheJobOnlyIfNoOtherCanAnswer) {
  const auto call_holders = [&](std::optional<ErrorCode> replica_error) -> std::optional<ErrorCode> {
    transport_.handle_call = [&](const std::string& node, const auto&, auto&) {
      if (node == "primary") throw Error(ErrorCode::kDataLoss, "checksum mismatch");
      if (replica_error) throw Error(*replica_error, "injected failure");
    };
    SiteAccess access{.byte_limit = 1 << 20};
    proto::SiteRequest request;
    for (const char* holder : {"primary", "replica"}) request.mutable_version()->add_holders(holder);
    try {
      std::ignore = client_.call_site(access, "count", "primary", request, 0);
      return std::nullopt;
    } catch (const Error& error) {
      return error.get_code();
    }
  };

  EXPECT_EQ(call_holders(ErrorCode::kDataLoss), ErrorCode::kDataLoss);
  EXPECT_EQ(call_holders(ErrorCode::kUnavailable), ErrorCode::kUnavailable);
  EXPECT_EQ(call_holders(std::nullopt), std::nullopt);
}

TEST_F(SiteClientTest, ReplicaAnswersAlthoughTheLimitAllowsOneCallAndTheFirstHolderTimesOut) {
  transport_.handle_call = [&](const std::string& node, const auto&, auto&) {
    if (node != "primary") return;
    get_system_runtime().sleep_for(2 * kHedgeDelay, {});
    throw Error(ErrorCode::kUnavailable, "timeout");
  };
  const auto try_call_holders = [&] {
    SiteAccess access{.byte_limit = 150'000};
    proto::SiteRequest request;
    for (const char* holder : {"primary", "replica"}) request.mutable_version()->add_holders(holder);
    try {
      return client_.call_site(access, "seed", "primary", request, 100'000).empty();
    } catch (const std::exception&) {
      return false;
    }
  };

  EXPECT_TRUE(try_call_holders() || try_call_holders());
}

TEST_F(SiteClientTest, PayloadThatFitsTheLimitArrivesAlthoughItsBoundDoesNot) {
  constexpr std::size_t kPayloadBytes = 900'000;
  transport_.handle_call = [&](const auto&, const proto::SiteRequest& request, proto::SiteReply& reply) {
    reply.set_payload(std::string(kPayloadBytes, 'a'));
    if (request.max_payload_bytes() < kPayloadBytes) reply.set_payload_size_bytes(kPayloadBytes);
  };
  SiteAccess access{.byte_limit = 1'000'000};
  proto::SiteRequest request;
  request.mutable_setup();

  EXPECT_EQ(client_.call_site(access, "sample", "site", request, 2'000'000).size(), kPayloadBytes);
}

}  // namespace
}  // namespace coreset
