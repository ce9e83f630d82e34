#include "rpc/rpc_server.h"

#include <spdlog/spdlog.h>

#include <optional>

#include "base/error.h"
#include "base/task_context.h"
#include "rpc/heartbeats.h"
#include "rpc/wire_format.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxConnectionCount = 1024;
// A client sends no heartbeats, and it is the side that retries, so the server waits longer than the client does.
constexpr int kServerTimeoutFactor = 6;

std::set<NodeIdentity> list_allowed_clients(const ClusterConfig& config, const NodeConfig& node) {
  std::set<NodeIdentity> clients;
  for (const NodeConfig& client :
       node.role == NodeRole::kSite ? config.get_region(node.region).relays : config.coordinators) {
    clients.insert(get_identity(client));
  }
  return clients;
}

HttpResponse make_error_response(ErrorCode code, std::string_view message) {
  return {.status = kErrorStatus,
          .headers = {{kErrorCodeHeader, std::to_string(static_cast<int>(code))}},
          .body = std::string(message.substr(0, kMaxErrorMessageBytes))};
}

}  // namespace

RpcServer::RpcServer(const ClusterConfig& config, const NodeConfig& node, RequestHandler handler)
    : node_(node),
      progress_timeout_(config.limits.progress_timeout),
      handler_(std::move(handler)),
      server_(config, node,
              {.allowed_clients = list_allowed_clients(config, node),
               .max_connection_count = kMaxConnectionCount,
               .timeout = kServerTimeoutFactor * progress_timeout_,
               .serves_long_links = node.role == NodeRole::kRelay},
              [this](Socket& socket, HttpConnection& connection) { serve_connection(socket, connection); }) {}

void RpcServer::serve_connection(Socket& socket, HttpConnection& connection) const {
  HeartbeatSender heartbeats(connection, progress_timeout_ / kHeartbeatsPerTimeout);
  while (true) {
    socket.set_progress_timeout(std::nullopt);
    if (!connection.wait_for_message()) return;
    socket.set_progress_timeout(kServerTimeoutFactor * progress_timeout_);
    const TaskScope scope({.progress = heartbeats.start_request()});

    HttpRequest request;
    try {
      request = connection.read_request_header();
      if (request.headers.contains(kFastHeartbeatHeader)) heartbeats.enable_fast_heartbeats();
      // A request can spend longer than the timeout in a thin link's queues after the client has written all of it.
      request.body = connection.read_body(get_max_request_bytes(node_.role), [&] {
        report_progress();
        heartbeats.send_if_due();
      });
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kUnavailable) throw;
      HttpResponse refusal =
          make_error_response(error.get_code(), fmt::format("{} refused the request: {}", node_.name, error.what()));
      refusal.headers["connection"] = "close";
      connection.write_response(refusal);
      throw;
    }
    heartbeats.set_background_enabled(true);
    const HttpResponse response = handle_request(std::exchange(request, {}));
    heartbeats.set_background_enabled(false);
    connection.write_response(response);
  }
}

HttpResponse RpcServer::handle_request(const HttpRequest& request) const {
  if (request.target != fmt::format("/{}", kProtocolVersion)) {
    const std::string message = fmt::format(
        "{} {} has protocol_version={}, but its caller has protocol_version={}; run the same release on both",
        get_role_name(node_.role), node_.name, kProtocolVersion, request.target.substr(1, 16));
    spdlog::warn(message);
    return make_error_response(ErrorCode::kUnavailable, message);
  }
  try {
    return {.status = kReplyStatus, .body = handler_(request.body)};
  } catch (const Error& error) {
    spdlog::log(error.get_code() == ErrorCode::kInternal ? spdlog::level::err : spdlog::level::info,
                "request failed: {}", error.what());
    return make_error_response(error.get_code(), error.what());
  } catch (const std::bad_alloc&) {
    spdlog::error("request failed: out of memory");
    return make_error_response(ErrorCode::kResourceExhausted, fmt::format("{} is out of memory", node_.name));
  } catch (const std::exception& error) {
    spdlog::error("request failed: {}", error.what());
    return make_error_response(ErrorCode::kInternal, fmt::format("{} failed: {}", node_.name, error.what()));
  }
}

}  // namespace coreset
