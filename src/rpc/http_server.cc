#include <spdlog/spdlog.h>

#include <boost/scope/scope_exit.hpp>
#include <nlohmann/json.hpp>
#include <semaphore>
#include <set>

#include "base/error.h"
#include "base/guarded.h"
#include "rpc/connection_server.h"
#include "rpc/heartbeats.h"
#include "rpc/http.h"
#include "rpc/wire_format.h"

namespace coreset {
namespace {

HttpResponse make_error_response(int status, std::string_view code, std::string_view message) {
  const nlohmann::json body{{"error", {{"code", code}, {"message", message}}}};
  return {.status = status,
          .headers = {{"content-type", "application/json"}},
          .body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
}

// Shared by a server's connections.
struct Service {
  Service(const ClusterConfig& config, HttpHandler request_handler, HttpServerOptions server_options)
      : handler(std::move(request_handler)),
        options(std::move(server_options)),
        heartbeat_interval(config.limits.progress_timeout / kHeartbeatsPerTimeout) {
    for (const RegionConfig& region : config.regions) {
      const auto semaphore = std::make_shared<std::counting_semaphore<>>(options.max_upload_count);
      for (const NodeConfig& site : region.sites) upload_semaphores[site.name] = semaphore;
    }
  }

  const HttpHandler handler;
  const HttpServerOptions options;
  const Milliseconds heartbeat_interval;
  // By site. A region's sites share one.
  std::map<std::string, std::shared_ptr<std::counting_semaphore<>>> upload_semaphores;
  // Those that have a connection which stays open between its requests.
  Guarded<std::set<std::string>> connected_sites;
};

// Serves the requests of one connection.
class HttpSession {
 public:
  HttpSession(Service& service, Socket& socket, HttpConnection& connection)
      : service_(service), socket_(socket), connection_(connection) {}

  void serve_requests() {
    std::string connected_site;  // This connection's element of connected_sites.
    const boost::scope::scope_exit disconnect_site([&] { service_.connected_sites.lock()->erase(connected_site); });
    while (const std::optional<HttpRequest> request = read_request()) {
      HttpResponse response = handle_request(*request);
      if (!request->client_site.empty() && service_.connected_sites.lock()->insert(request->client_site).second)
        connected_site = request->client_site;
      const bool is_persistent = connection_.is_persistent() && connected_site == request->client_site;
      if (!is_persistent) response.headers["connection"] = "close";
      connection_.write_response(response);
      if (!is_persistent) return;
    }
  }

 private:
  // Returns nothing if the client is idle, has closed the connection, or was refused.
  std::optional<HttpRequest> read_request() {
    try {
      if (!connection_.wait_for_message()) return std::nullopt;
    } catch (const Error&) {
      return std::nullopt;
    }
    // Anyone can connect, so a slow sender must not hold a thread indefinitely.
    socket_.set_time_limit(service_.options.timeout);
    std::optional<HttpRequest> request;
    try {
      request = connection_.read_request_header();
      if (const NodeIdentity peer = connection_.get_peer(); peer.role == get_role_name(NodeRole::kSite))
        request->client_site = peer.name;
      request->body = read_body(*request);
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kUnavailable) throw;
      const int oversized_status = request ? 413 : 431;
      HttpResponse refusal = make_error_response(
          error.get_code() == ErrorCode::kInvalidArgument ? 400 : oversized_status, "invalid_argument", error.what());
      refusal.headers["connection"] = "close";
      connection_.write_response(refusal);
      return std::nullopt;
    }
    socket_.set_time_limit(std::nullopt);
    return request;
  }

  std::string read_body(const HttpRequest& request) {
    const bool is_authenticated = service_.options.is_authenticated(request);
    if (is_authenticated) socket_.set_time_limit(std::nullopt);
    progress_.reset();
    if (is_authenticated && request.headers.contains(kHeartbeatRequestHeader)) {
      if (!heartbeats_) heartbeats_.emplace(connection_, service_.heartbeat_interval);
      progress_ = heartbeats_->start_request();
    }
    const auto show_progress = [this] {
      if (!progress_) return;
      progress_->record_progress();
      heartbeats_->send_if_due();
    };
    const auto expectation = request.headers.find("expect");
    const bool awaits_continue = expectation != request.headers.end() && expectation->second == "100-continue";
    const auto entry = service_.upload_semaphores.find(request.client_site);
    // Only a client that gets heartbeats can wait. Each upload ahead of it advances or times out.
    const bool is_queued = awaits_continue && progress_ && entry != service_.upload_semaphores.end();
    while (is_queued && !entry->second->try_acquire_for(service_.heartbeat_interval)) show_progress();
    const boost::scope::scope_exit end_upload([&] {
      if (is_queued) entry->second->release();
    });
    if (awaits_continue) connection_.write_response({.status = 100});
    return connection_.read_body(
        is_authenticated ? service_.options.max_authenticated_body_bytes : service_.options.max_body_bytes,
        show_progress);
  }

  HttpResponse handle_request(const HttpRequest& request) {
    const TaskScope scope({.progress = progress_});
    if (progress_) heartbeats_->set_background_enabled(true);
    const boost::scope::scope_exit end_heartbeats([&] {
      if (progress_) heartbeats_->set_background_enabled(false);
    });
    try {
      return service_.handler(request);
    } catch (const std::exception& error) {
      spdlog::error("request failed: {}", error.what());
      return make_error_response(500, "internal", error.what());
    }
  }

  Service& service_;
  Socket& socket_;
  HttpConnection& connection_;
  std::optional<HeartbeatSender> heartbeats_;
  // Null unless the current request gets heartbeats.
  std::shared_ptr<ProgressCounter> progress_;
};

}  // namespace

struct HttpServer::State : ConnectionServer {
  using ConnectionServer::ConnectionServer;
};

HttpServer::HttpServer(const ClusterConfig& config, const NodeConfig& node, HttpHandler handler,
                       const HttpServerOptions& options)
    : state_(std::make_unique<State>(
          config, node,
          ConnectionServerOptions{.max_connection_count = options.max_connection_count, .timeout = options.timeout},
          [service = std::make_shared<Service>(config, std::move(handler), options)](Socket& socket,
                                                                                     HttpConnection& connection) {
            HttpSession(*service, socket, connection).serve_requests();
          })) {}

HttpServer::~HttpServer() = default;

std::uint16_t HttpServer::get_port() const { return state_->get_port(); }

}  // namespace coreset
