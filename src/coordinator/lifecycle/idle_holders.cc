#include "coordinator/lifecycle/idle_holders.h"

#include <algorithm>
#include <boost/scope/scope_exit.hpp>
#include <ranges>
#include <set>

#include "base/message.h"
#include "coordinator/admission/site_location.h"
#include "coordinator/lifecycle/notification_call.h"

namespace coreset {
namespace {

// For each relay.
constexpr Milliseconds kProbeTimeout{5000};

proto::RelayReply send_probes(const LeaderContext& leader, const RegionConfig& region, const std::string& relay,
                              const proto::RelayCall& request, const std::stop_token& stop_token) {
  std::stop_source timeout;
  const std::stop_callback cancel_call(stop_token, [&] { timeout.request_stop(); });
  const auto timer = leader.runtime.start_task([&] {
    leader.runtime.sleep_for(kProbeTimeout, timeout.get_token());
    timeout.request_stop();
  });
  const boost::scope::scope_exit end_timer([&] {
    timeout.request_stop();
    timer.wait();
  });
  return send_notification(leader.transport, region, relay, request.release().probes(0).holder(), request,
                           timeout.get_token());
}

}  // namespace

RegionProbes list_idle_holders(const ClusterConfig& config, const DatasetCatalog& catalog,
                               const proto::JobRecord& record, const proto::VersionList& versions,
                               std::span<const proto::HolderProbe> probes) {
  const proto::JobSpecification& specification = record.specification();
  const SiteRegions nodes = locate_nodes(config);
  std::set<std::string_view> sites_with_rows;
  for (const proto::SiteVersion& version : versions.versions()) {
    if (version.row_count() > 0) sites_with_rows.insert(version.site());
  }
  std::set<std::string_view> read_regions;
  for (const proto::Region& region : specification.regions()) {
    if (std::ranges::any_of(region.sites(), [&](const std::string& site) { return sites_with_rows.contains(site); }))
      read_regions.insert(region.name());
  }
  RegionProbes idle;
  for (const proto::HolderProbe& probe : probes) {
    const RegionConfig* region = nodes.at(probe.holder());
    if (!read_regions.contains(region->name)) idle[region].push_back(probe);
  }
  const auto is_excluded = [&](const std::string& site) {
    return std::ranges::contains(specification.parameters().excluded_sites(), site);
  };
  const auto is_excluded_by_region = [&](const std::string& site) {
    return is_excluded(site) && !std::ranges::contains(record.explicitly_excluded_sites(), site);
  };
  for (const auto& [name, site] : catalog.sites) {
    if (!site.is_retired || is_excluded(name)) continue;
    std::set<std::string> holders(std::from_range, site.holders | std::views::keys);
    holders.insert(name);
    for (const std::string& holder : holders) {
      if (!nodes.contains(holder)) continue;
      const RegionConfig* region = nodes.at(holder);
      if (!std::ranges::contains(specification.regions(), region->name, &proto::Region::name) &&
          std::ranges::any_of(region->sites, is_excluded_by_region, &NodeConfig::name))
        continue;
      proto::HolderProbe& probe = idle[region].emplace_back();
      probe.set_site(name);
      probe.set_holder(holder);
    }
  }
  return idle;
}

proto::VersionList probe_idle_holders(const LeaderContext& leader, const std::string& dataset,
                                      const RegionProbes& probes, const std::stop_token& stop_token) {
  std::vector<const RegionConfig*> regions(std::from_range, probes | std::views::keys);
  std::vector<proto::VersionList> replies(regions.size());
  run_concurrently(leader.runtime, regions.size(), regions.size(), [&](std::size_t index) {
    const RegionConfig& region = *regions[index];
    proto::RelayCall request;
    request.set_epoch(leader.store.get_epoch());
    request.mutable_release()->set_dataset(dataset);
    request.mutable_release()->mutable_probes()->Assign(probes.at(&region).begin(), probes.at(&region).end());
    for (const NodeConfig& relay : region.relays) {
      const proto::RelayReply reply = send_probes(leader, region, relay.name, request, stop_token);
      if (!reply.has_payload()) continue;
      replies[index] = parse_message<proto::VersionList>(reply.payload());
      return;
    }
  });
  proto::VersionList merged;
  for (const proto::VersionList& reply : replies) merged.MergeFrom(reply);
  return merged;
}

}  // namespace coreset
