#include "coordinator/relay_client/region_client.h"

#include <gtest/gtest.h>

#include "base/message.h"
#include "coordinator/testing/memory_job_context.h"
#include "coordinator/testing/test_cluster.h"
#include "job_store/testing/error_matchers.h"

namespace coreset {
namespace {

using std::chrono::seconds;

// A region with the relays "first" and "second", whose behavior each test scripts. The clock is virtual.
class RegionClientTest : public testing::Test, private Transport {
 protected:
  using Handler = std::function<proto::RelayReply(const std::string& relay, const proto::RelayRequest&)>;

  std::string call_region(Handler handler) {
    handler_ = std::move(handler);
    proto::JobSpecification specification;
    specification.mutable_parameters()->set_site_timeout_seconds(300);
    proto::Region& region = *specification.add_regions();
    region.add_relays("first");
    region.add_relays("second");
    const JobDependencies dependencies{.transport = *this, .runtime = runtime_, .context = context_};
    ByteLedger ledger(specification, context_);
    ledger.set_budget({.total = 10'000'000, .cross_region = 1'000'000});
    ProgressTracker progress(runtime_);
    JobOperation operation(specification, dependencies, ledger, progress);
    return RegionClient(operation, region).call_relay("count", {}, 0);
  }

  static proto::RelayReply make_reply() {
    proto::RelayReply reply;
    reply.set_session_id(1);
    return reply;
  }

  static proto::RelayReply make_payload(const std::string& payload) {
    proto::RelayReply reply = make_reply();
    reply.set_payload(payload);
    return reply;
  }

  proto::RelayReply wait_for_site(const proto::RelayRequest& request, const std::string& site) {
    runtime_.sleep_for(Milliseconds(request.site_wait_ms()), {});
    proto::RelayReply reply = make_reply();
    reply.mutable_blockage()->add_sites()->set_node(site);
    return reply;
  }

  VirtualTimeRuntime runtime_;
  int call_count_ = 0;

 private:
  std::string call(const std::string& node, std::string_view request, const CallOptions& /*options*/,
                   ByteCount& byte_count) override {
    ++call_count_;
    byte_count.sent += 1000;
    return handler_(node, parse_message<proto::RelayRequest>(request)).SerializeAsString();
  }

  MemoryJobContext context_;
  Handler handler_;
};

TEST_F(RegionClientTest, FailureOfCallThatOutlastedTheSiteTimeoutIsRetriedAtTheSameRelay) {
  const std::string payload = call_region([&](const std::string& relay, const auto&) {
    if (call_count_ > 1) return make_payload(relay);
    runtime_.sleep_for(seconds(400), {});
    throw Error(ErrorCode::kUnavailable, "connection reset");
  });

  EXPECT_EQ(payload, "first");
}

TEST_F(RegionClientTest, UnreachableRelaysAreRetriedSparinglyUntilTheJobIsRefused) {
  const auto fail_call = [](const auto&, const auto&) -> proto::RelayReply {
    throw Error(ErrorCode::kUnavailable, "connection closed");
  };

  EXPECT_THAT([&] { call_region(fail_call); }, throws_error(ErrorCode::kDeadlineExceeded, "connection closed"));
  EXPECT_LT(call_count_, 150);
}

TEST_F(RegionClientTest, RelayThatCannotReachItsSiteIsReplaced) {
  const std::string payload = call_region([&](const std::string& relay, const auto& request) {
    return relay == "first" ? wait_for_site(request, "site") : make_payload(relay);
  });

  EXPECT_EQ(payload, "second");
}

TEST_F(RegionClientTest, SiteThatNoRelayReachesLeavesTheJobAtItsRelay) {
  const std::string payload = call_region([&](const std::string& relay, const auto& request) {
    const proto::RelayReply blockage = wait_for_site(request, "site");
    return runtime_.get_monotonic_time() < seconds(200) ? blockage : make_payload(relay);
  });

  EXPECT_EQ(payload, "first");
  EXPECT_LT(call_count_, 100);
}

TEST_F(RegionClientTest, JobWaitsAtTheProbedRelayIfTheSiteAnsweredItBeforeFailing) {
  int second_call_count = 0;
  Milliseconds site_return_time = Milliseconds::max();
  const std::string payload = call_region([&](const std::string& relay, const auto& request) {
    if (relay == "second" && runtime_.get_monotonic_time() >= site_return_time) return make_payload(relay);
    proto::RelayReply reply = wait_for_site(request, "site");
    if (relay == "second" && ++second_call_count == 1) {
      reply.mutable_blockage()->set_has_reached_site(true);
      site_return_time = runtime_.get_monotonic_time() + seconds(5);
    }
    return reply;
  });

  EXPECT_EQ(payload, "second");
  EXPECT_GT(second_call_count, 1);
  EXPECT_LT(runtime_.get_monotonic_time(), site_return_time + seconds(10));
}

TEST_F(RegionClientTest, SiteTimeoutAppliesToEachSiteSeparately) {
  const auto block_in_turn = [&](const auto&, const auto& request) {
    return wait_for_site(request, runtime_.get_monotonic_time() < seconds(200) ? "early" : "late");
  };

  EXPECT_THAT([&] { call_region(block_in_turn); }, throws_error(ErrorCode::kDeadlineExceeded, "blocked by: late"));
  EXPECT_GE(runtime_.get_monotonic_time(), seconds(500));
}

TEST_F(RegionClientTest, RestartsDoNotExtendTheSiteTimeout) {
  const auto run_for_two_minutes = [&] {
    const Milliseconds crash_time = runtime_.get_monotonic_time() + seconds(120);
    call_region([&](const auto&, const auto& request) {
      if (runtime_.get_monotonic_time() >= crash_time) throw Error(ErrorCode::kFenced, "superseded");
      return wait_for_site(request, "site");
    });
  };

  EXPECT_THAT(run_for_two_minutes, throws_error(ErrorCode::kFenced));
  EXPECT_THAT(run_for_two_minutes, throws_error(ErrorCode::kFenced));
  EXPECT_THAT(run_for_two_minutes, throws_error(ErrorCode::kDeadlineExceeded));
  call_region([](const auto&, const auto&) { return make_payload(""); });
  EXPECT_THAT(run_for_two_minutes, throws_error(ErrorCode::kFenced));
}

TEST_F(RegionClientTest, DeniedSiteCallGetsItsBytesOrStopsTheJob) {
  const auto require_bytes = [&](std::uint64_t size_bytes) {
    return call_region([=](const auto&, const proto::RelayRequest& request) {
      if (request.site_byte_limit() >= size_bytes) return make_payload("done");
      proto::RelayReply reply = make_reply();
      reply.mutable_blockage()->set_denied_bytes(size_bytes);
      reply.mutable_blockage()->set_max_denied_bytes(size_bytes);
      return reply;
    });
  };

  EXPECT_THAT([&] { require_bytes(11'000'000); }, throws_error(ErrorCode::kResourceExhausted, "byte budget"));
  EXPECT_EQ(require_bytes(9'000'000), "done");
  EXPECT_EQ(call_count_, 3);
}

TEST_F(RegionClientTest, ReplyWithoutOutcomeOrWithImpossibleSizeIsRefused) {
  proto::RelayReply reply = make_reply();
  const auto call_once = [&] { call_region([&](const auto&, const auto&) { return reply; }); };

  EXPECT_THAT(call_once, throws_error(ErrorCode::kInvalidArgument, "outcome=0"));
  reply.set_payload_size_bytes(UINT64_MAX);
  EXPECT_THAT(call_once, throws_error(ErrorCode::kInvalidArgument, "requested_bytes=18446744073709551615"));
  reply.set_payload_size_bytes(2'000'000);
  EXPECT_THAT(call_once, throws_error(ErrorCode::kResourceExhausted, "byte budget"));
}

TEST(JobOperationTest, FailureOfBackgroundTaskIsReportedInsteadOfCancellation) {
  const proto::JobSpecification specification;
  VirtualTimeRuntime runtime;
  TestCluster cluster(runtime);
  MemoryJobContext context;
  const JobDependencies dependencies{.transport = cluster, .runtime = runtime, .context = context};
  ByteLedger ledger(specification, context);
  ProgressTracker progress(runtime);
  JobOperation operation(specification, dependencies, ledger, progress);

  EXPECT_THROW(operation.run_task([] { throw Error(ErrorCode::kDeadlineExceeded, "blocked"); }), Error);

  EXPECT_THAT([&] { operation.check_running(); }, throws_error(ErrorCode::kDeadlineExceeded, "blocked"));
}

}  // namespace
}  // namespace coreset
