#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <stop_token>
#include <string>
#include <utility>
#include <vector>

#include "rpc/http_connection.h"
#include "rpc/socket.h"
#include "rpc/tls_stream.h"

namespace coreset {

struct ExchangeOptions {
  Milliseconds progress_timeout{};
  std::stop_token stop_token;
  // The first attempt may have been served, so a caller that accounts for every reply must not set this.
  bool may_repeat = false;
  // See CallOptions.
  bool opens_connection = false;
  bool is_bulk = false;
  std::function<void()> on_receive;
};

// Persistent client connections to the nodes of a cluster. Thread-safe.
class ConnectionPool {
 public:
  // Presents the certificate of `client`, or none if it is null.
  ConnectionPool(const ClusterConfig& config, const NodeConfig* client);
  ~ConnectionPool();

  // Calls `exchange`, which writes one request and reads its whole response, with exclusive use of a connection to
  // `server`. Adds the bytes that the socket carried to `byte_count`, also when it throws.
  //
  // A pooled connection that the server has closed is replaced unnoticed. If that shows only after a small request has
  // been written, as after a reboot, and options.may_repeat is set, `exchange` is called again with a new connection.
  //
  // Throws kUnavailable, naming the server, if the connection fails, and kCancelled. Other exceptions of `exchange`
  // propagate unchanged.
  void run_exchange(const NodeConfig& server, const ExchangeOptions& options, ByteCount& byte_count,
                    const std::function<void(HttpConnection&)>& exchange);

  // Counts bulk connections, except those that the server has closed.
  [[nodiscard]] std::size_t count_idle_connections(const NodeConfig& server);

 private:
  struct Connection;
  using Key = std::pair<std::string, bool>;  // The server's name and address, and is_bulk.

  std::unique_ptr<Connection> take_idle_connection(const Key& key);
  void store_idle_connection(const Key& key, std::unique_ptr<Connection> connection);
  void close_idle_connections(const std::string& description);

  const TlsContext context_;
  std::mutex mutex_;
  // Most recently used last.
  std::map<Key, std::vector<std::unique_ptr<Connection>>> idle_connections_;
};

}  // namespace coreset
