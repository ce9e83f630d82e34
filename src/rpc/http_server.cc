#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "rpc/connection_server.h"
#include "rpc/http.h"

namespace coreset {
namespace {

HttpResponse make_error_response(int status, std::string_view code, std::string_view message) {
  const nlohmann::json body{{"error", {{"code", code}, {"message", message}}}};
  return {.status = status,
          .headers = {{"content-type", "application/json"}},
          .body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
}

// Returns nothing if the client is idle, has closed the connection, or was refused.
std::optional<HttpRequest> read_request(Socket& socket, HttpConnection& connection, const HttpServerOptions& options) {
  try {
    if (!connection.wait_for_message()) return std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
  // Anyone can connect, so a slow sender must not hold a thread indefinitely.
  socket.set_time_limit(options.timeout);
  std::optional<HttpRequest> request;
  try {
    request = connection.read_request_header();
    if (const NodeIdentity peer = connection.get_peer(); peer.role == get_role_name(NodeRole::kSite))
      request->client_site = peer.name;
    if (const auto expectation = request->headers.find("expect");
        expectation != request->headers.end() && expectation->second == "100-continue") {
      connection.write_response({.status = 100});
    }
    request->body = connection.read_body(options.is_authenticated(*request) ? options.max_authenticated_body_bytes
                                                                            : options.max_body_bytes);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kUnavailable) throw;
    const int oversized_status = request ? 413 : 431;
    HttpResponse refusal = make_error_response(error.get_code() == ErrorCode::kInvalidArgument ? 400 : oversized_status,
                                               "invalid_argument", error.what());
    refusal.headers["connection"] = "close";
    connection.write_response(refusal);
    return std::nullopt;
  }
  socket.set_time_limit(std::nullopt);
  return request;
}

void serve_requests(Socket& socket, HttpConnection& connection, const HttpHandler& handler,
                    const HttpServerOptions& options) {
  while (const std::optional<HttpRequest> request = read_request(socket, connection, options)) {
    HttpResponse response;
    try {
      response = handler(*request);
    } catch (const std::exception& error) {
      spdlog::error("request failed: {}", error.what());
      response = make_error_response(500, "internal", error.what());
    }
    if (!connection.is_persistent()) response.headers["connection"] = "close";
    connection.write_response(response);
    if (!connection.is_persistent()) return;
  }
}

}  // namespace

struct HttpServer::State : ConnectionServer {
  using ConnectionServer::ConnectionServer;
};

HttpServer::HttpServer(const ClusterConfig& config, const NodeConfig& node, HttpHandler handler,
                       const HttpServerOptions& options)
    : state_(std::make_unique<State>(
          config, node,
          ConnectionServerOptions{.max_connection_count = options.max_connection_count, .timeout = options.timeout},
          [handler = std::move(handler), options](Socket& socket, HttpConnection& connection) {
            serve_requests(socket, connection, handler, options);
          })) {}

HttpServer::~HttpServer() = default;

std::uint16_t HttpServer::get_port() const { return state_->get_port(); }

}  // namespace coreset
