#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "rpc/cluster_config.h"
#include "rpc/transport.h"

// Health probes follow the same tree as a job's calls: a coordinator asks the relays, and each relay its sites.
namespace coreset {

struct NodeHealth {
  // Why the node did not answer; if this is set, the other fields are 0.
  std::string error;
  std::uint64_t membership_digest = 0;
  // Of the certificate that the node presents, or of its CA if that is earlier.
  std::int64_t certificate_expiry_unix_ms = 0;
  // Why a site cannot confirm that its disk has what the catalog records; empty if it can.
  std::string store_error;

  auto operator<=>(const NodeHealth&) const = default;
};

// By node name.
using HealthReport = std::map<std::string, NodeHealth>;

// Covers the nodes' names, roles and regions.
[[nodiscard]] std::uint64_t compute_membership_digest(const ClusterConfig& config);

// Probes every relay and, if `includes_sites`, every site, within a few seconds. A healthy region's reply has about a
// hundred bytes, whatever its site count.
[[nodiscard]] HealthReport probe_nodes(const ClusterConfig& config, Transport& transport, bool includes_sites);

// Returns a handler that answers probes and passes other requests to `handler`. `transport` is null for a site; a
// relay's must outlive the handler. Only a site has `get_store_error`, which must not wait for its disk.
[[nodiscard]] RequestHandler add_probe_handler(const ClusterConfig& config, const NodeConfig& node,
                                               Transport* transport, RequestHandler handler,
                                               std::function<std::string()> get_store_error = nullptr);

}  // namespace coreset
