#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/runtime.h"
#include "rpc/cluster_config.h"

namespace coreset {

// Keys are lowercase.
using HttpHeaders = std::map<std::string, std::string>;

// Receives consecutive pieces of a body. An exception aborts the transfer.
using BodySink = std::function<void(std::string_view bytes)>;

struct HttpRequest {
  std::string method = "GET";
  // The path and query as they travel, percent-encoded. See parse_target and encode_url_component.
  std::string target;
  HttpHeaders headers;
  std::string body;
  // Server only. The name of the site whose certificate the client has presented, if any.
  std::string client_site;
};

struct HttpResponse {
  int status = 200;
  HttpHeaders headers;
  std::string body;
  // Server only. If set, it produces the body in place of `body`, after the header has been sent. The sink blocks
  // while the client is slow and throws if it is gone. If this function throws, the connection is closed, so the
  // client never takes a truncated body for a complete one.
  std::function<void(const BodySink& sink)> write_body;
  // The size of the body that `write_body` produces, if it is known. Otherwise the body is chunked.
  std::optional<std::uint64_t> content_length;
};

struct HttpTarget {
  // "/jobs/a%2Fb" gives {"jobs", "a/b"}, and "/" gives none.
  std::vector<std::string> segments;
  std::map<std::string, std::string> query;
};

// Splits and percent-decodes a request target. Throws kInvalidArgument.
[[nodiscard]] HttpTarget parse_target(std::string_view target);
// Percent-encodes one path segment or query value.
[[nodiscard]] std::string encode_url_component(std::string_view text);

// May block, and is called concurrently. An exception becomes status 500. Heartbeats carry its report_progress calls.
using HttpHandler = std::function<HttpResponse(const HttpRequest& request)>;

struct HttpServerOptions {
  std::uint64_t max_body_bytes = std::uint64_t{1} << 20;
  // Applies in place of max_body_bytes to a request whose header `is_authenticated` accepts.
  std::uint64_t max_authenticated_body_bytes = std::uint64_t{512} << 20;
  std::function<bool(const HttpRequest&)> is_authenticated = [](const HttpRequest&) { return false; };
  std::size_t max_connection_count = 512;
  // Of each region's sites' requests with "expect: 100-continue". The others wait before they send their bodies, so
  // requests finish one after another on a shared link, and a fault interrupts only so many.
  std::ptrdiff_t max_upload_count = 16;
  // Limits a handshake, the arrival of a header or of a whole unauthenticated request, and any pause of the client.
  Milliseconds timeout{30'000};
};

// Serves HTTPS with one thread per connection. Clients need no certificate: the handler authorizes them.
// Only one connection of each site stays open after a response, so idle commands cannot use up the connections.
// The server itself answers a malformed request with status 400 and an oversized one with 413 or 431, each with the
// body {"error": {"code": "invalid_argument", "message": ...}}.
class HttpServer {
 public:
  // Listens on `node.listen_address` with the node's certificate before it returns. Port 0 selects a free port.
  HttpServer(const ClusterConfig& config, const NodeConfig& node, HttpHandler handler,
             const HttpServerOptions& options = {});
  // Closes every connection and waits for running handlers.
  ~HttpServer();

  [[nodiscard]] std::uint16_t get_port() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

struct HttpCallOptions {
  // The call fails after this long without a byte or a heartbeat.
  Milliseconds progress_timeout{10'000};
  // If set, the call asks for heartbeats, and fails once they have shown no progress for this long. Otherwise
  // progress_timeout must exceed the time for which the handler blocks.
  std::optional<Milliseconds> stall_timeout;
  // If set, it receives the body of a 2xx response, and HttpResponse::body stays empty.
  BodySink body_sink;
  std::stop_token stop_token;
};

// Sends HTTPS requests to coordinators over pooled connections. Thread-safe.
class HttpClient {
 public:
  // Trusts only the cluster's CA. Presents the certificate of `client`, unless it is null.
  explicit HttpClient(const ClusterConfig& config, const NodeConfig* client = nullptr);
  ~HttpClient();

  // Sends `request` to `node.address`, whose certificate must carry the node's role and name, and returns the response
  // whatever its status. Throws kUnavailable if the node is unreachable or the response is incomplete, and kCancelled.
  // Exceptions of `options.body_sink` propagate unchanged.
  HttpResponse send_request(const NodeConfig& node, const HttpRequest& request, const HttpCallOptions& options = {});

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace coreset
