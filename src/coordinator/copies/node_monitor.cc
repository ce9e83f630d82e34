#include "coordinator/copies/node_monitor.h"

#include <algorithm>

namespace coreset {

void NodeMonitor::record_probe(const HealthReport& report, Milliseconds time) {
  const auto has_answered = [&](const NodeConfig& node) { return report.at(node.name).error.empty(); };
  const auto outages = outages_.lock();
  for (const RegionConfig& region : config_.regions) {
    const bool has_relay = std::ranges::any_of(region.relays, has_answered);
    for (const NodeConfig& node : region.sites) {
      if (has_answered(node)) {
        outages->erase(node.name);
        continue;
      }
      Outage& outage = (*outages)[node.name];
      if (has_relay) outage.duration += time - outage.failure_time.value_or(time);
      outage.failure_time = has_relay ? std::optional(time) : std::nullopt;
    }
  }
}

CopyNodes NodeMonitor::describe_nodes(const RegionConfig& region, const proto::CopySettings& settings) const {
  CopyNodes nodes;
  const auto outages = outages_.lock();
  for (const NodeConfig& node : region.sites) {
    CopyNode& entry = nodes[node.name] = {.failure_domain = node.failure_domain};
    const auto outage = outages->find(node.name);
    if (outage == outages->end()) continue;
    const bool is_dead = outage->second.duration >= std::chrono::seconds(settings.dead_node_seconds());
    entry.state = is_dead ? NodeState::kDead : NodeState::kDown;
  }
  return nodes;
}

}  // namespace coreset
