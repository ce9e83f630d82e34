#pragma once

#include <vector>

#include "coordinator/lifecycle/version_selection.h"
#include "job_store/catalog.h"

namespace coreset {

// Returns the job's sites that have dropped a named partition of its range, if it has a first_partition. A name that
// a reference site skipped while it had earlier ones was ingested by mistake, and counts only if it is that bound.
[[nodiscard]] std::vector<proto::BlockingNode> list_sites_with_dropped_partitions(
    const CatalogSnapshot& catalog, const proto::JobSpecification& specification, const ClusteredRows& source);

}  // namespace coreset
