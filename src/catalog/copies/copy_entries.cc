#include "catalog/copies/copy_entries.h"

#include <algorithm>

#include "base/error.h"
#include "catalog/commands/synchronization.h"

namespace coreset {
namespace {

proto::SiteChange& add_site_change(const SiteState& site, proto::CatalogEntry& entry) {
  proto::SiteChange& change = *entry.add_site_changes();
  change.set_dataset(site.dataset);
  change.set_site(site.name);
  return change;
}

proto::SiteChange& add_holder_change(const SiteState& site, const std::string& holder, proto::CatalogEntry& entry) {
  proto::SiteChange& change = add_site_change(site, entry);
  change.mutable_holder()->set_name(holder);
  return change;
}

bool is_copy_of(const PartitionState& partition, const proto::ObjectCopy& copy) {
  const proto::CatalogPartition& expected = partition.description;
  // The digest of an imported partition covers the rows' float32 roundings.
  const std::string& digest =
      expected.row_set_hash().empty() ? copy.partition().float32_digest() : copy.partition().digest();
  return copy.partition().name() == expected.name() && digest == expected.digest();
}

proto::ObjectBinding make_binding(const PartitionState& partition, const proto::ObjectCopy& copy) {
  const auto source = std::ranges::find(partition.copies, copy.source_object_id(), &PartitionCopy::object_id);
  if (source == partition.copies.end() || !is_copy_of(partition, copy)) {
    throw Error(ErrorCode::kDataLoss, "source_object_id={:016x} has another name or digest than partition={}",
                copy.source_object_id(), partition.get_name());
  }
  proto::ObjectBinding binding;
  binding.set_object_id(copy.object_id());
  binding.set_partition_number(partition.get_number());
  *binding.mutable_files() = source->files.decode_files();
  binding.set_is_registered(false);
  return binding;
}

}  // namespace

proto::CatalogEntry plan_copy_settings(const CatalogState& state, const std::string& dataset,
                                       const proto::CopySettings& settings) {
  proto::CatalogEntry entry;
  if (settings.SerializeAsString() == state.get_dataset(dataset).copy_settings.SerializeAsString()) return entry;
  proto::DatasetChange& change = *entry.add_dataset_changes();
  change.set_dataset(dataset);
  *change.mutable_copy_settings() = settings;
  return entry;
}

proto::CatalogEntry plan_site_region(const SiteState& site, const std::string& region) {
  proto::CatalogEntry entry;
  if (site.region != region) add_site_change(site, entry).set_region(region);
  return entry;
}

proto::CatalogEntry plan_holder_assignment(const SiteState& site, std::span<const std::string> holders) {
  proto::CatalogEntry entry;
  for (const std::string& holder : holders) {
    if (!site.is_assigned(holder)) add_holder_change(site, holder, entry).mutable_holder()->set_is_assigned(true);
  }
  return entry;
}

proto::CatalogEntry plan_holder_eviction(const SiteState& site, std::span<const std::string> holders) {
  proto::CatalogEntry entry;
  for (const std::string& holder : holders) {
    if (!site.is_assigned(holder)) continue;
    proto::HolderChange& change = *add_holder_change(site, holder, entry).mutable_holder();
    change.set_is_assigned(false);
    for (const PartitionState& partition : site.partitions) {
      for (const PartitionCopy& copy : partition.copies) {
        if (copy.holder == holder && !copy.is_evicted && !site.is_dead(partition))
          change.add_evicted_objects(copy.object_id);
      }
    }
  }
  return entry;
}

proto::CatalogEntry plan_copy_binding(const CatalogState& state, const RequestContext& context,
                                      const proto::CatalogRequest& request) {
  check_argument(!request.has_command(), "a request has both copies and a command, expected only one of them");
  const SiteState& site = get_request_site(state, context);
  if (context.holder != context.site && !site.is_assigned(context.holder) && !site.is_manual_replica(context.holder)) {
    throw Error(ErrorCode::kConflict, "holder={} is not assigned to site={}", context.holder, context.site);
  }
  std::set<ObjectId> unused_objects(std::from_range, request.listing().object_ids());
  proto::CatalogEntry entry;
  proto::SiteChange& change = add_holder_change(site, context.holder, entry);
  for (const proto::ObjectCopy& copy : request.copies()) {
    const PartitionState& partition = site.get_partition(copy.partition_number());
    if (site.is_dead(partition)) {
      throw Error(ErrorCode::kConflict, "partition={} of site={} was removed during its transfer", partition.get_name(),
                  site.name);
    }
    if (copy.object_id() == 0 || site.find_bound_partition(copy.object_id()) == &partition) continue;
    check_argument(request.listing().is_locked() && unused_objects.erase(copy.object_id()) == 1,
                   "partition={} has object_id={:016x}, expected one of its own in a locked listing",
                   partition.get_name(), copy.object_id());
    if (site.objects.contains(copy.object_id())) {
      throw Error(ErrorCode::kConflict, "object_id={:016x} was aborted during its transfer", copy.object_id());
    }
    *change.add_objects() = make_binding(partition, copy);
  }
  return change.objects().empty() ? proto::CatalogEntry() : entry;
}

proto::CatalogEntry plan_transfer_recovery(const CatalogState& state, const RequestContext& context,
                                           const proto::CatalogRequest& request) {
  if (!request.listing().is_accepted()) return {};
  const SiteState& site = get_request_site(state, context);
  proto::CatalogEntry entry;
  proto::SiteChange& change = add_holder_change(site, context.holder, entry);
  for (const proto::ObjectCopy& copy : request.transferred_objects()) {
    const auto name = site.names.find(copy.partition().name());
    if (name == site.names.end() || site.objects.contains(copy.object_id())) continue;
    // The log may have lost the partition too, and may have given its number to another.
    const auto match = std::ranges::find_last_if(name->second.partitions, [&](PartitionNumber number) {
      const PartitionState& partition = site.get_partition(number);
      if (!is_copy_of(partition, copy)) return false;
      if (partition.is_current()) return copy.partition_number() != 0;
      return copy.partition_number() == 0 || copy.partition_number() == number;
    });
    if (match.empty()) continue;
    proto::ObjectBinding& binding = *change.add_objects();
    binding.set_object_id(copy.object_id());
    binding.set_partition_number(match.front());
    if (copy.partition_number() != 0) binding.set_is_registered(false);
    if (site.get_partition(match.front()).is_current()) *binding.mutable_files() = copy.partition().files();
  }
  return change.objects().empty() ? proto::CatalogEntry() : entry;
}

}  // namespace coreset
