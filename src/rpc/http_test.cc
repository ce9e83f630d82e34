#include "rpc/http.h"

#include <array>
#include <atomic>
#include <future>
#include <optional>

#include "base/task_context.h"
#include "rpc/http_connection.h"
#include "rpc/test_cluster.h"
#include "rpc/tls_stream.h"

namespace coreset {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr Milliseconds kPollInterval{10};

bool has_authorization(const HttpRequest& request) { return request.headers.contains("authorization"); }

// A TLS connection on which a test writes HTTP itself.
struct RawClient {
  RawClient(const ClusterConfig& config, const NodeConfig* client)
      : socket(Socket::connect(config.coordinators[0].address, std::chrono::minutes(1), {})),
        context(config, client),
        stream(context, socket) {
    stream.connect(get_identity(config.coordinators[0]));
  }

  int read_status() { return connection.read_response_header().status; }

  Socket socket;
  TlsContext context;
  TlsStream stream;
  HttpConnection connection{stream};
};

class HttpTest : public testing::Test, public LoopbackCluster {
 protected:
  void start_server(HttpHandler handler, const HttpServerOptions& options = {}) {
    server.emplace(config, coordinator, std::move(handler), options);
    coordinator.address.port = server->get_port();
  }

  void start_echo_server(const HttpServerOptions& options = {}) {
    start_server([](const HttpRequest& request) { return HttpResponse{.body = request.body}; }, options);
  }

  // Returns everything that the server sends until it closes the connection.
  std::string exchange_raw_bytes(std::string_view bytes) {
    RawClient raw(config, nullptr);
    raw.stream.write(bytes, false);
    std::string response;
    std::array<char, 1024> buffer{};
    while (const std::size_t size = raw.stream.read(buffer)) response.append(buffer.data(), size);
    return response;
  }

  std::optional<HttpServer> server;
  HttpClient client{config};
};

TEST_F(HttpTest, RequestAndResponseKeepTheirFields) {
  start_server([](const HttpRequest& request) {
    return HttpResponse{.status = 409,
                        .headers = {{"x-echo", request.headers.at("authorization")}},
                        .body = request.method + request.target + request.body};
  });
  const HttpResponse response = client.send_request(
      coordinator, {.method = "PUT", .target = "/a?b=1", .headers = {{"Authorization", "Bearer t"}}, .body = "{}"});
  EXPECT_EQ(response.status, 409);
  EXPECT_EQ(response.headers.at("x-echo"), "Bearer t");
  EXPECT_EQ(response.body, "PUT/a?b=1{}");
}

TEST_F(HttpTest, StreamedBodyArrivesWithOrWithoutALength) {
  const std::vector<std::string> pieces{"a", "", std::string(1'000'000, 'b'), "c", std::string(16384, 'd')};
  std::string expected_body;
  for (const std::string& piece : pieces) expected_body += piece;
  start_server([&](const HttpRequest& request) {
    return HttpResponse{
        .write_body = [&](const BodySink& sink) { std::ranges::for_each(pieces, sink); },
        .content_length = request.target == "/length" ? std::optional(expected_body.size()) : std::nullopt};
  });
  for (const char* target : {"/length", "/chunked"}) {
    std::string body;
    client.send_request(coordinator, {.target = target}, {.body_sink = [&](std::string_view bytes) { body += bytes; }});
    EXPECT_TRUE(body == expected_body) << target;
    EXPECT_TRUE(client.send_request(coordinator, {.target = target}).body == expected_body) << target;
  }
}

TEST_F(HttpTest, TruncatedBodyIsAnError) {
  start_server([](const HttpRequest& request) {
    if (request.target == "/short")
      return HttpResponse{.write_body = [](const BodySink& sink) { sink("a"); }, .content_length = 2};
    return HttpResponse{.write_body = [](const BodySink& sink) {
      sink("a");
      throw Error(ErrorCode::kDataLoss, "damaged blob");
    }};
  });
  for (const char* target : {"/short", "/failing"}) {
    EXPECT_THAT([&] { client.send_request(coordinator, {.target = target}); }, throws_error(ErrorCode::kUnavailable));
  }
}

TEST_F(HttpTest, SinkErrorPropagatesUnchanged) {
  start_echo_server();
  const BodySink sink = [](std::string_view /*bytes*/) { throw Error(ErrorCode::kUnavailable, "disk failed"); };
  EXPECT_THAT([&] { client.send_request(coordinator, {.target = "/", .body = "a"}, {.body_sink = sink}); },
              testing::ThrowsMessage<Error>(testing::StrEq("disk failed")));
}

TEST_F(HttpTest, HandlerExceptionBecomesStatus500) {
  start_server([](const HttpRequest& /*request*/) -> HttpResponse { throw std::runtime_error("defect"); });
  EXPECT_EQ(client.send_request(coordinator, {.target = "/"}).status, 500);
}

TEST_F(HttpTest, BadRequestsAreRefusedAndTheServerContinues) {
  start_echo_server({.max_body_bytes = 100});
  EXPECT_EQ(client.send_request(coordinator, {.target = "/", .body = std::string(3'000'000, 'x')}).status, 413);
  EXPECT_THAT(exchange_raw_bytes("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n65\r\n" + std::string(101, 'x')),
              StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(exchange_raw_bytes("GET / HTTP/1.1\r\nCookie: " + std::string(100'000, 'x')), StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(exchange_raw_bytes("not HTTP at all\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_EQ(client.send_request(coordinator, {.target = "/", .body = std::string(100, 'x')}).status, 200);
}

TEST_F(HttpTest, ServesHeadExpectAndPipelinedRequests) {
  start_echo_server();
  const std::string responses = exchange_raw_bytes(
      "HEAD / HTTP/1.1\r\nContent-Length: 5\r\n\r\nfirst"
      "POST / HTTP/1.1\r\nExpect: 100-continue\r\nConnection: close\r\nContent-Length: 6\r\n\r\nsecond");
  EXPECT_THAT(responses,
              testing::AllOf(testing::Not(HasSubstr("first")), HasSubstr("HTTP/1.1 100"), testing::EndsWith("second")));
}

TEST_F(HttpTest, ClientThatStopsSendingIsDisconnected) {
  start_echo_server({.timeout = Milliseconds(500)});
  EXPECT_EQ(exchange_raw_bytes("GET / HT"), "");
}

TEST_F(HttpTest, OnlyAnUnauthenticatedBodyHasATimeLimit) {
  start_echo_server({.is_authenticated = has_authorization, .timeout = Milliseconds(3000)});
  const std::string header = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\n";
  RawClient authenticated(config, nullptr);
  authenticated.stream.write(header + "Authorization: a\r\n\r\n", false);
  ASSERT_EQ(authenticated.read_status(), 100);
  RawClient anonymous(config, nullptr);
  anonymous.stream.write(header + "\r\n", false);
  const auto send_until_disconnected = [&] {
    for (;; get_system_runtime().sleep_for(kPollInterval, {})) {
      anonymous.stream.write("1\r\nx\r\n", false);
      authenticated.stream.write("1\r\nx\r\n", false);
    }
  };
  EXPECT_THAT(send_until_disconnected, throws_error(ErrorCode::kUnavailable));
  authenticated.stream.write("0\r\n\r\n", false);
  EXPECT_EQ(authenticated.read_status(), 200);
}

TEST_F(HttpTest, HandlerThatReportsProgressOutlastsOneThatStalls) {
  config.limits.progress_timeout = Milliseconds(400);
  std::promise<void> start;
  std::atomic<bool> has_stall_ended = false;
  start_server(
      [&](const HttpRequest& request) {
        if (request.target == "/slow") start.set_value();
        for (; !has_stall_ended; get_system_runtime().sleep_for(kPollInterval, {})) {
          if (request.target == "/slow") report_progress();
        }
        return HttpResponse{};
      },
      {.is_authenticated = has_authorization});
  const auto send_request = [&](const std::string& target, Milliseconds stall_timeout) {
    return HttpClient(config)
        .send_request(coordinator, {.target = target, .headers = {{"authorization", "a"}}},
                      {.stall_timeout = stall_timeout})
        .status;
  };
  auto slow_status = std::async(std::launch::async, send_request, "/slow", Milliseconds(2000));
  start.get_future().wait();
  EXPECT_THAT([&] { send_request("/stalled", Milliseconds(3000)); },
              testing::ThrowsMessage<Error>(HasSubstr("no progress for stall_timeout_ms=3000")));
  has_stall_ended = true;
  EXPECT_EQ(slow_status.get(), 200);
  server.reset();
}

TEST_F(HttpTest, UploadWaitsWithHeartbeatsForTheEarlierOnesOfItsRegion) {
  config.limits.progress_timeout = Milliseconds(400);
  start_echo_server({.is_authenticated = has_authorization, .max_upload_count = 1});
  const auto start_upload = [&](RawClient& raw) {
    raw.stream.write(
        "POST / HTTP/1.1\r\nAuthorization: a\r\nCoreset-Heartbeats: 1\r\nExpect: 100-continue\r\nContent-Length: "
        "1\r\n\r\n",
        false);
    return raw.read_status();
  };
  const auto read_final_status = [](RawClient& raw) {
    int status = 102;
    while (status == 102) status = raw.read_status();
    return status;
  };
  RawClient first(config, &site);
  RawClient second(config, &site);
  ASSERT_EQ(start_upload(first), 100);
  EXPECT_EQ(start_upload(second), 102);
  EXPECT_EQ(second.read_status(), 102);

  // Neither another region nor a small request waits.
  const HttpRequest large{.target = "/", .headers = {{"authorization", "a"}}, .body = std::string(2'000'000, 'x')};
  const HttpCallOptions options{.stall_timeout = std::chrono::minutes(1)};
  EXPECT_TRUE(HttpClient(config, &other_site).send_request(coordinator, large, options).body == large.body);
  EXPECT_EQ(HttpClient(config, &site)
                .send_request(coordinator, {.target = "/", .headers = large.headers, .body = "x"}, options)
                .body,
            "x");

  first.stream.write("x", false);
  EXPECT_EQ(read_final_status(first), 200);
  EXPECT_EQ(read_final_status(second), 100);
}

TEST_F(HttpTest, ConnectionsBeyondTheLimitAreClosed) {
  start_echo_server({.max_connection_count = 1});
  EXPECT_EQ(client.send_request(coordinator, {.target = "/"}).status, 200);
  EXPECT_THAT([&] { HttpClient(config).send_request(coordinator, {.target = "/"}); },
              throws_error(ErrorCode::kUnavailable));
  EXPECT_EQ(client.send_request(coordinator, {.target = "/"}).status, 200);
}

TEST_F(HttpTest, OnlyOneConnectionOfEachSiteStaysOpen) {
  start_echo_server();
  const auto is_kept_open = [&](HttpClient& sender) {
    return !sender.send_request(coordinator, {.target = "/"}).headers.contains("connection");
  };
  std::optional<HttpClient> first(std::in_place, config, &site);
  HttpClient second(config, &site);
  HttpClient other(config, &other_site);
  EXPECT_TRUE(is_kept_open(*first));
  EXPECT_FALSE(is_kept_open(second));
  EXPECT_TRUE(is_kept_open(*first));
  EXPECT_TRUE(is_kept_open(other));
  EXPECT_TRUE(is_kept_open(client));
  first.reset();
  while (!is_kept_open(second)) get_system_runtime().sleep_for(kPollInterval, {});
}

TEST_F(HttpTest, LineBreakCannotEnterARequestHeader) {
  start_echo_server();
  EXPECT_THAT([&] { client.send_request(coordinator, {.target = "/a\r\nb"}); },
              throws_error(ErrorCode::kInvalidArgument));
  EXPECT_THAT([&] { client.send_request(coordinator, {.target = "/", .headers = {{"key", "a\r\nb: c"}}}); },
              throws_error(ErrorCode::kInvalidArgument));
}

TEST(HttpTargetTest, EncodedComponentsSurviveParsing) {
  const std::string text = "São Paulo/a+b?c=%d&#";
  const HttpTarget target =
      parse_target("/sites/" + encode_url_component(text) + "?site=" + encode_url_component(text));
  EXPECT_THAT(target.segments, testing::ElementsAre("sites", text));
  EXPECT_EQ(target.query.at("site"), text);
  EXPECT_TRUE(parse_target("/").segments.empty());
  EXPECT_THAT([] { std::ignore = parse_target("/%zz"); }, throws_error(ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace coreset
