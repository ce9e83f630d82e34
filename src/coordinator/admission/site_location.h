// Which region has a site or a holder. Performs no I/O.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/state/catalog_state.h"
#include "proto/job.pb.h"
#include "rpc/cluster_config.h"

namespace coreset {

// The values point into a ClusterConfig.
using SiteRegions = std::map<std::string, const RegionConfig*, std::less<>>;

// False for a site of which the catalog has only recorded a holder, and after a deletion.
[[nodiscard]] inline bool has_version(const SiteState& site) { return site.has_commit() || site.is_retired; }
[[nodiscard]] bool has_version(const DatasetCatalog& catalog);
// Returns null unless the site has a version.
[[nodiscard]] const SiteState* find_site(const DatasetCatalog& catalog, std::string_view name);

// Maps each configured storage node to its region.
[[nodiscard]] SiteRegions locate_nodes(const ClusterConfig& config);
// Maps each site that a job can read to its region: the configured sites, and the recorded ones that have a configured
// holder. Leaves out retired sites.
[[nodiscard]] SiteRegions locate_sites(const ClusterConfig& config, const DatasetCatalog& catalog);

// Returns the configured sites and those with a version, unless they are retired. The others map to an empty state.
[[nodiscard]] std::map<std::string, const SiteState*> list_unretired_sites(const ClusterConfig& config,
                                                                           const DatasetCatalog& catalog);

// Returns the sites of `catalog` that are outside `regions`, unless that is empty, or inside `excluded_regions`. Throws
// kInvalidArgument for an unknown region.
[[nodiscard]] std::vector<std::string> list_sites_outside_regions(const ClusterConfig& config,
                                                                  const DatasetCatalog& catalog,
                                                                  const std::vector<std::string>& regions,
                                                                  const std::vector<std::string>& excluded_regions);

// Returns the regions that have any of `sites`, in ascending order of name.
[[nodiscard]] std::vector<proto::Region> group_sites(const SiteRegions& sites);

// Returns the configured nodes that may hold labels or memory of the job, in their current regions.
[[nodiscard]] std::vector<proto::Region> locate_job_nodes(const ClusterConfig& config, const DatasetCatalog& catalog,
                                                          const proto::JobSpecification& specification);

// The regions of one dataset's sites and holders.
struct HolderLocations {
  HolderLocations(const ClusterConfig& config, const DatasetCatalog& catalog)
      : nodes(locate_nodes(config)), sites(locate_sites(config, catalog)) {}

  // A relay calls only the nodes of its region.
  [[nodiscard]] bool is_reachable(const std::string& site, const std::string& holder) const {
    return nodes.contains(holder) && sites.contains(site) && nodes.at(holder) == sites.at(site);
  }

  SiteRegions nodes;
  SiteRegions sites;
};

}  // namespace coreset
