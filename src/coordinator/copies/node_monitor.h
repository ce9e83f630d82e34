#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/guarded.h"
#include "catalog/copies/copy_planner.h"
#include "rpc/cluster_config.h"
#include "rpc/health_probe.h"

namespace coreset {

// Derives the storage nodes' states from probes. Reads no clock. Thread-safe.
class NodeMonitor {
 public:
  // `config` must outlive the object.
  explicit NodeMonitor(const ClusterConfig& config) : config_(config) {}

  // The time for which no relay of a region answers does not count against its nodes.
  void record_probe(const HealthReport& report, Milliseconds time);

  // As of the last probe. Every node is up before the first one.
  [[nodiscard]] CopyNodes describe_nodes(const RegionConfig& region, const proto::CopySettings& settings) const;

 private:
  struct Outage {
    Milliseconds duration{};
    // Of the last probe that the node failed while a relay answered.
    std::optional<Milliseconds> failure_time;
  };

  const ClusterConfig& config_;
  Guarded<std::map<std::string, Outage>> outages_;
};

}  // namespace coreset
