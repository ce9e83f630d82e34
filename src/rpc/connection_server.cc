#include "rpc/connection_server.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "base/error.h"

namespace coreset {
namespace {

constexpr Milliseconds kAcceptRetryDelay{100};

}  // namespace

ConnectionServer::ConnectionServer(const ClusterConfig& config, const NodeConfig& node, ConnectionServerOptions options,
                                   ConnectionHandler handler)
    : context_(config, &node),
      options_(std::move(options)),
      handler_(std::move(handler)),
      listener_(bind_socket(node.listen_address)) {
  if (options_.serves_long_links) prefer_long_link_congestion_control(listener_);
  if (::listen(listener_.get(), SOMAXCONN) != 0) {
    throw Error(ErrorCode::kUnavailable, "cannot listen on {}: {}", format_address(node.listen_address),
                describe_errno());
  }
  accept_thread_ = std::jthread([this](const std::stop_token& stop_token) { accept_connections(stop_token); });
}

ConnectionServer::~ConnectionServer() {
  accept_thread_.request_stop();
  ::shutdown(listener_.get(), SHUT_RDWR);
  accept_thread_.join();
  std::unique_lock lock(mutex_);
  for (const Session& session : sessions_) session.socket.interrupt();
  session_ended_.wait(lock, [&] { return sessions_.empty(); });
}

void ConnectionServer::accept_connections(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    pollfd request{.fd = listener_.get(), .events = POLLIN};
    ::poll(&request, 1, -1);
    FileDescriptor descriptor(::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (descriptor.is_open()) {
      start_session(std::move(descriptor));
    } else if (errno != EAGAIN && errno != ECONNABORTED && !stop_token.stop_requested()) {
      spdlog::warn("cannot accept a connection: {}", describe_errno());
      get_system_runtime().sleep_for(kAcceptRetryDelay, stop_token);
    }
  }
}

bool ConnectionServer::reserve_session(const std::string& host) {
  if (sessions_.size() < options_.max_connection_count) return true;
  auto open_sessions = sessions_ | std::views::filter([](const Session& session) { return !session.is_evicted; });
  if (std::cmp_less(std::ranges::distance(open_sessions), options_.max_connection_count)) return true;
  std::map<std::string_view, std::size_t> session_counts;  // By host.
  for (const Session& session : open_sessions) ++session_counts[session.host];
  const auto oldest =
      std::ranges::max_element(open_sessions, {}, [&](const Session& session) { return session_counts[session.host]; });
  if (oldest == open_sessions.end() || session_counts[oldest->host] < session_counts[host] + 2) return false;
  spdlog::warn("closing a connection from host={} for one from host={}: max_connection_count={} reached", oldest->host,
               host, options_.max_connection_count);
  oldest->is_evicted = true;
  oldest->socket.interrupt();
  return true;
}

void ConnectionServer::start_session(FileDescriptor descriptor) {
  Socket socket(std::move(descriptor), options_.timeout);
  std::string host = socket.get_peer_address().host;
  const std::scoped_lock lock(mutex_);
  if (!reserve_session(host)) {
    spdlog::warn("refused a connection from {}: max_connection_count={} reached", socket.describe_peer(),
                 options_.max_connection_count);
    return;
  }
  const auto session = sessions_.emplace(sessions_.end(), std::move(socket), std::move(host));
  try {
    session->thread = std::jthread([this, session] {
      serve_connection(session->socket);
      std::jthread previous_thread;
      const std::scoped_lock session_lock(mutex_);
      previous_thread = std::exchange(ended_thread_, std::move(session->thread));
      sessions_.erase(session);
      session_ended_.notify_all();
    });
  } catch (const std::system_error& error) {
    spdlog::warn("cannot start a thread for a connection: {}", error.what());
    sessions_.erase(session);
  }
}

void ConnectionServer::serve_connection(Socket& socket) const {
  const std::string peer = socket.describe_peer();
  try {
    TlsStream stream(context_, socket);
    socket.set_time_limit(options_.timeout);
    stream.accept(options_.allowed_clients ? &*options_.allowed_clients : nullptr);
    socket.set_time_limit(std::nullopt);
    HttpConnection connection(stream);
    handler_(socket, connection);
  } catch (const std::exception& error) {
    // A port probe sends nothing.
    if (socket.get_byte_count().received > 0) spdlog::warn("closed the connection from {}: {}", peer, error.what());
  }
  if (!socket.has_timed_out()) socket.drain();
}

}  // namespace coreset
