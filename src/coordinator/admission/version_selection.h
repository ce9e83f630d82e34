// How a job's partitions and holders follow from one state of the catalog. Performs no I/O.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "catalog/state/catalog_queries.h"
#include "coordinator/admission/late_sites.h"
#include "coordinator/admission/site_location.h"
#include "proto/pin.pb.h"

namespace coreset {

struct VersionSelection {
  // One per site of the job, in the specification's order.
  proto::VersionList versions;
  // The job must wait until this is empty.
  std::vector<proto::BlockingNode> late_sites;
  // See LateSites.
  bool is_range_expired = false;
};

// Like that of catalog_queries.h, for the sites with these names.
void check_bounds(const DatasetCatalog& catalog, const std::set<std::string>& sites, std::string_view first,
                  std::string_view last);

// Throws kInvalidArgument if the catalog has rows of a site that the job neither includes nor excludes. `source` is
// empty except for an assign job.
[[nodiscard]] VersionSelection select_versions(const ClusterConfig& config, const DatasetCatalog& catalog,
                                               const proto::JobSpecification& specification,
                                               const ClusteredRows& source = {});

// Returns `versions` with the holders that have their partition_runs now. Throws as check_partitions_live does.
[[nodiscard]] VersionSelection select_holders(const ClusterConfig& config, const DatasetCatalog& catalog,
                                              proto::VersionList versions);

// Returns a probe for each node that may hold rows of a site of `versions`, unless only that node can answer the
// site's pin. Their watermarks reveal a commit that the log has lost.
[[nodiscard]] std::vector<proto::HolderProbe> list_holder_probes(const ClusterConfig& config,
                                                                 const DatasetCatalog& catalog,
                                                                 const proto::VersionList& versions);

// Returns the schema of the rows that `versions` select, with feature names if any site has them.
[[nodiscard]] proto::DatasetSchema select_schema(const DatasetCatalog& catalog, const proto::VersionList& versions);

}  // namespace coreset
