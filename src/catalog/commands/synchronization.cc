#include "catalog/commands/synchronization.h"

#include <algorithm>
#include <set>

namespace coreset {
namespace {

bool has_dead_labels(const JobPin& job, const CatalogState& state, const RequestContext& context) {
  if (job.is_deleted) return true;
  const JobPin::Selection* selection = job.find_selection(context.site);
  if (selection == nullptr) return false;
  const SiteState& site = *state.find_site(job.dataset, context.site);
  return std::ranges::any_of(site.list_partitions(*selection->runs), [](const PartitionState* partition) {
    return partition->description.row_count() > 0 && (partition->is_purged() || partition->is_revoked);
  });
}

// Whether no job reads the object, because the disk has a later one of its partition.
bool is_unused(const SiteState& site, const ListedObject& object) {
  return object.superseding_index != 0 && !site.is_pinned(object.partition_number);
}

// Any job may read a superseded object, unless it is pinned after the disk's view has named the later one.
bool is_deletable(const SiteState& site, const ListedObject& object, const proto::DiskListing& listing) {
  return object.is_dead || (is_unused(site, object) && listing.watermark().index() >= object.superseding_index);
}

std::vector<std::string> list_dead_labels(const CatalogState& state, const RequestContext& context,
                                          const proto::DiskListing& listing) {
  std::vector<std::string> digests;
  for (const std::string& digest : listing.label_job_digests()) {
    const JobPin* job = state.find_job_by_digest(digest);
    if (job != nullptr && has_dead_labels(*job, state, context)) digests.push_back(digest);
  }
  return digests;
}

// A disk that fails every access can be neither locked nor listed.
proto::CatalogEntry plan_damage_report(const SiteState& site, const RequestContext& context,
                                       const proto::DiskListing& listing) {
  proto::CatalogEntry entry;
  proto::SiteChange& change = *entry.add_site_changes();
  change.set_dataset(context.dataset);
  change.set_site(context.site);
  change.mutable_holder()->set_name(context.holder);
  for (const ObjectId object_id : listing.damaged_object_ids()) {
    const PartitionState* partition = site.find_bound_partition(object_id);
    const PartitionCopy* copy = partition == nullptr ? nullptr : partition->find_copy(object_id, context.holder);
    if (copy != nullptr && !copy->is_damaged) change.mutable_holder()->add_damaged_objects(object_id);
  }
  return change.holder().damaged_objects().empty() ? proto::CatalogEntry() : entry;
}

void plan_directory_change(const HolderRecord& record, const proto::DiskListing& listing, proto::HolderChange& change) {
  if (listing.disk().directory_id() != record.disk.directory_id()) *change.mutable_disk() = listing.disk();
  change.set_is_disk_verified(listing.is_disk_verified() && (change.has_disk() || record.needs_verification));
  change.set_forgets_former_disks(listing.forgets_former_disks() &&
                                  (change.has_disk() || !record.former_directories.empty()));
}

}  // namespace

const SiteState& get_request_site(const CatalogState& state, const RequestContext& context) {
  static const SiteState kEmptySite;
  const SiteState* site = state.find_site(context.dataset, context.site);
  return site != nullptr ? *site : kEmptySite;
}

proto::CatalogEntry plan_synchronization(const CatalogState& state, const RequestContext& context,
                                         const proto::DiskListing& listing, const DiskComparison& disk) {
  const SiteState& site = get_request_site(state, context);
  if (!listing.is_locked()) return plan_damage_report(site, context, listing);
  proto::SiteChange change;
  proto::HolderChange holder;
  const std::set<ObjectId> damaged_objects(std::from_range, listing.damaged_object_ids());
  const std::set<ObjectId> intact_objects(std::from_range, listing.intact_object_ids());
  bool has_garbage = !list_dead_labels(state, context, listing).empty();
  for (const ListedObject& object : disk.objects) {
    if (!object.is_decided) change.add_objects()->set_object_id(object.object_id);
    const bool is_garbage = !object.is_decided || is_deletable(site, object, listing);
    has_garbage |= is_garbage;
    if (is_garbage || !object.is_complete) continue;
    if (!object.is_present) holder.add_present_objects(object.object_id);
    if (!object.is_damaged && damaged_objects.contains(object.object_id)) holder.add_damaged_objects(object.object_id);
    if (object.is_damaged && intact_objects.contains(object.object_id)) holder.add_intact_objects(object.object_id);
  }
  // A delayed request says nothing about the entries after its watermark.
  const std::uint64_t observed_index = listing.watermark().index();
  for (const PartitionCopy* copy : disk.absent_copies) {
    if (copy->present_index <= observed_index) holder.add_missing_objects(copy->object_id);
  }
  const auto record = site.holders.find(context.holder);
  plan_directory_change(record != site.holders.end() ? record->second : HolderRecord(), listing, holder);
  if (record != site.holders.end()) {
    if (record->second.needs_import) holder.set_needs_import(false);
    if (!has_garbage && record->second.confirmed_index < std::min(record->second.garbage_index, observed_index)) {
      holder.set_confirmed_index(observed_index);
    }
    if (change.objects().empty() && holder.ByteSizeLong() == 0) return {};
  }
  holder.set_name(context.holder);
  change.set_dataset(context.dataset);
  change.set_site(context.site);
  *change.mutable_holder() = std::move(holder);
  proto::CatalogEntry entry;
  *entry.add_site_changes() = std::move(change);
  return entry;
}

void describe_synchronization(const CatalogState& state, const RequestContext& context,
                              const proto::DiskListing& listing, const DiskComparison& disk,
                              proto::CatalogReply& reply) {
  const SiteState& site = get_request_site(state, context);
  for (const ListedObject& object : disk.objects) {
    if (!object.is_decided) continue;
    if (is_deletable(site, object, listing)) {
      reply.add_dead_objects(object.object_id);
      continue;
    }
    if (is_unused(site, object) && listing.is_locked()) reply.set_needs_repetition(true);
    proto::LiveObject& live = *reply.add_live_objects();
    live.set_object_id(object.object_id);
    live.set_partition_number(object.partition_number);
    live.set_is_current(object.is_current);
    live.set_is_superseded(object.superseding_index != 0);
    live.set_has_float32_digest(object.has_float32_digest);
    live.set_is_damaged(object.is_damaged);
  }
  for (const std::string& digest : list_dead_labels(state, context, listing)) reply.add_dead_label_job_digests(digest);
  if (!listing.is_locked()) return;
  const HolderRecord& holder = site.holders.at(context.holder);
  for (const std::string& digest : listing.label_job_digests()) {
    const JobPin* job = state.find_job_by_digest(digest);
    if (holder.has_pending_purge() && (job == nullptr || job->dataset.empty()))
      reply.add_unpinned_label_job_digests(digest);
  }
  reply.set_has_unerased_disk(site.has_unerased_directory(holder, false));
  const bool needs_commit =
      reply.needs_repetition() || holder.needs_import || holder.has_pending_purge() || !disk.absent_copies.empty();
  reply.set_needs_repetition(needs_commit || holder.needs_synchronization());
  reply.set_can_confirm_without_waiting(reply.needs_repetition() && !needs_commit);
}

}  // namespace coreset
