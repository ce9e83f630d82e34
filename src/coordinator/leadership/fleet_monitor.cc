#include "coordinator/leadership/fleet_monitor.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "rpc/credentials.h"

namespace coreset {
namespace {

constexpr Milliseconds kStatusLifetime{2000};
// Outlasts the restart of a relay.
constexpr Milliseconds kMinOutageDuration{5000};

}  // namespace

FleetMonitor::FleetMonitor(const ClusterConfig& config, const NodeConfig& coordinator, Transport& transport,
                           Runtime& runtime)
    : config_(config),
      coordinator_(coordinator),
      transport_(transport),
      runtime_(runtime),
      credentials_(config, &coordinator) {
  for (const NodeConfig* node : config.list_nodes()) {
    if (node->role != NodeRole::kCoordinator || node->name == coordinator.name)
      statuses_.lock()->nodes.push_back({.node = node});
  }
}

std::string FleetMonitor::call(const std::string& node, std::string_view request, const CallOptions& options,
                               ByteCount& byte_count) {
  const Milliseconds start_time = runtime_.get_monotonic_time();
  const auto record_call = [&](bool is_answered) {
    const Milliseconds now = runtime_.get_monotonic_time();
    const auto times = call_times_.lock();
    if (is_answered) {
      *times = {.last_answer_time = now};
    } else if (start_time > times->last_answer_time) {
      times->first_failure_time = std::min(times->first_failure_time, now);
    }
  };
  try {
    std::string reply = transport_.call(node, request, options, byte_count);
    record_call(true);
    return reply;
  } catch (const Error&) {
    record_call(byte_count.request_state == RequestState::kAnswered);
    throw;
  }
}

std::int64_t FleetMonitor::get_certificate_expiry_unix_ms() const {
  return Milliseconds(credentials_.get_credentials()->get_expiry_time().time_since_epoch()).count();
}

std::vector<NodeStatus> FleetMonitor::list_nodes() {
  const auto statuses = statuses_.lock();
  if (runtime_.get_monotonic_time() < statuses->expiry_time) return statuses->nodes;
  const std::uint64_t digest = compute_membership_digest(config_);
  HealthReport report = probe_nodes(config_, *this, true);
  report[coordinator_.name] = {.membership_digest = digest,
                               .certificate_expiry_unix_ms = get_certificate_expiry_unix_ms()};
  for (NodeStatus& status : statuses->nodes) {
    const NodeHealth& health = report.at(status.node->name);
    status.error = health.error;
    status.store_error = health.store_error;
    if (!health.error.empty()) continue;
    status.has_other_membership = health.membership_digest != digest;
    status.certificate_expiry_unix_ms = health.certificate_expiry_unix_ms;
    status.last_success_unix_ms = runtime_.get_unix_time().count();
  }
  statuses->expiry_time = runtime_.get_monotonic_time() + kStatusLifetime;
  return statuses->nodes;
}

std::optional<std::string> FleetMonitor::find_service_defect(bool should_probe) {
  const std::shared_ptr<const TlsCredentials> credentials = credentials_.get_credentials();
  if (const auto defect = credentials->trust_store.find_defect(*credentials->certificate)) {
    return "its certificate is invalid: " + *defect;
  }
  if (!should_probe && call_times_.lock()->first_failure_time > runtime_.get_monotonic_time() - kMinOutageDuration)
    return std::nullopt;
  const HealthReport report = probe_nodes(config_, *this, false);
  if (std::ranges::contains(report | std::views::values, "", &NodeHealth::error)) return std::nullopt;
  return "no relay answers it: " + report.begin()->second.error;
}

}  // namespace coreset
