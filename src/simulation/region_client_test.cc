#include "coordinator/relay_client/region_client.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "base/message.h"
#include "coordinator/testing/memory_job_context.h"
#include "job_store/testing/error_matchers.h"
#include "relay/relay_service.h"
#include "simulation/process.h"

namespace coreset {
namespace {

using std::chrono::seconds;

// A region with the relays "first" and "second", whose behavior each test scripts. The clock is virtual.
class RegionClientTest : public testing::Test, protected Transport {
 protected:
  using Handler = std::function<proto::RelayReply(const std::string& relay, const proto::RelayCall&)>;

  std::string call_region(Handler handler) {
    handler_ = std::move(handler);
    proto::JobSpecification specification;
    specification.mutable_parameters()->set_site_timeout_seconds(300);
    proto::Region& region = *specification.add_regions();
    region.add_relays("first");
    region.add_relays("second");
    const JobDependencies dependencies{.transport = *this, .runtime = runtime_, .context = context_};
    std::string payload;
    const std::shared_future<void> task = runtime_.start_task([&] {
      ByteLedger ledger(specification, context_, runtime_);
      ledger.set_budget({.total = 10 * cross_region_budget_, .cross_region = cross_region_budget_}, {});
      JobOperation operation(specification, dependencies, ledger, progress_);
      RegionClient client(operation, region);
      for (const proto::RelayLogEntry& entry : log_) client.append_entry(entry);
      run_concurrently(runtime_, request_count_, request_count_, [&](std::size_t index) {
        const auto sequence_number = static_cast<std::uint32_t>(request_count_ - 1 - index);
        payload = client.call_relay("count", request_, log_.size(), CallPriority::kBulk, sequence_number);
        completed_sequence_numbers_.push_back(sequence_number);
      });
    });
    EXPECT_TRUE(scheduler_.run_tasks(1'000'000));
    task.get();
    return payload;
  }

  static proto::RelayReply make_reply() {
    proto::RelayReply reply;
    reply.set_session_id(1);
    return reply;
  }

  static proto::RelayReply make_payload(const std::string& payload) {
    proto::RelayReply reply = make_reply();
    reply.set_payload(payload);
    reply.set_payload_size_bytes(payload.size());
    reply.set_payload_checksum(compute_checksum(payload));
    return reply;
  }

  proto::RelayReply wait_for_site(const proto::RelayCall& request, const std::string& site) {
    runtime_.sleep_for(Milliseconds(request.prepare().site_wait_ms()), {});
    proto::RelayReply reply = make_reply();
    reply.mutable_blocked_status()->add_sites()->set_node(site);
    return reply;
  }

  Scheduler scheduler_{0, false};
  NodeConfig node_;
  std::shared_ptr<Process> process_ = std::make_shared<Process>(scheduler_, node_, nullptr);
  Runtime& runtime_ = *process_;
  ProgressTracker progress_{"job", runtime_};
  std::vector<proto::RelayLogEntry> log_;
  proto::RelayRequest request_;
  std::size_t request_count_ = 1;  // They start in descending order of their sequence numbers.
  std::vector<std::uint32_t> completed_sequence_numbers_;
  std::stop_token call_stop_token_;  // Of the latest call.
  std::uint64_t cross_region_budget_ = 1'000'000;
  std::map<std::string, Milliseconds> latencies_;  // By relay.
  int call_count_ = 0;                             // Without pings.

 private:
  std::string call(const std::string& node, std::string_view request, const CallOptions& options,
                   ByteCount& byte_count) override {
    runtime_.sleep_for(latencies_[node], options.stop_token);
    if (options.stop_token.stop_requested()) throw Error(ErrorCode::kCancelled, "the call was cancelled");
    const auto parsed = parse_message<proto::RelayCall>(request);
    if (parsed.has_ping()) return {};
    ++call_count_;
    call_stop_token_ = options.stop_token;
    byte_count.sent += 1000;
    std::string reply = handler_(node, parsed).SerializeAsString();
    byte_count.received += reply.size();
    return reply;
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

TEST_F(RegionClientTest, CallThatIsOpenAtAReplacedRelayMovesWithTheJob) {
  request_count_ = 2;
  const std::string payload = call_region([&](const std::string& relay, const auto& request) {
    if (relay == "second") return make_payload(relay);
    if (call_count_ != 2) return wait_for_site(request, "site");
    const std::stop_token stop_token = call_stop_token_;
    runtime_.sleep_for(seconds(400), stop_token);
    if (stop_token.stop_requested()) throw Error(ErrorCode::kCancelled, "the call was cancelled");
    return wait_for_site(request, "site");
  });

  EXPECT_EQ(payload, "second");
  EXPECT_LT(runtime_.get_monotonic_time(), seconds(300));
}

TEST_F(RegionClientTest, ConcurrentDownloadsCompleteInTheOrderOfTheirSequenceNumbers) {
  request_count_ = 4;
  cross_region_budget_ = 1'000'000'000;
  latencies_["first"] = Milliseconds(150);
  const std::string payload(8 << 20, 'x');
  const proto::RelayReply complete_reply = make_payload(payload);
  call_region([&](const std::string& /*relay*/, const proto::RelayCall& call) {
    proto::RelayReply reply = make_reply();
    reply.set_payload_size_bytes(complete_reply.payload_size_bytes());
    reply.set_payload_checksum(complete_reply.payload_checksum());
    reply.set_payload(payload.substr(call.read().offset(), call.read().size_bytes()));
    return reply;
  });

  EXPECT_THAT(completed_sequence_numbers_, testing::ElementsAre(0, 1, 2, 3));
}

TEST_F(RegionClientTest, ProbeOfAnotherRelayCancelsNoCall) {
  request_count_ = 4;
  call_region([&](const std::string& relay, const auto& request) {
    const std::stop_token stop_token = call_stop_token_;
    runtime_.sleep_for(Milliseconds(100 * (call_count_ % 7)), {});
    proto::RelayReply blocked_status = wait_for_site(request, "site");
    if (runtime_.get_monotonic_time() >= seconds(200)) return make_payload(relay);
    EXPECT_FALSE(stop_token.stop_requested());
    return blocked_status;
  });
}

TEST_F(RegionClientTest, SiteThatNoRelayReachesLeavesTheJobAtItsRelay) {
  const std::string payload = call_region([&](const std::string& relay, const auto& request) {
    const proto::RelayReply blocked_status = wait_for_site(request, "site");
    return runtime_.get_monotonic_time() < seconds(200) ? blocked_status : make_payload(relay);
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
      reply.mutable_blocked_status()->set_has_reached_site(true);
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

TEST_F(RegionClientTest, RecoveredSiteIsNoLongerListedAndItsNextOutageHasItsOwnTimeout) {
  const auto count_blocking_nodes = [&] {
    proto::JobProgress progress;
    progress_.fill_progress(progress);
    return progress.blocking_nodes_size();
  };
  const std::string payload = call_region([&](const auto&, const auto& request) {
    if (call_count_ == 1) return wait_for_site(request, "site");
    if (call_count_ > 3) return make_payload("done");
    EXPECT_EQ(count_blocking_nodes(), call_count_ == 2 ? 1 : 0);
    proto::RelayReply reply = make_reply();
    reply.mutable_blocked_status()->set_have_sites_recovered(true);
    if (call_count_ == 2) return reply;
    runtime_.sleep_for(seconds(1000), {});
    return wait_for_site(request, "site");
  });

  EXPECT_EQ(payload, "done");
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

TEST_F(RegionClientTest, RestartsDoNotExtendTheTimeoutOfUnreachableRelays) {
  const auto run_for_two_minutes = [&] {
    const Milliseconds crash_time = runtime_.get_monotonic_time() + seconds(120);
    call_region([&](const auto&, const auto&) -> proto::RelayReply {
      const bool has_crashed = runtime_.get_monotonic_time() >= crash_time;
      throw Error(has_crashed ? ErrorCode::kFenced : ErrorCode::kUnavailable, "no reply");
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
    return call_region([=](const auto&, const proto::RelayCall& request) {
      if (request.prepare().site_byte_limit() >= size_bytes) return make_payload("done");
      proto::RelayReply reply = make_reply();
      reply.mutable_blocked_status()->set_denied_bytes(size_bytes);
      reply.mutable_blocked_status()->set_max_denied_bytes(size_bytes);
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
  reply.mutable_blocked_status()->set_denied_bytes(UINT64_MAX);
  EXPECT_THAT(call_once, throws_error(ErrorCode::kInvalidArgument, "requested_bytes=18446744073709551615"));
  reply.set_payload("");
  reply.set_payload_size_bytes(UINT64_MAX);
  EXPECT_THAT(call_once, throws_error(ErrorCode::kInvalidArgument, "payload_size_bytes=18446744073709551615"));
}

TEST_F(RegionClientTest, PayloadAboveTheBudgetStopsTheJob) {
  const auto send_range = [](const auto&, const proto::RelayCall& call) {
    proto::RelayReply reply = make_payload(std::string(call.read().size_bytes(), 'a'));
    reply.set_payload_size_bytes(2'000'000);
    return reply;
  };

  EXPECT_THAT([&] { call_region(send_range); }, throws_error(ErrorCode::kResourceExhausted, "byte budget"));
}

TEST_F(RegionClientTest, StalledRelayIsReplacedWithinFiveSeconds) {
  latencies_ = {{"first", seconds(1000)}, {"second", Milliseconds(450)}};

  EXPECT_EQ(call_region([](const std::string& relay, const auto&) { return make_payload(relay); }), "second");
  EXPECT_LT(runtime_.get_monotonic_time(), seconds(5));
}

TEST_F(RegionClientTest, SlowLinkAndSlowHandlerCauseNoFailover) {
  latencies_ = {{"first", seconds(8)}, {"second", seconds(3)}};
  const auto answer_slowly = [&](const std::string& relay, const auto&) {
    runtime_.sleep_for(seconds(100), {});
    return make_payload(relay);
  };

  EXPECT_EQ(call_region(answer_slowly), "first");
}

TEST_F(RegionClientTest, DownloadResumesAtAnotherRelayOnlyIfThePayloadIsEqual) {
  constexpr std::size_t kPayloadBytes = 900'000;
  cross_region_budget_ = 10'000'000;
  for (const char second_value : {'a', 'b'}) {
    const std::string first_payload(kPayloadBytes, 'a');
    const std::string second_payload(kPayloadBytes, second_value);
    std::string initial_relay;
    std::size_t sent_bytes = 0;
    latencies_ = {{"first", Milliseconds(150)}, {"second", Milliseconds(150)}};
    const auto send_range = [&](const std::string& relay, const proto::RelayCall& call) {
      if (initial_relay.empty()) initial_relay = relay;
      const std::string& payload = relay == initial_relay ? first_payload : second_payload;
      proto::RelayReply reply = make_payload(payload);
      reply.set_payload(
          payload.substr(call.read().offset(), call.read().size_bytes() + call.prepare().max_range_bytes()));
      sent_bytes += reply.payload().size();
      if (call.has_read()) latencies_[initial_relay] = seconds(1000);
      return reply;
    };

    EXPECT_EQ(call_region(send_range), second_payload);
    EXPECT_EQ(sent_bytes == kPayloadBytes, second_payload == first_payload) << "sent_bytes=" << sent_bytes;
  }
}

TEST_F(RegionClientTest, LargeLogAndRequestResumeAfterFailuresAndRestartWithTheRelay) {
  constexpr std::size_t kEntryBytes = 10'000'000;
  constexpr std::size_t kRequestBytes = 2'000'000;
  cross_region_budget_ = 100'000'000;
  latencies_ = {{"first", Milliseconds(150)}};
  std::string& entry = *log_.emplace_back().mutable_center_chunk();
  for (RandomStream random{0}; entry.size() < kEntryBytes;) entry.push_back(static_cast<char>(random.draw_bits()));
  request_.mutable_pin()->set_dataset(std::string(kRequestBytes, 'a'));
  std::optional<RelayService> service(std::in_place, static_cast<Transport&>(*this), runtime_);
  std::size_t written_bytes = 0;
  std::size_t lost_bytes = 0;

  call_region([&](const auto&, const proto::RelayCall& call) {
    if (call_count_ % 50 == 0) throw Error(ErrorCode::kUnavailable, "connection reset");
    if (lost_bytes == 0 && written_bytes > kEntryBytes / 2) {
      service.emplace(static_cast<Transport&>(*this), runtime_);
      lost_bytes = written_bytes;
    }
    auto reply = parse_message<proto::RelayReply>(service->handle_request(call.SerializeAsString()));
    if (reply.has_payload()) written_bytes += call.write().range().size();
    return reply;
  });

  EXPECT_GE(written_bytes - lost_bytes, kEntryBytes + kRequestBytes);
  EXPECT_LT(written_bytes - lost_bytes, 1.1 * (kEntryBytes + kRequestBytes));
}

}  // namespace
}  // namespace coreset
