#pragma once

#include <condition_variable>
#include <cstddef>
#include <functional>
#include <list>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>

#include "rpc/http_connection.h"
#include "rpc/socket.h"
#include "rpc/tls_stream.h"

namespace coreset {

struct ConnectionServerOptions {
  // If set, a client must present the certificate of one of these nodes.
  std::optional<std::set<NodeIdentity>> allowed_clients;
  // A further connection replaces the oldest one of the host that has the most, unless its own host would then have
  // more than that one. Otherwise it is closed at once.
  std::size_t max_connection_count = 0;
  // The time limit of a handshake, and the initial progress timeout of each socket.
  Milliseconds timeout{};
  bool serves_long_links = false;
};

// Accepts TLS connections and serves each on its own thread. Uses no CPU time while idle.
class ConnectionServer {
 public:
  // Serves the requests of one connection, which is closed when it returns. An exception is logged.
  using ConnectionHandler = std::function<void(Socket& socket, HttpConnection& connection)>;

  // Listens on `node.listen_address` before it returns.
  ConnectionServer(const ClusterConfig& config, const NodeConfig& node, ConnectionServerOptions options,
                   ConnectionHandler handler);
  // Interrupts every connection and waits for the handlers.
  ~ConnectionServer();

  [[nodiscard]] std::uint16_t get_port() const { return get_bound_port(listener_); }

 private:
  struct Session {
    Socket socket;
    std::string host;
    bool is_evicted = false;
    std::jthread thread;
  };

  void accept_connections(const std::stop_token& stop_token);
  // Returns whether `host` may have another session. Requires `mutex_`.
  [[nodiscard]] bool reserve_session(const std::string& host);
  void start_session(FileDescriptor descriptor);
  void serve_connection(Socket& socket) const;

  const TlsContext context_;
  const ConnectionServerOptions options_;
  const ConnectionHandler handler_;
  const FileDescriptor listener_;

  std::mutex mutex_;
  std::condition_variable session_ended_;
  std::list<Session> sessions_;
  // The thread of the session that ended last. The next one to end joins it.
  std::jthread ended_thread_;
  std::jthread accept_thread_;
};

}  // namespace coreset
