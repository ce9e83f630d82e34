#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/guarded.h"
#include "catalog/copies/copy_count.h"
#include "rpc/cluster_config.h"
#include "rpc/health_probe.h"

namespace coreset {

// Derives the storage nodes' states from probes. Reads no clock. Thread-safe.
class NodeMonitor {
 public:
  // `config` must outlive the object.
  explicit NodeMonitor(const ClusterConfig& config) : config_(config) {}

  // A node is up if it answers without a store_error. The time for which no relay of a region answers does not count
  // against its nodes.
  void record_probe(const HealthReport& report, Milliseconds time);

  // As of the last probe. Every node is down before the first one.
  [[nodiscard]] CopyNodes describe_nodes(const RegionConfig& region, const proto::CopySettings& settings) const;
  // Returns the time of the last probe at which an outage began, if any node still has that outage.
  [[nodiscard]] std::optional<Milliseconds> find_latest_outage_time() const;

 private:
  struct Outage {
    Milliseconds start_time{};
    Milliseconds duration{};
    // Of the last probe that the node failed while a relay answered.
    std::optional<Milliseconds> failure_time;
    // See NodeHealth.
    std::string store_error;
  };

  const ClusterConfig& config_;
  // By node. Unset before the first probe.
  Guarded<std::optional<std::map<std::string, Outage>>> outages_;
};

}  // namespace coreset
