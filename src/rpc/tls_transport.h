#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "rpc/cluster_config.h"
#include "rpc/connection_pool.h"
#include "rpc/transport.h"
#include "rpc/wire_format.h"

namespace coreset {

// The Transport of a coordinator, which reaches every relay, or of a relay, which reaches its region's sites. A wrong
// certificate or protocol version on either side makes a node unreachable (kUnavailable), with that reason.
class TlsTransport final : public Transport {
 public:
  TlsTransport(const ClusterConfig& config, const NodeConfig& client,
               std::uint32_t protocol_version = kProtocolVersion);

  std::string call(const std::string& node, std::string_view request, const CallOptions& options,
                   ByteCount& byte_count) override;
  [[nodiscard]] std::size_t count_idle_connections(const std::string& node) override;
  [[nodiscard]] std::string get_congestion_control() const override { return congestion_control_; }

 private:
  const std::string client_name_;
  const std::string request_target_;
  const Milliseconds progress_timeout_;
  const std::string congestion_control_;
  std::map<std::string, NodeConfig> servers_;
  ConnectionPool pool_;
};

}  // namespace coreset
