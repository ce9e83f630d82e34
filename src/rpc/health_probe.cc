#include "rpc/health_probe.h"

#include <algorithm>
#include <boost/scope/scope_exit.hpp>
#include <nlohmann/json.hpp>
#include <ranges>

#include "base/error.h"
#include "base/hash.h"
#include "rpc/tls_context.h"

namespace coreset {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeHealth, error, membership_digest, certificate_expiry_unix_ms, store_error)

namespace {

// No protobuf message starts with this byte. A relay also probes its sites if the caller's membership digest follows.
constexpr char kProbePrefix = '\0';
// Both are well below Prometheus's default scrape timeout of 10 s.
constexpr Milliseconds kSiteTimeout{3000};
constexpr Milliseconds kRelayTimeout{6000};
constexpr std::uint64_t kMaxReplySizeBytes = 16 << 20;

// A reply lists the names of the nodes with each state. The empty name stands for every site that is not listed.
using NodeGroups = std::map<NodeHealth, std::vector<std::string>>;

std::vector<std::string> list_names(const std::vector<NodeConfig>& nodes) {
  return nodes | std::views::transform(&NodeConfig::name) | std::ranges::to<std::vector>();
}

// Returns each node's reply, which has at least an entry for that node.
std::map<std::string, HealthReport> send_probes(Transport& transport, const std::vector<std::string>& nodes,
                                                const std::string& request, Milliseconds timeout) {
  const std::stop_source deadline;
  const auto timer = get_system_runtime().start_task([&] {
    get_system_runtime().sleep_for(timeout, deadline.get_token());
    deadline.request_stop();
  });
  const boost::scope::scope_exit end_timer([&] {
    deadline.request_stop();
    timer.wait();
  });
  std::vector<HealthReport> reports(nodes.size());
  run_concurrently(get_system_runtime(), nodes.size(), nodes.size(), [&](std::size_t index) {
    try {
      ByteCount byte_count;
      const std::string reply =
          transport.call(nodes[index], kProbePrefix + request,
                         {.max_reply_bytes = kMaxReplySizeBytes, .stop_token = deadline.get_token()}, byte_count);
      for (const auto& [health, names] : nlohmann::json::parse(reply).get<NodeGroups>()) {
        for (const std::string& name : names) reports[index][name] = health;
      }
    } catch (const std::exception& error) {
      reports[index][nodes[index]] = {.error = deadline.stop_requested()
                                                   ? fmt::format("no answer within timeout_ms={}", timeout.count())
                                                   : error.what()};
    }
  });
  return std::views::zip(nodes, reports) | std::ranges::to<std::map<std::string, HealthReport>>();
}

NodeGroups probe_sites(Transport& transport, const std::vector<std::string>& sites, bool does_caller_know_sites) {
  NodeGroups groups;
  for (auto& [site, report] : send_probes(transport, sites, "", kSiteTimeout)) groups[report[site]].push_back(site);
  if (does_caller_know_sites && !groups.empty()) {
    std::ranges::max_element(groups, {}, [](const auto& group) { return group.second.size(); })->second = {""};
  }
  return groups;
}

}  // namespace

std::uint64_t compute_membership_digest(const ClusterConfig& config) {
  std::uint64_t digest = 0;
  for (const NodeConfig* node : config.list_nodes()) {
    digest += compute_checksum(fmt::format("{}\n{}\n{}", node->name, get_role_name(node->role), node->region));
  }
  return digest;
}

HealthReport probe_nodes(const ClusterConfig& config, Transport& transport, bool includes_sites) {
  std::vector<std::string> relays;
  for (const RegionConfig& region : config.regions) relays.append_range(list_names(region.relays));
  auto replies = send_probes(transport, relays, includes_sites ? std::to_string(compute_membership_digest(config)) : "",
                             kRelayTimeout);
  HealthReport report;
  for (const std::string& relay : relays) report[relay] = replies[relay][relay];
  if (!includes_sites) return report;
  for (const RegionConfig& region : config.regions) {
    const auto relay =
        std::ranges::find_if(region.relays, [&](const NodeConfig& node) { return report[node.name].error.empty(); });
    HealthReport reply = relay == region.relays.end() ? HealthReport() : replies[relay->name];
    reply.try_emplace("",
                      reply.empty() ? "no relay of its region answers" : "its relay's configuration does not list it");
    for (const NodeConfig& site : region.sites) report[site.name] = reply[reply.contains(site.name) ? site.name : ""];
  }
  return report;
}

RequestHandler add_probe_handler(const ClusterConfig& config, const NodeConfig& node, Transport* transport,
                                 RequestHandler handler, std::function<std::string()> get_store_error) {
  const auto credentials = std::make_shared<TlsContext>(config, &node);
  const std::uint64_t digest = compute_membership_digest(config);
  const auto sites =
      transport != nullptr ? list_names(config.get_region(node.region).sites) : std::vector<std::string>();
  return [=, name = node.name, handler = std::move(handler),
          get_store_error = std::move(get_store_error)](std::string_view request) {
    if (!request.starts_with(kProbePrefix)) return handler(request);
    NodeGroups groups;
    if (request.size() > 1 && !sites.empty())
      groups = probe_sites(*transport, sites, request.substr(1) == std::to_string(digest));
    const Milliseconds expiry_time = credentials->get_credentials()->get_expiry_time().time_since_epoch();
    const NodeHealth health{.membership_digest = digest,
                            .certificate_expiry_unix_ms = expiry_time.count(),
                            .store_error = get_store_error ? get_store_error() : std::string()};
    groups[health].push_back(name);
    return nlohmann::json(groups).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  };
}

}  // namespace coreset
