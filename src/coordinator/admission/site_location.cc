#include "coordinator/admission/site_location.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/error.h"
#include "rpc/node_name.h"

namespace coreset {
namespace {

// Returns the region of a site without a configured node, or null if it has no configured holder either. A holder that
// has moved must not take the site along, so the recorded region decides while one of its nodes has any of the rows.
// Otherwise the holder with the most current partitions does.
const RegionConfig* locate_site_by_holders(const SiteState& site, const SiteRegions& nodes) {
  const std::vector<const PartitionState*> partitions = site.list_current_partitions();
  const RegionConfig* best_region = nullptr;
  std::pair<bool, std::ptrdiff_t> best_rank;
  for (const std::string& holder : site.holders | std::views::keys) {
    const auto node = nodes.find(holder);
    if (node == nodes.end()) continue;
    const auto is_held = [&](const PartitionState* partition) {
      return partition->find_present_copy(holder) != nullptr;
    };
    const std::pair rank(node->second->name == site.region && site.has_live_copy(holder),
                         std::ranges::count_if(partitions, is_held));
    if (best_region != nullptr && rank <= best_rank) continue;
    best_region = node->second;
    best_rank = rank;
  }
  return best_region;
}

}  // namespace

bool has_version(const DatasetCatalog& catalog) {
  // A retirement outlives the dataset's deletion.
  return std::ranges::any_of(catalog.sites, [](const auto& entry) { return entry.second.has_commit(); });
}

const SiteState* find_site(const DatasetCatalog& catalog, std::string_view name) {
  const auto entry = catalog.sites.find(name);
  return entry != catalog.sites.end() && has_version(entry->second) ? &entry->second : nullptr;
}

SiteRegions locate_nodes(const ClusterConfig& config) {
  SiteRegions nodes;
  for (const RegionConfig& region : config.regions) {
    for (const NodeConfig& node : region.sites) nodes[node.name] = &region;
  }
  return nodes;
}

SiteRegions locate_sites(const ClusterConfig& config, const DatasetCatalog& catalog) {
  const SiteRegions nodes = locate_nodes(config);
  SiteRegions sites = nodes;
  for (const auto& [name, site] : catalog.sites) {
    if (!has_version(site)) continue;
    if (site.is_retired) {
      sites.erase(name);
    } else if (!nodes.contains(name)) {
      if (const RegionConfig* region = locate_site_by_holders(site, nodes)) sites[name] = region;
    }
  }
  return sites;
}

std::map<std::string, const SiteState*> list_unretired_sites(const ClusterConfig& config,
                                                             const DatasetCatalog& catalog) {
  static const SiteState kEmptySite;
  std::map<std::string, const SiteState*> sites;
  for (const auto& [name, region] : locate_sites(config, catalog)) sites[name] = &kEmptySite;
  for (const auto& [name, site] : catalog.sites) {
    if (has_version(site) && !site.is_retired) sites[name] = &site;
  }
  return sites;
}

std::vector<std::string> list_sites_outside_regions(const ClusterConfig& config, const DatasetCatalog& catalog,
                                                    const std::vector<std::string>& regions,
                                                    const std::vector<std::string>& excluded_regions) {
  if (regions.empty() && excluded_regions.empty()) return {};
  for (const auto* names : {&regions, &excluded_regions}) {
    for (const std::string& name : *names) {
      check_argument(std::ranges::contains(config.regions, name, &RegionConfig::name),
                     "region={:.100} is not in the cluster", escape_name(name));
    }
  }
  const SiteRegions locations = locate_sites(config, catalog);
  std::vector<std::string> sites;
  for (const std::string& site : list_unretired_sites(config, catalog) | std::views::keys) {
    const std::string region = locations.contains(site) ? locations.at(site)->name : "";
    if (std::ranges::contains(excluded_regions, region) ||
        (!regions.empty() && !std::ranges::contains(regions, region))) {
      sites.push_back(site);
    }
  }
  return sites;
}

std::vector<proto::Region> group_sites(const SiteRegions& sites) {
  std::map<std::string_view, proto::Region> regions;
  for (const auto& [site, source] : sites) {
    const auto [entry, is_new] = regions.try_emplace(source->name);
    proto::Region& region = entry->second;
    region.add_sites(site);
    if (!is_new) continue;
    region.set_name(source->name);
    region.set_is_local(source->is_local);
    for (const NodeConfig& relay : source->relays) region.add_relays(relay.name);
  }
  return regions | std::views::values | std::ranges::to<std::vector>();
}

std::vector<proto::Region> locate_job_nodes(const ClusterConfig& config, const DatasetCatalog& catalog,
                                            const proto::JobSpecification& specification) {
  std::set<std::string_view> names;
  for (const proto::Region& region : specification.regions()) {
    for (const std::string& name : region.sites()) {
      names.insert(name);
      if (const SiteState* site = find_site(catalog, name)) names.insert_range(site->holders | std::views::keys);
    }
  }
  SiteRegions nodes = locate_nodes(config);
  // The record of a damaged or lost job has no regions.
  if (names.empty()) return group_sites(nodes);
  std::erase_if(nodes, [&](const auto& entry) { return !names.contains(entry.first); });
  return group_sites(nodes);
}

}  // namespace coreset
