#include "coordinator/routes/log_routes.h"

#include <algorithm>
#include <array>

namespace coreset {
namespace {

// Covers a round trip with a handshake. With the probe of the nodes, it stays below Prometheus's scrape timeout.
constexpr Milliseconds kProbeTimeout{2000};

// By MemberStatus::State.
constexpr std::array kStateNames = {"current", "catching_up", "failing"};

bool is_configured_relay(const ClusterConfig& config, const std::string& name) {
  return std::ranges::any_of(config.regions, [&](const RegionConfig& region) {
    return std::ranges::contains(region.relays, name, &NodeConfig::name);
  });
}

Json list_warnings(const ClusterConfig& config, const LogStatus& status) {
  Json warnings = Json::array();
  for (const MemberStatus& member : status.members) {
    if (member.node == kJobStoreNode || is_configured_relay(config, member.node)) continue;
    warnings.push_back(fmt::format(
        "the configuration lacks the member {}; restore its entry, or run `coreset catalog-replicas`", member.node));
  }
  if (const std::size_t member_count = list_default_relays(config).size() + 1; member_count > status.members.size()) {
    warnings.push_back(
        fmt::format("the configuration allows {} members; run `coreset catalog-replicas`", member_count));
  }
  return warnings;
}

}  // namespace

Json probe_catalog_log(const ClusterConfig& config, ReplicatedLog& log) {
  const LogStatus status = log.probe_members(kProbeTimeout);
  Json members = Json::array();
  for (const MemberStatus& member : status.members) {
    members.push_back({{"relay", encode_name(member.node)},
                       {"state", kStateNames.at(std::to_underlying(member.state))},
                       {"missing_entry_count", member.missing_entry_count},
                       {"error", encode_name(member.error)}});
  }
  return {{"members", members},
          {"write_quorum", get_quorum_size(QuorumKind::kWrite, members.size())},
          {"recovery_quorum", get_quorum_size(QuorumKind::kRecovery, members.size())},
          {"can_commit", status.can_commit},
          {"can_recover", status.can_recover},
          {"is_repaired", status.is_repaired},
          {"entry_count", status.committed_index},
          {"size_bytes", status.size_bytes},
          {"warnings", list_warnings(config, status)}};
}

HttpResponse set_log_replicas(const Call& call) {
  const ClusterConfig& config = call.context.config;
  const std::vector<std::string> relays = call.parse_body().get_strings("relays");
  for (const std::string& relay : relays) {
    check_argument(is_configured_relay(config, relay), "the configuration of coordinator={} has no relay named {:?}",
                   call.context.node_name, relay);
  }
  std::ignore = call.get_term();
  ReplicatedLog& log = *call.context.leadership.log;
  log.change_members(relays.empty() ? list_default_relays(config) : relays);
  return make_json_response(probe_catalog_log(config, log));
}

HttpResponse recover_log(const Call& call) {
  const JsonRequest body = call.parse_body();
  const ForcedRecovery forced{.lost_nodes = {std::from_range, body.get_strings("lost_relays")},
                              .accepts_data_loss = body.get_boolean("accept_data_loss"),
                              .discards_successor = body.get_boolean("discard_successor")};
  check_argument(!forced.lost_nodes.contains(kJobStoreNode), "lost_relays has an empty name");
  return make_json_response(probe_catalog_log(call.context.config, *call.context.election.force_recovery(forced)));
}

}  // namespace coreset
