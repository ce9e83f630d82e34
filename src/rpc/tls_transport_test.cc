#include "rpc/tls_transport.h"

#include <atomic>
#include <future>
#include <latch>
#include <optional>
#include <thread>

#include "base/random.h"
#include "rpc/rpc_server.h"
#include "rpc/test_cluster.h"

namespace coreset {
namespace {

constexpr std::uint64_t kMaxReplyBytes = 1 << 26;

class TlsTransportTest : public testing::Test, public LoopbackCluster {
 protected:
  // Keeps the port of an earlier server.
  void start_server(NodeConfig& node, RequestHandler handler = {}) {
    server.reset();
    server.emplace(config, node, [this, handler = std::move(handler)](std::string_view request) {
      ++request_count;
      return handler ? handler(request) : std::string(request);
    });
    node.address.port = node.listen_address.port = server->get_port();
  }

  std::string call_site(Transport& transport, std::string_view request) {
    return transport.call(site.name, request, {.max_reply_bytes = kMaxReplyBytes}, byte_count);
  }

  // Sends `bytes` to the site as its relay, and returns everything that the site sends until it closes the connection.
  std::string exchange_raw_bytes(const NodeConfig* client, std::string_view bytes) {
    Socket socket = Socket::connect(site.address, config.limits.progress_timeout, {});
    const TlsContext context(config, client);
    TlsStream stream(context, socket);
    stream.connect(get_identity(site));
    stream.write(bytes, false);
    std::string response;
    std::array<char, 1024> buffer{};
    while (const std::size_t size = stream.read(buffer)) response.append(buffer.data(), size);
    return response;
  }

  std::atomic<int> request_count = 0;
  ByteCount byte_count;
  std::optional<RpcServer> server;
};

TEST_F(TlsTransportTest, MessagesOfAnySizeArriveIntactWithinTheByteBound) {
  site.name = std::string(600, 's');
  relay.name = std::string(600, 'r');
  issue_credentials(config);
  start_server(site);
  TlsTransport transport(config, relay);
  RandomStream random{1};
  for (const std::size_t size : {0, 1, 16'000, 16'384, 16'385, 32'768, 100'001, 17'000'000}) {
    std::string request(size, '\0');
    for (char& character : request) character = static_cast<char>(random.draw_bits());
    byte_count = {};
    EXPECT_TRUE(call_site(transport, request) == request) << size;
    EXPECT_GT(byte_count.sent, size);
    EXPECT_GT(byte_count.received, size);
    EXPECT_LE(byte_count.sent + byte_count.received, compute_call_byte_bound(2 * size));
  }
}

TEST_F(TlsTransportTest, SecondCallReusesTheConnection) {
  start_server(site);
  TlsTransport transport(config, relay);
  call_site(transport, "");
  byte_count = {};
  call_site(transport, "");
  EXPECT_LT(byte_count.sent + byte_count.received, 128);
}

TEST_F(TlsTransportTest, FastHeartbeatsArriveOnAReusedConnectionWhateverTheProgressTimeout) {
  config.limits.progress_timeout = std::chrono::hours(1);
  std::atomic<int> receive_count = 0;
  std::promise<void> heartbeats_arrived;
  start_server(site, [future = heartbeats_arrived.get_future().share()](std::string_view request) {
    const auto timeout = request == "first" ? Milliseconds(10) : Milliseconds(60'000);
    return future.wait_for(timeout) == std::future_status::ready ? "ready" : "timeout";
  });
  TlsTransport transport(config, relay);
  call_site(transport, "first");
  const auto count_receive = [&] {
    if (++receive_count == 3) heartbeats_arrived.set_value();
  };
  EXPECT_EQ(transport.call(site.name, "second", {.max_reply_bytes = 7, .on_receive = count_receive}, byte_count),
            "ready");
}

TEST_F(TlsTransportTest, ConcurrentCallsRunConcurrently) {
  constexpr std::size_t kCallCount = 250;
  std::latch all_arrived(kCallCount);
  start_server(site, [&](std::string_view request) {
    all_arrived.arrive_and_wait();
    return std::string(request);
  });
  TlsTransport transport(config, relay);
  run_concurrently(get_system_runtime(), kCallCount, kCallCount, [&](std::size_t index) {
    ByteCount count;
    EXPECT_EQ(transport.call(site.name, std::to_string(index), {.max_reply_bytes = 3}, count), std::to_string(index));
  });
}

TEST_F(TlsTransportTest, HandlerErrorKeepsItsCodeAndMessage) {
  start_server(site, [](std::string_view request) -> std::string {
    throw Error(ErrorCode::kDataLoss, "row {} is damaged", request);
  });
  TlsTransport transport(config, relay);
  EXPECT_THAT([&] { transport.call(site.name, "{7}", {.max_reply_bytes = 0}, byte_count); },
              throws_error(ErrorCode::kDataLoss, "row {7} is damaged"));
}

TEST_F(TlsTransportTest, OversizedReplyIsRefusedBeforeItsBody) {
  start_server(site, [](std::string_view request) { return std::string(std::stoi(std::string(request)), 'x'); });
  TlsTransport transport(config, relay);
  EXPECT_THAT([&] { transport.call(site.name, "9000000", {.max_reply_bytes = 8'999'999}, byte_count); },
              throws_error(ErrorCode::kResourceExhausted, "size_bytes=9000000"));
  EXPECT_LT(byte_count.received, 200'000);
  EXPECT_EQ(call_site(transport, "2"), "xx");
}

TEST_F(TlsTransportTest, RestartedServerIsReachedWithoutAnError) {
  start_server(site);
  TlsTransport transport(config, relay);
  call_site(transport, "first");
  start_server(site);
  EXPECT_EQ(call_site(transport, "second"), "second");
  EXPECT_EQ(request_count, 2);

  const FileDescriptor port_reservation = (server.reset(), bind_socket(site.address));
  EXPECT_THAT([&] { call_site(transport, ""); }, throws_error(ErrorCode::kUnavailable, "Connection refused"));
}

TEST_F(TlsTransportTest, ServerIsReachedWithoutAnErrorAfterARotation) {
  start_server(site);
  TlsTransport transport(config, relay);
  call_site(transport, "");
  issue_credentials(config, {.renew_certificates = true});
  issue_credentials(config, {.finish_rotation = true});
  // A node uses changed files within this time.
  std::this_thread::sleep_for(std::chrono::seconds(1));

  EXPECT_EQ(call_site(transport, "request"), "request");
}

TEST_F(TlsTransportTest, HeartbeatsKeepASlowHandlerAlive) {
  config.limits.progress_timeout = Milliseconds(500);
  start_server(site, [](std::string_view request) {
    std::this_thread::sleep_for(Milliseconds(1600));
    return std::string(request);
  });
  TlsTransport transport(config, relay);
  EXPECT_EQ(call_site(transport, "slow"), "slow");
}

TEST_F(TlsTransportTest, CancellationEndsACallWhoseHandlerStillRuns) {
  std::stop_source cancellation;
  std::latch call_ended(1);
  start_server(site, [&](std::string_view /*request*/) {
    cancellation.request_stop();
    call_ended.wait();
    return "";
  });
  TlsTransport transport(config, relay);
  EXPECT_THAT([&] { transport.call(site.name, "", {.stop_token = cancellation.get_token()}, byte_count); },
              throws_error(ErrorCode::kCancelled));
  EXPECT_GT(byte_count.sent, 0);
  call_ended.count_down();
  server.reset();
}

TEST_F(TlsTransportTest, SiteAcceptsOnlyItsRegionsRelays) {
  start_server(site);
  for (const NodeConfig* client : std::vector<const NodeConfig*>{&other_relay, &coordinator, &other_site, nullptr}) {
    EXPECT_THAT([&] { exchange_raw_bytes(client, "POST /1 HTTP/1.1\r\n\r\n"); },
                throws_error(ErrorCode::kUnavailable, "refused this node's certificate"));
  }
  EXPECT_EQ(request_count, 0);
}

TEST_F(TlsTransportTest, RelayAcceptsOnlyCoordinators) {
  start_server(relay);
  EXPECT_EQ(TlsTransport(config, coordinator).call(relay.name, "a", {.max_reply_bytes = 1}, byte_count), "a");
  ConnectionPool pool(config, &site);
  EXPECT_THAT(
      [&] {
        pool.run_exchange(relay, {.progress_timeout = config.limits.progress_timeout}, byte_count,
                          [](HttpConnection& connection) { std::ignore = connection.read_response_header(); });
      },
      throws_error(ErrorCode::kUnavailable, "refused this node's certificate"));
}

TEST_F(TlsTransportTest, AnotherNodeAtTheAddressIsRefused) {
  start_server(other_site);
  site.address = other_site.address;
  TlsTransport transport(config, relay);
  EXPECT_THAT([&] { call_site(transport, ""); },
              throws_error(ErrorCode::kUnavailable, "identifies site \"west/Zürich 1\""));
}

TEST_F(TlsTransportTest, NodeOfAnotherClusterIsRefused) {
  start_server(site);
  LoopbackCluster other_cluster;
  other_cluster.site.address = site.address;
  TlsTransport transport(other_cluster.config, other_cluster.relay);
  EXPECT_THAT([&] { call_site(transport, ""); }, throws_error(ErrorCode::kUnavailable, "this cluster's CA"));
}

TEST_F(TlsTransportTest, DifferentProtocolVersionsAreRefused) {
  start_server(site);
  TlsTransport transport(config, relay, 999);
  EXPECT_THAT([&] { call_site(transport, ""); },
              throws_error(ErrorCode::kUnavailable, "its caller has protocol_version=999"));
  EXPECT_EQ(request_count, 0);
}

TEST_F(TlsTransportTest, MalformedAndOversizedRequestsAreRefused) {
  start_server(site);
  EXPECT_THAT(exchange_raw_bytes(&relay, "\x01\x02 not HTTP\r\n\r\n"), testing::HasSubstr("malformed HTTP message"));
  EXPECT_THAT(exchange_raw_bytes(&relay, "POST /1 HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n"),
              testing::HasSubstr("size_bytes=99999999999"));
  EXPECT_EQ(request_count, 0);
}

}  // namespace
}  // namespace coreset
