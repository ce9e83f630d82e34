// Which replaced or dropped appends a purge covers. Their names were generated, so they are matched by their contents.
#pragma once

#include <vector>

#include "catalog/state/catalog_queries.h"

namespace coreset {

struct FormerAppends {
  // These have the rows of a purged partition, or one of its files, however that was read or converted.
  std::vector<const PartitionState*> same;
  // These have only the features of such a file, under other IDs.
  std::vector<const PartitionState*> similar;
};

// Omits the appends that are purged or among `purged`.
[[nodiscard]] FormerAppends match_former_appends(const SiteState& site, PartitionPointers purged);

}  // namespace coreset
