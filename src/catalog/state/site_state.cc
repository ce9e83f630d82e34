#include "catalog/state/site_state.h"

#include <algorithm>

#include "base/error.h"
#include "catalog/state/partition_contents.h"

namespace coreset {

const PartitionCopy* PartitionState::find_copy(ObjectId object_id, std::string_view holder) const {
  const auto copy = std::ranges::find_if(
      copies, [&](const PartitionCopy& other) { return other.object_id == object_id && other.holder == holder; });
  return copy == copies.end() ? nullptr : &*copy;
}

const PartitionCopy* PartitionState::find_present_copy(std::string_view holder) const {
  const PartitionCopy* newest = nullptr;
  for (const PartitionCopy& copy : copies) {
    if (copy.present_index == 0 || copy.holder != holder) continue;
    if (newest == nullptr || copy.bound_index > newest->bound_index) newest = &copy;
  }
  return newest;
}

proto::CatalogPartition describe_with_files(const PartitionState& partition) {
  proto::CatalogPartition description = partition.description;
  *description.mutable_files() = partition.files.decode_files();
  return description;
}

const proto::DatasetSchema& SiteState::get_schema(std::uint64_t version_number) const {
  const auto next_commit = std::ranges::upper_bound(version_commits, version_number, {}, &VersionCommit::version);
  if (next_commit == version_commits.end()) return schema;
  const auto former = former_schemas.lower_bound(next_commit->index);
  return former == former_schemas.end() ? schema : former->second;
}

const PartitionState& SiteState::get_partition(PartitionNumber number) const {
  check_argument(number >= 1 && number <= partitions.size(),
                 "site={} of dataset={} has no partition_number={}, expected 1 to {}", name, dataset, number,
                 partitions.size());
  return partitions[number - 1];
}

const PartitionState* SiteState::find_current_partition(std::string_view partition_name) const {
  const auto entry = names.find(partition_name);
  return entry == names.end() || entry->second.current == 0 ? nullptr : &get_partition(entry->second.current);
}

std::vector<std::string_view> SiteState::list_append_names(std::string_view target) const {
  std::vector<std::string_view> append_names;
  const std::string prefix = make_append_prefix(target);
  for (auto entry = names.lower_bound(prefix); entry != names.end() && entry->first.starts_with(prefix); ++entry) {
    if (get_append_target(entry->first) == target) append_names.emplace_back(entry->first);
  }
  return append_names;
}

std::vector<const PartitionState*> SiteState::list_current_appends(std::string_view target) const {
  std::vector<const PartitionState*> appends;
  for (const std::string_view append_name : list_append_names(target)) {
    if (const PartitionState* append = find_current_partition(append_name)) appends.push_back(append);
  }
  return appends;
}

std::vector<const PartitionState*> SiteState::list_current_partitions() const {
  std::vector<const PartitionState*> current;
  for (const auto& [partition_name, state] : names) {
    if (state.current != 0) current.push_back(&get_partition(state.current));
  }
  return current;
}

std::vector<const PartitionState*> SiteState::list_version_partitions(std::uint64_t version_number) const {
  if (version_number == version) return list_current_partitions();
  std::vector<const PartitionState*> members;
  for (const PartitionState& partition : partitions) {
    if (partition.description.added_version() > version_number) continue;
    if (partition.is_current() || partition.removed_version > version_number) members.push_back(&partition);
  }
  std::ranges::sort(members, {}, &PartitionState::get_name);
  return members;
}

std::vector<const PartitionState*> SiteState::list_partitions(std::span<const std::uint32_t> runs) const {
  std::vector<const PartitionState*> selected;
  for (const PartitionNumber number : decode_partition_runs(runs, partitions.size())) {
    selected.push_back(&get_partition(number));
  }
  std::ranges::sort(selected, {}, &PartitionState::get_name);
  return selected;
}

const PartitionState* SiteState::find_bound_partition(ObjectId object_id) const {
  const auto binding = objects.find(object_id);
  return binding == objects.end() || binding->second == 0 ? nullptr : &get_partition(binding->second);
}

bool SiteState::has_unerased_directory(const HolderRecord& holder, bool includes_replaced) const {
  return std::ranges::any_of(holder.former_directories, [&](const auto& entry) {
    const FormerDirectory& former = entry.second;
    return (includes_replaced || !former.is_replaced_by(holder.disk)) &&
           std::ranges::any_of(former.partitions, [&](auto number) { return get_partition(number).is_purged(); });
  });
}

bool SiteState::has_live_copy(std::string_view holder) const {
  return std::ranges::any_of(partitions, [&](const PartitionState& partition) {
    return partition.find_present_copy(holder) != nullptr && !is_dead(partition);
  });
}

bool SiteState::is_manual_replica(const std::string& holder) const {
  const auto is_at_holder = [&](const PartitionCopy& copy) { return copy.holder == holder && !copy.is_evicted; };
  return holders.contains(holder) && !is_assigned(holder) &&
         std::ranges::any_of(partitions, [&](const PartitionState& partition) {
           return std::ranges::any_of(partition.copies, is_at_holder) && !is_dead(partition);
         });
}

bool SiteState::is_pinned(PartitionNumber number) const {
  return std::ranges::any_of(pins, [&](const auto& pin) { return contains_partition_number(pin.first, number); });
}

bool SiteState::is_dead(const PartitionState& partition) const {
  return partition.is_purged() || partition.is_revoked ||
         (!partition.is_current() && !is_pinned(partition.get_number()));
}

}  // namespace coreset
