#pragma once

#include <cstdint>
#include <string>

#include "rpc/cluster_config.h"
#include "rpc/connection_server.h"
#include "rpc/transport.h"

namespace coreset {

// Serves the calls of TlsTransport. A site accepts only its region's relays, and a relay only coordinators.
// Destruction closes every connection and waits for running handlers.
class RpcServer {
 public:
  // Listens on `node.listen_address` before it returns. Port 0 selects a free port.
  RpcServer(const ClusterConfig& config, const NodeConfig& node, RequestHandler handler);

  [[nodiscard]] std::uint16_t get_port() const { return server_.get_port(); }

 private:
  void serve_connection(Socket& socket, HttpConnection& connection) const;
  [[nodiscard]] HttpResponse handle_request(const HttpRequest& request) const;

  const NodeConfig node_;
  const Milliseconds progress_timeout_;
  const RequestHandler handler_;
  ConnectionServer server_;
};

}  // namespace coreset
