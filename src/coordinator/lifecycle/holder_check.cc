#include "coordinator/lifecycle/holder_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "algorithm/plan/message_bounds.h"
#include "coordinator/lifecycle/version_selection.h"

namespace coreset {
namespace {

// A holder that the catalog lacks has version 0.
const proto::CatalogHolder& get_holder(const CatalogSnapshot& catalog, const HolderKey& key) {
  const proto::CatalogSite* site = find_site(catalog, key.site);
  const proto::CatalogHolder* holder = site == nullptr ? nullptr : find_holder(*site, key.holder);
  return holder == nullptr ? proto::CatalogHolder::default_instance() : *holder;
}

bool is_unrecorded(const proto::SiteVersion& reply, const proto::CatalogHolder& holder) {
  // A disk may return after an operator has accepted its loss.
  if (reply.version() == 0 || is_ancestor(reply, holder.version()) || is_ancestor(reply, holder.discarded_version())) {
    return false;
  }
  return reply.store_id() == holder.version().store_id() || reply.commit_unix_ms() > holder.version().commit_unix_ms();
}

// Adds to the result of locate_sites the retired sites whose return a restore may have undone.
SiteRegions locate_probed_sites(const ClusterConfig& config, const CatalogSnapshot& catalog,
                                const RestoreConfirmation& confirmation) {
  SiteRegions sites = locate_all_sites(config, catalog);
  for (const auto& [name, site] : catalog) {
    if (is_retirement_verified(catalog, confirmation, name)) sites.erase(name);
  }
  return sites;
}

// A relay calls only the nodes of its region.
bool is_holder_reachable(const SiteRegions& nodes, const SiteRegions& sites, const HolderKey& key) {
  return nodes.contains(key.holder) && sites.contains(key.site) && nodes.at(key.holder) == sites.at(key.site);
}

// Whether a version of the holder can concern a job. `sites` is the result of locate_probed_sites.
bool is_holder_relevant(const SiteRegions& nodes, const SiteRegions& sites, const CatalogSnapshot& catalog,
                        const proto::JobParameters& parameters, const RestoreConfirmation& confirmation,
                        const HolderKey& key) {
  if (std::ranges::contains(parameters.excluded_sites(), key.site) ||
      is_retirement_verified(catalog, confirmation, key.site)) {
    return false;
  }
  // A site has no region if its node has left the configuration and the restored catalog lacks its replicas.
  return !sites.contains(key.site) || is_holder_reachable(nodes, sites, key);
}

// Maps each site to the nodes whose replica_of key names it.
std::map<std::string, std::set<std::string>> index_configured_replicas(const ClusterConfig& config) {
  std::map<std::string, std::set<std::string>> replicas;
  for (const RegionConfig& region : config.regions) {
    for (const NodeConfig& node : region.sites) {
      for (const std::string& site : node.replicated_sites) replicas[site].insert(node.name);
    }
  }
  return replicas;
}

}  // namespace

std::vector<proto::HolderProbe> list_holder_probes(const ClusterConfig& config, const CatalogSnapshot& catalog,
                                                   const proto::VersionList& versions,
                                                   const RestoreConfirmation& confirmation) {
  const SiteRegions nodes = locate_sites(config, {});
  const SiteRegions sites = locate_probed_sites(config, catalog, confirmation);
  auto configured_replicas = index_configured_replicas(config);
  std::vector<proto::HolderProbe> probes;
  for (const proto::SiteVersion& version : versions.versions()) {
    std::set<std::string> names = configured_replicas[version.site()];
    names.insert(version.site());
    if (const proto::CatalogSite* site = find_site(catalog, version.site())) {
      for (const proto::CatalogHolder& holder : site->holders()) names.insert(holder.name());
    }
    if (version.row_count() > 0 && version.holders_size() == 1) names.erase(version.holders(0));
    for (const std::string& name : names) {
      const HolderKey key{version.site(), name};
      if (!is_holder_reachable(nodes, sites, key)) continue;
      proto::HolderProbe& probe = probes.emplace_back();
      probe.set_site(key.site);
      probe.set_holder(key.holder);
      probe.set_is_required(!is_holder_verified(catalog, confirmation, key));
    }
  }
  return probes;
}

HolderQueries make_holder_queries(const ClusterConfig& config, const CatalogSnapshot& catalog,
                                  const proto::JobParameters& parameters, const proto::VersionList& versions,
                                  const RestoreConfirmation& confirmation) {
  SiteRegions retired_sites = locate_probed_sites(config, catalog, confirmation);
  for (const auto& [name, region] : locate_sites(config, catalog)) retired_sites.erase(name);
  for (const proto::SiteVersion& version : versions.versions()) retired_sites.erase(version.site());
  for (const std::string& name : parameters.excluded_sites()) retired_sites.erase(name);
  proto::VersionList probed_versions = versions;
  for (const auto& [name, region] : retired_sites) probed_versions.add_versions()->set_site(name);
  HolderQueries queries{.probes = list_holder_probes(config, catalog, probed_versions, confirmation)};
  const SiteRegions nodes = locate_sites(config, {});
  const SiteRegions sites = locate_probed_sites(config, catalog, confirmation);
  std::set<std::string_view> probed_sites;
  std::set<std::string_view> probed_regions;
  for (const proto::SiteVersion& version : probed_versions.versions()) {
    if (!sites.contains(version.site())) continue;
    probed_sites.insert(version.site());
    probed_regions.insert(sites.at(version.site())->name);
  }
  const auto needs_verification = [&](const HolderKey& key) {
    return is_holder_relevant(nodes, sites, catalog, parameters, confirmation, key) &&
           !is_holder_verified(catalog, confirmation, key);
  };
  for (const auto& [node, region] : nodes) {
    if (!probed_regions.contains(region->name) || is_holder_verified(catalog, confirmation, {.holder = node})) continue;
    auto replicas =
        confirmation.unrecorded_replicas | std::views::filter([&](const HolderKey& key) { return key.holder == node; });
    if (!replicas.empty() && std::ranges::none_of(replicas, needs_verification)) continue;
    proto::HolderProbe& listing = queries.probes.emplace_back();
    listing.set_site(node);
    listing.set_holder(node);
    listing.set_is_replica_listing(true);
    // An operator excludes or retires a site to run jobs without its node.
    listing.set_is_required(probed_sites.contains(node) || !replicas.empty());
    if (!std::ranges::contains(probed_versions.versions(), node, &proto::SiteVersion::site))
      retired_sites.emplace(node, region);
  }
  queries.retired_sites = group_sites(retired_sites);
  return queries;
}

void erase_empty_removed_sites(const ClusterConfig& config, const CatalogSnapshot& catalog,
                               proto::VersionList& pinned) {
  const SiteRegions nodes = locate_sites(config, {});
  google::protobuf::erase_if(*pinned.mutable_versions(), [&](const proto::SiteVersion& reply) {
    const proto::CatalogSite* site = find_site(catalog, reply.site());
    return reply.version() > 0 && reply.partition_count() == 0 && !nodes.contains(reply.site()) &&
           (site == nullptr || site->is_retired());
  });
}

proto::VersionList select_relevant_replies(const ClusterConfig& config, const CatalogSnapshot& catalog,
                                           const proto::JobParameters& parameters,
                                           const RestoreConfirmation& confirmation, proto::VersionList pinned) {
  const SiteRegions nodes = locate_sites(config, {});
  const SiteRegions sites = locate_probed_sites(config, catalog, confirmation);
  google::protobuf::erase_if(*pinned.mutable_versions(), [&](const proto::SiteVersion& reply) {
    return !is_holder_relevant(nodes, sites, catalog, parameters, confirmation, get_holder_key(reply));
  });
  return pinned;
}

bool is_retirement_verified(const CatalogSnapshot& catalog, const RestoreConfirmation& confirmation,
                            const std::string& name) {
  const proto::CatalogSite* site = find_site(catalog, name);
  return site != nullptr && site->is_retired() &&
         (confirmation.epoch == 0 || confirmation.verified_holders.contains({.site = name}));
}

bool is_holder_verified(const CatalogSnapshot& catalog, const RestoreConfirmation& confirmation, const HolderKey& key) {
  return confirmation.verified_holders.contains(key) ||
         std::cmp_greater_equal(get_holder(catalog, key).version().commit_unix_ms(), confirmation.epoch);
}

RestoreConfirmation verify_holders(const CatalogSnapshot& catalog, const RestoreConfirmation& confirmation,
                                   const proto::VersionList& pinned) {
  const std::set<HolderKey> keys(std::from_range, pinned.versions() | std::views::transform(get_holder_key));
  RestoreConfirmation added{.verified_holders = keys};
  for (const proto::SiteVersion& reply : pinned.versions()) {
    const HolderKey key = get_holder_key(reply);
    if (!is_unrecorded(reply, get_holder(catalog, key))) continue;
    added.verified_holders.erase(key);
    added.verified_holders.erase({.holder = key.holder});
    if (keys.contains({.holder = key.holder})) added.unrecorded_replicas.insert(key);
  }
  for (const HolderKey& key : confirmation.verified_holders) added.verified_holders.erase(key);
  return added;
}

bool has_only_verified_replicas(const CatalogSnapshot& catalog, const RestoreConfirmation& confirmation,
                                const proto::SiteRecord& record) {
  // An earlier record may be the retry of a request that precedes the restore.
  return record.has_replicas() && std::cmp_greater_equal(record.version().commit_unix_ms(), confirmation.epoch) &&
         std::ranges::all_of(record.replicas().sites(), [&](const std::string& site) {
           return is_holder_verified(catalog, confirmation, {site, record.holder()});
         });
}

bool update_checked_epochs(const proto::VersionList& pinned, HolderQueries& queries) {
  bool has_changed = false;
  for (const proto::SiteVersion& reply : pinned.versions()) {
    if (reply.previous_jobs_size() < kMaxPreviousJobCount) continue;
    const HolderKey key = get_holder_key(reply);
    const auto entry = std::ranges::find_if(queries.checked_epochs, [&](const proto::CheckedEpoch& checked) {
      return checked.site() == key.site && checked.holder() == key.holder;
    });
    proto::CheckedEpoch& checked =
        entry == queries.checked_epochs.end() ? queries.checked_epochs.emplace_back() : *entry;
    const std::uint64_t epoch = reply.previous_jobs().rbegin()->epoch();
    if (epoch <= checked.epoch()) continue;
    checked.set_site(key.site);
    checked.set_holder(key.holder);
    checked.set_epoch(epoch);
    has_changed = true;
  }
  return has_changed;
}

HolderKey get_holder_key(const proto::SiteVersion& reply) {
  return {reply.site(), reply.holders().empty() ? reply.site() : reply.holders(0)};
}

std::vector<proto::BlockingNode> list_unrecorded_holders(const std::string& dataset, const CatalogSnapshot& catalog,
                                                         const proto::VersionList& pinned) {
  std::vector<proto::BlockingNode> nodes;
  std::set<HolderKey> listed_keys;
  for (const proto::SiteVersion& reply : pinned.versions()) {
    const HolderKey key = get_holder_key(reply);
    const proto::CatalogHolder& holder = get_holder(catalog, key);
    if (!is_unrecorded(reply, holder) || !listed_keys.insert(key).second) continue;
    const proto::CatalogSite* site = find_site(catalog, key.site);
    nodes.push_back(make_blocking_node(
        key.holder,
        fmt::format("has version={} of site={}, but the job store has recorded {}version={}; confirm the "
                    "disk's contents with `coreset site-accept --dataset {}`{}",
                    reply.version(), key.site, reply.version() <= holder.version().version() ? "another disk's " : "",
                    holder.version().version(), dataset,
                    site != nullptr && site->is_retired() ? ", or repeat `coreset site-retire`" : "")));
  }
  return nodes;
}

bool is_later_than_catalog(const CatalogSnapshot& catalog, const proto::SiteVersion& reply) {
  const proto::CatalogHolder& holder = get_holder(catalog, get_holder_key(reply));
  // A rebuilt entry has lost its holders to damage.
  const proto::CatalogSite* site = find_site(catalog, reply.site());
  if (site != nullptr && site->is_rebuilt() && !holder.has_version()) return false;
  return is_unrecorded(reply, holder) && reply.commit_unix_ms() > std::max(holder.version().commit_unix_ms(),
                                                                           holder.discarded_version().commit_unix_ms());
}

}  // namespace coreset
