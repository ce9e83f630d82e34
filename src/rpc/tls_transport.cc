#include "rpc/tls_transport.h"

#include <algorithm>
#include <charconv>

#include "base/error.h"
#include "rpc/heartbeats.h"

namespace coreset {
namespace {

HttpResponse read_final_response(HttpConnection& connection, const std::string& node, const CallOptions& options,
                                 Milliseconds progress_timeout, ByteCount& byte_count) {
  try {
    HttpResponse response = skip_heartbeats(
        connection, progress_timeout / kHeartbeatsPerTimeout,
        std::clamp(options.stall_timeout, progress_timeout, kStallTimeoutFactor * progress_timeout), byte_count);
    response.body =
        connection.read_body(response.status == kReplyStatus ? options.max_reply_bytes : kMaxErrorMessageBytes);
    return response;
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kUnavailable) throw;
    throw Error(error.get_code(), "cannot read the reply of {}: {}", node, error.what());
  }
}

ErrorCode get_error_code(HttpResponse& response) {
  const std::string& text = response.headers[kErrorCodeHeader];
  auto value = static_cast<std::uint8_t>(ErrorCode::kInternal);
  std::from_chars(text.data(), text.data() + text.size(), value);
  return static_cast<ErrorCode>(value);
}

}  // namespace

TlsTransport::TlsTransport(const ClusterConfig& config, const NodeConfig& client, std::uint32_t protocol_version)
    : client_name_(client.name),
      request_target_(fmt::format("/{}", protocol_version)),
      progress_timeout_(config.limits.progress_timeout),
      congestion_control_(find_long_link_congestion_control()),
      pool_(config, &client) {
  for (const RegionConfig& region : config.regions) {
    if (client.role != NodeRole::kCoordinator && region.name != client.region) continue;
    for (const NodeConfig& server : client.role == NodeRole::kCoordinator ? region.relays : region.sites) {
      servers_.emplace(server.name, server);
    }
  }
}

std::size_t TlsTransport::count_idle_connections(const std::string& node) {
  const auto server = servers_.find(node);
  return server == servers_.end() ? 0 : pool_.count_idle_connections(server->second);
}

std::string TlsTransport::call(const std::string& node, std::string_view request, const CallOptions& options,
                               ByteCount& byte_count) {
  byte_count = {.sent = byte_count.sent, .received = byte_count.received};
  const auto server = servers_.find(node);
  if (server == servers_.end()) {
    throw Error(ErrorCode::kUnavailable,
                "cannot reach {}: the cluster configuration of {} does not list it; update that file and restart {}",
                node, client_name_, client_name_);
  }
  if (const std::uint64_t limit = get_max_request_bytes(server->second.role); request.size() > limit) {
    throw Error(ErrorCode::kResourceExhausted, "cannot call {}: request_size_bytes={}, expected at most {}", node,
                request.size(), limit);
  }
  HttpRequest header{.method = "POST", .target = request_target_};
  if (options.on_receive) header.headers[kFastHeartbeatHeader] = "1";
  HttpResponse response;
  pool_.run_exchange(server->second,
                     {.progress_timeout = progress_timeout_,
                      .stop_token = options.stop_token,
                      .opens_connection = options.opens_connection,
                      .is_bulk = options.is_bulk,
                      .on_receive = options.on_receive},
                     byte_count, [&](HttpConnection& connection) {
                       byte_count.request_state = RequestState::kSent;
                       connection.write_request(header, request);
                       response = read_final_response(connection, node, options, progress_timeout_, byte_count);
                     });
  byte_count.request_state = RequestState::kAnswered;
  if (response.status != kReplyStatus) throw Error(get_error_code(response), "{}", response.body);
  return std::move(response.body);
}

}  // namespace coreset
