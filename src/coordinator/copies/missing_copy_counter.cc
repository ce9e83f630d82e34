#include "coordinator/copies/missing_copy_counter.h"

#include <fmt/format.h>

#include <ranges>

namespace coreset {

MissingCopyCounter::MissingCopyCounter(const ClusterConfig& config, const DatasetCatalog& catalog,
                                       const NodeMonitor& monitor)
    : copy_count_(catalog.copy_settings.copy_count()),
      copy_start_index_(catalog.copy_start_index),
      sites_(locate_sites(config, catalog)) {
  for (const RegionConfig& region : config.regions)
    nodes_[&region] = monitor.describe_nodes(region, catalog.copy_settings);
}

const CopyNodes& MissingCopyCounter::get_nodes(const SiteState& site) const {
  static const CopyNodes kNoNodes;
  const auto region = sites_.find(site.name);
  return region == sites_.end() ? kNoNodes : nodes_.at(region->second);
}

std::size_t MissingCopyCounter::count_copies(const SiteState& site, const PartitionState& partition) const {
  return copy_count_ == 0 ? 0 : count_missing_copies(site, partition, copy_count_, get_nodes(site), copy_start_index_);
}

std::size_t MissingCopyCounter::count_copies(const SiteState& site) const {
  if (copy_count_ == 0) return 0;
  std::size_t count = 0;
  for (const PartitionState* partition : list_retained_partitions(site)) count += count_copies(site, *partition);
  return count;
}

std::vector<std::string> MissingCopyCounter::list_holders(const SiteState& site,
                                                          const PartitionState& partition) const {
  std::vector<std::string> holders;
  for (const std::string& name : site.holders | std::views::keys) {
    if (get_nodes(site).contains(name) && find_undamaged_copy(partition, name) != nullptr) holders.push_back(name);
  }
  return holders;
}

std::string MissingCopyCounter::describe_lost_partition(const SiteState& site) const {
  for (const PartitionState* partition : list_retained_partitions(site)) {
    if (count_missing_copies(site, *partition, copy_count_, get_nodes(site)) < copy_count_) continue;
    return fmt::format("no node that is up has an undamaged copy of partition={}; start its holder, or {}",
                       partition->get_name(),
                       partition->is_current() ? "ingest it again" : "delete the jobs that pin its earlier rows");
  }
  return {};
}

std::string MissingCopyCounter::describe_store_error(const SiteState& site) const {
  const CopyNodes& nodes = get_nodes(site);
  for (const std::string& name : site.holders | std::views::keys) {
    const auto node = nodes.find(name);
    if (node != nodes.end() && !node->second.store_error.empty())
      return fmt::format("holder={}: {}", name, node->second.store_error);
  }
  return {};
}

}  // namespace coreset
