#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "coordinator/admission/site_location.h"
#include "coordinator/copies/node_monitor.h"

namespace coreset {

// Applies catalog/copies/copy_count.h to one dataset, as of the last probe. It is valid while the catalog is locked.
class MissingCopyCounter {
 public:
  MissingCopyCounter(const ClusterConfig& config, const DatasetCatalog& catalog, const NodeMonitor& monitor);

  [[nodiscard]] std::size_t count_copies(const SiteState& site, const PartitionState& partition) const;
  // Over the site's current and pinned partitions.
  [[nodiscard]] std::size_t count_copies(const SiteState& site) const;

  // Returns the configured nodes of the site's region that have an undamaged copy, up or not, in ascending order.
  [[nodiscard]] std::vector<std::string> list_holders(const SiteState& site, const PartitionState& partition) const;

  // These two explain missing copies, or return the empty string. The first names a partition of which no copy counts,
  // and the second a holder that answers, but whose copies do not count.
  [[nodiscard]] std::string describe_lost_partition(const SiteState& site) const;
  [[nodiscard]] std::string describe_store_error(const SiteState& site) const;

 private:
  // Returns those of the site's region, or none.
  [[nodiscard]] const CopyNodes& get_nodes(const SiteState& site) const;

  std::uint32_t copy_count_;
  std::uint64_t copy_start_index_;
  SiteRegions sites_;
  std::map<const RegionConfig*, CopyNodes> nodes_;
};

}  // namespace coreset
