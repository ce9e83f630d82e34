#include "rpc/connection_pool.h"

#include "base/error.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxIdleConnectionsPerServer = 128;
constexpr std::uint64_t kMaxRepeatedBytes = 2048;

std::string describe_server(const NodeConfig& server) {
  return fmt::format("{} {} at {}", get_role_name(server.role), server.name, format_address(server.address));
}

}  // namespace

struct ConnectionPool::Connection {
  Connection(const TlsContext& context, Socket connected_socket)
      : credentials(context.get_credentials()),
        socket(std::move(connected_socket)),
        stream(context, socket),
        http(stream) {}

  std::shared_ptr<const TlsCredentials> credentials;  // As of the handshake.
  Socket socket;
  TlsStream stream;
  HttpConnection http;
};

ConnectionPool::ConnectionPool(const ClusterConfig& config, const NodeConfig* client) : context_(config, client) {}

ConnectionPool::~ConnectionPool() = default;

void ConnectionPool::run_exchange(const NodeConfig& server, const ExchangeOptions& options, ByteCount& byte_count,
                                  const std::function<void(HttpConnection&)>& exchange) {
  const std::string description = describe_server(server);
  const Key key(description, options.is_bulk);
  for (auto connection = options.opens_connection ? nullptr : take_idle_connection(key);
       !options.stop_token.stop_requested(); connection.reset()) {
    const bool is_reused = connection != nullptr;
    const ByteCount initial_count = is_reused ? connection->socket.get_byte_count() : ByteCount{};
    const auto record_bytes = [&] {
      const ByteCount count = connection != nullptr ? connection->socket.get_byte_count() : ByteCount{};
      const ByteCount added{.sent = count.sent - initial_count.sent,
                            .received = count.received - initial_count.received};
      byte_count.sent += added.sent;
      byte_count.received += added.received;
      return added;
    };
    try {
      const Milliseconds start_time = get_system_runtime().get_monotonic_time();
      if (!is_reused) {
        connection = std::make_unique<Connection>(
            context_, Socket::connect(server.address, options.progress_timeout, options.stop_token));
        if (server.role == NodeRole::kRelay) prefer_long_link_congestion_control(connection->socket.get_descriptor());
      }
      connection->socket.set_progress_timeout(options.progress_timeout);
      connection->socket.set_receive_observer(options.on_receive);
      const std::stop_callback interruption(options.stop_token, [&] { connection->socket.interrupt(); });
      if (!is_reused) {
        connection->stream.connect(get_identity(server));
        byte_count.connect_time = get_system_runtime().get_monotonic_time() - start_time;
      }
      exchange(connection->http);
    } catch (const Error& error) {
      const ByteCount added = record_bytes();
      if (options.stop_token.stop_requested()) break;
      if (error.get_code() != ErrorCode::kUnavailable) throw;
      // They have probably failed too, and each would cost a timeout.
      close_idle_connections(description);
      if (options.may_repeat && is_reused && added.received == 0 && added.sent <= kMaxRepeatedBytes &&
          !connection->socket.has_timed_out()) {
        continue;
      }
      throw Error(ErrorCode::kUnavailable, "cannot reach {}: {}", description, error.what());
    } catch (...) {
      record_bytes();
      throw;
    }
    record_bytes();
    if (connection->http.is_persistent()) store_idle_connection(key, std::move(connection));
    return;
  }
  throw Error(ErrorCode::kCancelled, "the call to {} was cancelled", description);
}

std::unique_ptr<ConnectionPool::Connection> ConnectionPool::take_idle_connection(const Key& key) {
  const std::scoped_lock lock(mutex_);
  auto& connections = idle_connections_[key];
  while (!connections.empty()) {
    std::unique_ptr<Connection> connection = std::move(connections.back());
    connections.pop_back();
    // After a reload, either certificate of the handshake may have been revoked.
    if (connection->credentials != context_.get_credentials()) continue;
    // A server sends nothing between exchanges, so input means that the connection was closed or interrupted.
    if (!connection->socket.is_readable()) return connection;
  }
  return nullptr;
}

std::size_t ConnectionPool::count_idle_connections(const NodeConfig& server) {
  const std::scoped_lock lock(mutex_);
  auto& connections = idle_connections_[{describe_server(server), true}];
  std::erase_if(connections, [](const auto& connection) { return connection->socket.is_readable(); });
  return connections.size();
}

void ConnectionPool::store_idle_connection(const Key& key, std::unique_ptr<Connection> connection) {
  const std::scoped_lock lock(mutex_);
  auto& connections = idle_connections_[key];
  if (connections.size() < kMaxIdleConnectionsPerServer) connections.push_back(std::move(connection));
}

void ConnectionPool::close_idle_connections(const std::string& description) {
  const std::scoped_lock lock(mutex_);
  for (const bool is_bulk : {false, true}) idle_connections_.erase({description, is_bulk});
}

}  // namespace coreset
