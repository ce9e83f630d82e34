#include "coordinator/lifecycle/holder_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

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

}  // namespace

std::vector<proto::HolderProbe> list_holder_probes(const ClusterConfig& config, const CatalogSnapshot& catalog,
                                                   const proto::VersionList& versions,
                                                   const RestoreConfirmation& confirmation) {
  const SiteRegions nodes = locate_sites(config, {});
  const SiteRegions sites = locate_sites(config, catalog);
  std::vector<proto::HolderProbe> probes;
  for (const proto::SiteVersion& version : versions.versions()) {
    if (!sites.contains(version.site())) continue;
    std::set<std::string> names{version.site()};
    if (const proto::CatalogSite* site = find_site(catalog, version.site())) {
      for (const proto::CatalogHolder& holder : site->holders()) names.insert(holder.name());
    }
    if (version.row_count() > 0 && version.holders_size() == 1) names.erase(version.holders(0));
    for (const std::string& name : names) {
      // A relay calls only the nodes of its region.
      if (!nodes.contains(name) || nodes.at(name) != sites.at(version.site())) continue;
      const HolderKey key{version.site(), name};
      proto::HolderProbe& probe = probes.emplace_back();
      probe.set_site(key.site);
      probe.set_holder(key.holder);
      probe.set_is_required(!confirmation.verified_holders.contains(key) &&
                            std::cmp_less(get_holder(catalog, key).version().commit_unix_ms(), confirmation.epoch));
    }
  }
  return probes;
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
    nodes.push_back(make_blocking_node(
        key.holder,
        fmt::format("has version={} of site={}, but the job store has recorded {}version={}; confirm the "
                    "disk's contents with `coreset site-accept --dataset {}`",
                    reply.version(), key.site, reply.version() <= holder.version().version() ? "another disk's " : "",
                    holder.version().version(), dataset)));
  }
  return nodes;
}

bool is_later_than_catalog(const CatalogSnapshot& catalog, const proto::SiteVersion& reply) {
  const proto::CatalogHolder& holder = get_holder(catalog, get_holder_key(reply));
  return is_unrecorded(reply, holder) && reply.commit_unix_ms() > std::max(holder.version().commit_unix_ms(),
                                                                           holder.discarded_version().commit_unix_ms());
}

}  // namespace coreset
