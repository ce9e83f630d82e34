#include "local_cluster/link_emulator.h"

#include <future>
#include <optional>

#include "base/random.h"
#include "rpc/rpc_server.h"
#include "rpc/test_cluster.h"
#include "rpc/tls_transport.h"

namespace coreset {
namespace {

class LinkEmulatorTest : public testing::Test, public LoopbackCluster {
 protected:
  // Puts a relay that echoes its requests behind link 0 and route 0.
  void start_relay(const LinkShape& shape, Milliseconds progress_timeout = Milliseconds(10'000)) {
    config.limits.progress_timeout = progress_timeout;
    server.emplace(config, relay, [this](std::string_view request) {
      if (request == "cut") emulator.set_link_state(0, LinkState::kCut);
      return std::string(request);
    });
    relay.address = emulator.get_route_address(
        emulator.add_route(emulator.add_link(shape), {.host = "127.0.0.1", .port = server->get_port()}));
    transport.emplace(config, coordinator);
  }

  std::string call_relay(std::string_view request) {
    return transport->call(relay.name, request, {.max_reply_bytes = request.size()}, byte_count);
  }

  LinkEmulator emulator;
  std::optional<RpcServer> server;
  std::optional<TlsTransport> transport;
  ByteCount byte_count;
};

TEST_F(LinkEmulatorTest, CountsExactlyTheBytesThatTheTransportReports) {
  start_relay({.bandwidth_mbit = 500, .round_trip_ms = 4});
  std::vector<ByteCount> counts(8);
  run_concurrently(get_system_runtime(), counts.size(), counts.size(), [&](std::size_t index) {
    RandomStream random{index};
    for (int call_index = 0; call_index < 10; ++call_index) {
      std::string request(random.draw_index(std::uint64_t{4} << random.draw_index(20)), '\0');
      for (char& character : request) character = static_cast<char>(random.draw_bits());
      EXPECT_TRUE(transport->call(relay.name, request, {.max_reply_bytes = request.size()}, counts[index]) == request);
    }
  });
  transport.reset();
  server.reset();

  for (const ByteCount& count : counts) {
    byte_count.sent += count.sent;
    byte_count.received += count.received;
  }
  EXPECT_EQ(emulator.get_route_bytes(0).downstream, byte_count.sent);
  EXPECT_EQ(emulator.get_route_bytes(0).upstream, byte_count.received);
}

TEST_F(LinkEmulatorTest, TransferLongerThanTheTimeoutSucceedsOnAThinLink) {
  start_relay({.bandwidth_mbit = 2, .round_trip_ms = 20}, Milliseconds(600));
  const std::string request(400'000, 'x');
  EXPECT_TRUE(call_relay(request) == request);
}

TEST_F(LinkEmulatorTest, SmallCallOvertakesALargeOne) {
  start_relay({.bandwidth_mbit = 2});
  std::stop_source cancellation;
  auto large_call = std::async(std::launch::async, [&] {
    ByteCount count;
    transport->call(relay.name, std::string(20'000'000, 'x'), {.stop_token = cancellation.get_token()}, count);
  });
  while (emulator.get_route_bytes(0).downstream < 20'000) std::this_thread::sleep_for(Milliseconds(1));

  EXPECT_EQ(call_relay("small"), "small");

  EXPECT_LT(emulator.get_route_bytes(0).downstream, 1'000'000);
  cancellation.request_stop();
  EXPECT_THAT([&] { large_call.get(); }, throws_error(ErrorCode::kCancelled));
}

TEST_F(LinkEmulatorTest, StalledRouteTimesOutUntilItIsRestored) {
  start_relay({}, Milliseconds(500));
  call_relay("pooled");
  emulator.set_route_state(0, LinkState::kStalled);
  for (const std::string& request : {std::string(30'000'000, 'x'), std::string("new connection")}) {
    EXPECT_THAT([&] { call_relay(request); }, throws_error(ErrorCode::kUnavailable, "progress_timeout_ms=500"));
  }
  emulator.set_route_state(0, LinkState::kUp);
  EXPECT_EQ(call_relay("restored"), "restored");
}

TEST_F(LinkEmulatorTest, ShortStallLosesNothing) {
  start_relay({});
  call_relay("pooled");
  emulator.set_link_state(0, LinkState::kStalled);
  auto call = std::async(std::launch::async, [&] { return call_relay("held"); });
  EXPECT_EQ(call.wait_for(Milliseconds(100)), std::future_status::timeout);
  emulator.set_link_state(0, LinkState::kUp);
  EXPECT_EQ(call.get(), "held");
}

TEST_F(LinkEmulatorTest, CutLinkResetsOpenAndNewConnections) {
  start_relay({.round_trip_ms = 10});
  for (const char* request : {"cut", "new connection"}) {
    EXPECT_THAT([&] { call_relay(request); }, throws_error(ErrorCode::kUnavailable, "reset"));
  }
  emulator.set_link_state(0, LinkState::kUp);
  EXPECT_EQ(call_relay("restored"), "restored");
}

TEST_F(LinkEmulatorTest, RefusesInvalidShapesAndTargets) {
  EXPECT_THAT([&] { emulator.add_link({.bandwidth_mbit = -1}); },
              throws_error(ErrorCode::kInvalidArgument, "bandwidth_mbit=-1"));
  EXPECT_THAT([&] { emulator.add_link({.round_trip_ms = NAN}); },
              throws_error(ErrorCode::kInvalidArgument, "round_trip_ms"));
  EXPECT_THAT([&] { emulator.add_route(emulator.add_link({}), {.host = "not-an-ip-address", .port = 1}); },
              throws_error(ErrorCode::kInvalidArgument, "loopback"));
}

}  // namespace
}  // namespace coreset
