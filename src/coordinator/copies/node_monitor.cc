#include "coordinator/copies/node_monitor.h"

#include <algorithm>
#include <ranges>

namespace coreset {

void NodeMonitor::record_probe(const HealthReport& report, Milliseconds time) {
  const auto has_answered = [&](const NodeConfig& node) { return report.at(node.name).error.empty(); };
  const auto lock = outages_.lock();
  std::map<std::string, Outage>& outages = *lock ? **lock : lock->emplace();
  for (const RegionConfig& region : config_.regions) {
    const bool has_relay = std::ranges::any_of(region.relays, has_answered);
    for (const NodeConfig& node : region.sites) {
      const std::string& store_error = report.at(node.name).store_error;
      if (has_answered(node) && store_error.empty()) {
        outages.erase(node.name);
        continue;
      }
      Outage& outage = outages.try_emplace(node.name, time).first->second;
      outage.store_error = store_error;
      if (has_relay) outage.duration += time - outage.failure_time.value_or(time);
      outage.failure_time = has_relay ? std::optional(time) : std::nullopt;
    }
  }
}

CopyNodes NodeMonitor::describe_nodes(const RegionConfig& region, const proto::CopySettings& settings) const {
  CopyNodes nodes;
  const auto outages = outages_.lock();
  for (const NodeConfig& node : region.sites) {
    CopyNode& entry = nodes[node.name] = {.failure_domain = node.failure_domain, .state = NodeState::kDown};
    if (!*outages) continue;
    const auto outage = (*outages)->find(node.name);
    if (outage == (*outages)->end()) {
      entry.state = NodeState::kUp;
      continue;
    }
    entry.store_error = outage->second.store_error;
    if (outage->second.duration >= std::chrono::seconds(settings.dead_node_seconds())) entry.state = NodeState::kDead;
  }
  return nodes;
}

std::optional<Milliseconds> NodeMonitor::find_latest_outage_time() const {
  const auto outages = outages_.lock();
  if (!*outages || (*outages)->empty()) return std::nullopt;
  return std::ranges::max(**outages | std::views::values | std::views::transform(&Outage::start_time));
}

}  // namespace coreset
