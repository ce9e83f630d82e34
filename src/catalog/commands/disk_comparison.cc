#include "catalog/commands/disk_comparison.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

namespace coreset {

DiskComparison compare_disk(const SiteState& site, const std::string& holder, const proto::DiskListing& listing) {
  DiskComparison comparison;
  comparison.objects.reserve(listing.object_ids().size());
  boost::unordered_flat_map<ObjectId, ListedObject*> objects(listing.object_ids().size());
  for (const ObjectId object_id : listing.object_ids()) {
    const auto [entry, is_new] = objects.try_emplace(object_id);
    if (is_new) entry->second = &comparison.objects.emplace_back(object_id);
  }
  const auto find_object = [&](ObjectId object_id) {
    const auto entry = objects.find(object_id);
    return entry == objects.end() ? nullptr : entry->second;
  };
  for (const ObjectId object_id : listing.incomplete_object_ids()) {
    if (ListedObject* object = find_object(object_id)) object->is_complete = false;
  }
  const auto is_complete = [](const ListedObject* object) { return object != nullptr && object->is_complete; };

  for (const PartitionState& partition : site.partitions) {
    for (const PartitionCopy& copy : partition.copies) {
      ListedObject* object = find_object(copy.object_id);
      const bool is_at_holder = copy.holder == holder;
      if (is_at_holder && copy.present_index != 0 && !is_complete(object) && !site.is_dead(partition)) {
        comparison.absent_copies.push_back(&copy);
      }
      if (object == nullptr) continue;
      if (!object->is_decided) {
        const auto later = std::ranges::find_if(partition.copies, [&](const PartitionCopy& other) {
          return other.bound_index > copy.bound_index && !other.is_evicted && is_complete(find_object(other.object_id));
        });
        object->is_decided = true;
        object->is_dead = site.is_dead(partition);
        object->is_current = partition.is_current();
        object->has_float32_digest = partition.description.row_set_hash().empty();
        object->partition_number = partition.get_number();
        object->superseding_index = later == partition.copies.end() ? 0 : later->bound_index;
      }
      if (!is_at_holder) continue;
      object->is_dead |= copy.is_evicted;
      object->is_present = copy.present_index != 0;
      object->is_damaged = copy.is_damaged;
    }
  }
  for (ListedObject& object : comparison.objects) {
    if (!object.is_decided) object.is_decided = object.is_dead = site.objects.contains(object.object_id);
  }
  return comparison;
}

std::vector<bool> find_held_partitions(const SiteState& site, const proto::DiskListing& listing) {
  const std::set<ObjectId> incomplete_objects(std::from_range, listing.incomplete_object_ids());
  std::vector<bool> is_held(site.partitions.size());
  for (const ObjectId object_id : listing.object_ids()) {
    const auto binding = site.objects.find(object_id);
    if (binding == site.objects.end() || binding->second == 0 || incomplete_objects.contains(object_id)) continue;
    is_held[binding->second - 1] = true;
  }
  return is_held;
}

}  // namespace coreset
