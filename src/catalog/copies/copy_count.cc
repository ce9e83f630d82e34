#include "catalog/copies/copy_count.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <tuple>

namespace coreset {
namespace {

bool have_common_file(const PartitionState& partition, const PartitionCopy& left, const PartitionCopy& right) {
  const auto get_paths = [&](const PartitionCopy& copy) {
    return partition.get_files(copy).view_checksums() | std::views::transform(&proto::PartitionFile::path_checksum);
  };
  if (!left.is_registered || !right.is_registered) return false;
  const std::set<std::uint64_t> paths(std::from_range, get_paths(left));
  return std::ranges::any_of(get_paths(right), [&](std::uint64_t path) { return path != 0 && paths.contains(path); });
}

}  // namespace

bool is_up(const CopyNodes& nodes, std::string_view name) {
  const auto node = nodes.find(name);
  return node != nodes.end() && node->second.state == NodeState::kUp;
}

std::vector<const PartitionState*> list_retained_partitions(const SiteState& site) {
  std::vector<const PartitionState*> partitions;
  for (const PartitionState& partition : site.partitions | std::views::reverse) {
    if (!site.is_dead(partition)) partitions.push_back(&partition);
  }
  std::ranges::stable_partition(partitions, &PartitionState::is_current);
  return partitions;
}

const PartitionCopy* find_undamaged_copy(const PartitionState& partition, std::string_view holder) {
  const PartitionCopy* copy = partition.find_present_copy(holder);
  return copy != nullptr && !copy->is_damaged ? copy : nullptr;
}

const PartitionCopy* find_counted_copy(const SiteState& site, const PartitionState& partition, std::string_view holder,
                                       const CopyNodes& nodes) {
  const PartitionCopy* copy = is_up(nodes, holder) ? find_undamaged_copy(partition, holder) : nullptr;
  if (copy == nullptr || holder == site.name) return copy;
  // Two registrations of one path may be one file on shared storage, so only the site's own counts, or else the
  // earlier one. A copied directory gives two holders the same bound_index.
  const bool is_duplicate = std::ranges::any_of(partition.copies, [&](const PartitionCopy& other) {
    const bool is_preferred = other.holder == site.name ||
                              std::tie(other.bound_index, other.holder) < std::tie(copy->bound_index, copy->holder);
    return is_preferred && nodes.contains(other.holder) && &other == find_undamaged_copy(partition, other.holder) &&
           have_common_file(partition, *copy, other);
  });
  return is_duplicate ? nullptr : copy;
}

std::size_t count_missing_copies(const SiteState& site, const PartitionState& partition, std::uint32_t copy_count,
                                 const CopyNodes& nodes, std::uint64_t copy_start_index) {
  const std::size_t count = std::ranges::count_if(site.holders | std::views::keys, [&](const std::string& name) {
    const PartitionCopy* copy = find_counted_copy(site, partition, name, nodes);
    return copy != nullptr && std::max(copy->present_index, site.holders.at(name).confirmed_index) >= copy_start_index;
  });
  return copy_count - std::min<std::size_t>(copy_count, count);
}

}  // namespace coreset
