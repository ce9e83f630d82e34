// How a job's sites, versions and holders follow from one snapshot of the catalog. Performs no I/O.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "job_store/catalog.h"
#include "rpc/cluster_config.h"

namespace coreset {

using SiteRegions = std::map<std::string, const RegionConfig*>;

[[nodiscard]] proto::BlockingNode make_blocking_node(const std::string& name, const std::string& reason);

// Returns null if the site has no version.
[[nodiscard]] const proto::CatalogSite* find_site(const CatalogSnapshot& catalog, std::string_view name);

// Maps each site that a job can read to its region: the configured sites, and the recorded ones that have a configured
// holder. Leaves out retired sites. The values point into `config`.
[[nodiscard]] SiteRegions locate_sites(const ClusterConfig& config, const CatalogSnapshot& catalog);
// Likewise, but includes retired sites.
[[nodiscard]] SiteRegions locate_all_sites(const ClusterConfig& config, const CatalogSnapshot& catalog);

// Returns the regions that have any of `sites`, in ascending order of name.
[[nodiscard]] std::vector<proto::Region> group_sites(const SiteRegions& sites);

// Returns the configured nodes that may hold pins, labels or memory of the job, in their current regions.
[[nodiscard]] std::vector<proto::Region> locate_job_nodes(const ClusterConfig& config, const CatalogSnapshot& catalog,
                                                          const proto::JobSpecification& specification);

// Adds to version.omitted_partitions the holder's other names between `selected_names`, which are in ascending order.
// The holder needs no list of those before or after them, since it searches consecutive partitions by their digest.
void omit_unselected_partitions(const proto::CatalogHolder& holder, std::span<const std::string_view> selected_names,
                                proto::SiteVersion& version);

// Returns the site's partitions in the range, with every holder that has them all.
[[nodiscard]] proto::SiteVersion select_partitions(const proto::CatalogSite& site, const std::string& first_partition,
                                                   const std::string& last_partition);

struct VersionSelection {
  // One per site of the job, in the specification's order.
  proto::VersionList versions;
  // The job must wait until this is empty.
  std::vector<proto::BlockingNode> late_sites;
};

// What the cluster job behind an assign job's centers has read.
struct ClusteredRows {
  // Without those that the assign request excludes by name.
  std::set<std::string> sites;
  // The assign job requires their names, even if those sites have since dropped them.
  std::vector<proto::Partition> partitions;
};

// Returns the sites whose partitions show which ones a job must wait for: its own, and those of `source`.
[[nodiscard]] std::vector<const proto::CatalogSite*> list_reference_sites(const CatalogSnapshot& catalog,
                                                                          const proto::JobSpecification& specification,
                                                                          const ClusteredRows& source);

// Throws kInvalidArgument if the catalog has rows of a site that the job neither includes nor excludes. `source` is
// empty except for an assign job.
[[nodiscard]] VersionSelection select_versions(const ClusterConfig& config, const CatalogSnapshot& catalog,
                                               const proto::JobSpecification& specification,
                                               const ClusteredRows& source = {});

// Returns an earlier job's `versions` with their current holders. Throws as check_not_revoked does.
[[nodiscard]] VersionSelection select_holders(const ClusterConfig& config, const CatalogSnapshot& catalog,
                                              proto::VersionList versions);

// Returns the schema of the rows that `versions` select, with feature names if any site has them.
[[nodiscard]] proto::DatasetSchema select_schema(const CatalogSnapshot& catalog, const proto::VersionList& versions);

// Throws kNotFound, with the cause, if `site` has revoked `version`.
void check_not_revoked(const proto::CatalogSite& site, const proto::SiteVersion& version);

}  // namespace coreset
