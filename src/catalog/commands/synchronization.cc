#include "catalog/commands/synchronization.h"

#include <algorithm>
#include <unordered_set>

namespace coreset {
namespace {

std::unordered_set<ObjectId> list_complete_objects(const proto::DiskListing& listing) {
  std::unordered_set<ObjectId> objects(listing.object_ids().begin(), listing.object_ids().end());
  for (const ObjectId object_id : listing.incomplete_object_ids()) objects.erase(object_id);
  return objects;
}

// Returns the index at which the disk's next complete object of the partition was bound, or 0 if it has no later one.
std::uint64_t find_superseding_index(const PartitionState& partition, ObjectId object_id,
                                     const std::unordered_set<ObjectId>& complete_objects) {
  const std::uint64_t bound_index =
      std::ranges::find(partition.copies, object_id, &PartitionCopy::object_id)->bound_index;
  const auto later = std::ranges::find_if(partition.copies, [&](const PartitionCopy& copy) {
    return copy.bound_index > bound_index && complete_objects.contains(copy.object_id);
  });
  return later == partition.copies.end() ? 0 : later->bound_index;
}

bool has_dead_labels(const JobPin& job, const CatalogState& state, const RequestContext& context) {
  if (job.is_deleted) return true;
  const JobPin::Selection* selection = job.find_selection(context.site);
  if (selection == nullptr) return false;
  const SiteState& site = *state.find_site(job.dataset, context.site);
  return std::ranges::any_of(site.list_partitions(*selection->runs), [](const PartitionState* partition) {
    return partition->description.row_count() > 0 && (partition->is_purged() || partition->is_revoked);
  });
}

// Fills the reply's live and dead members. An undecided object is neither.
void classify_files(const CatalogState& state, const RequestContext& context, const proto::DiskListing& listing,
                    const std::unordered_set<ObjectId>& complete_objects, proto::CatalogReply& reply) {
  const SiteState& site = get_request_site(state, context);
  for (const ObjectId object_id : listing.object_ids()) {
    if (!site.objects.contains(object_id)) continue;
    const PartitionState* partition = site.find_bound_partition(object_id);
    const std::uint64_t superseding_index =
        partition == nullptr ? 0 : find_superseding_index(*partition, object_id, complete_objects);
    const bool is_unused = superseding_index != 0 && !site.is_pinned(partition->get_number());
    // Any job may read a superseded object, unless it is pinned after the disk's view has named the later one.
    if (partition == nullptr || site.is_dead(*partition) ||
        (is_unused && listing.watermark().index() >= superseding_index)) {
      reply.add_dead_objects(object_id);
      continue;
    }
    if (is_unused && listing.is_locked()) reply.set_needs_repetition(true);
    proto::LiveObject& live = *reply.add_live_objects();
    live.set_object_id(object_id);
    live.set_partition_number(partition->get_number());
    live.set_is_current(partition->is_current());
    live.set_is_superseded(superseding_index != 0);
    live.set_has_float32_digest(partition->description.row_set_hash().empty());
  }
  for (const std::string& digest : listing.label_job_digests()) {
    const JobPin* job = state.find_job_by_digest(digest);
    if (job != nullptr && has_dead_labels(*job, state, context)) reply.add_dead_label_job_digests(digest);
  }
}

// Returns the copies of live partitions that the catalog has at `holder`, and that its disk lacks.
std::vector<const PartitionCopy*> list_absent_copies(const SiteState& site, const std::string& holder,
                                                     const std::unordered_set<ObjectId>& complete_objects) {
  std::vector<const PartitionCopy*> absent;
  for (const PartitionState& partition : site.partitions) {
    for (const PartitionCopy& copy : partition.copies) {
      if (copy.present_index != 0 && copy.holder == holder && !complete_objects.contains(copy.object_id) &&
          !site.is_dead(partition)) {
        absent.push_back(&copy);
      }
    }
  }
  return absent;
}

}  // namespace

const SiteState& get_request_site(const CatalogState& state, const RequestContext& context) {
  static const SiteState kEmptySite;
  const SiteState* site = state.find_site(context.dataset, context.site);
  return site != nullptr ? *site : kEmptySite;
}

std::set<PartitionNumber> list_held_partitions(const SiteState& site, const proto::DiskListing& listing) {
  std::set<PartitionNumber> numbers;
  for (const ObjectId object_id : list_complete_objects(listing)) {
    if (const PartitionState* partition = site.find_bound_partition(object_id)) numbers.insert(partition->get_number());
  }
  return numbers;
}

proto::CatalogEntry plan_synchronization(const CatalogState& state, const RequestContext& context,
                                         const proto::DiskListing& listing) {
  if (!listing.is_locked()) return {};
  const SiteState& site = get_request_site(state, context);
  const std::unordered_set<ObjectId> complete_objects = list_complete_objects(listing);
  proto::SiteChange change;
  proto::HolderChange holder;
  for (const ObjectId object_id : listing.object_ids()) {
    if (!site.objects.contains(object_id)) change.add_objects()->set_object_id(object_id);
  }
  proto::CatalogReply files;
  classify_files(state, context, listing, complete_objects, files);
  for (const proto::LiveObject& live : files.live_objects()) {
    const auto is_recorded = [&](const PartitionCopy& copy) {
      return copy.object_id == live.object_id() && copy.present_index != 0 && copy.holder == context.holder;
    };
    if (complete_objects.contains(live.object_id()) &&
        std::ranges::none_of(site.get_partition(live.partition_number()).copies, is_recorded)) {
      holder.add_present_objects(live.object_id());
    }
  }
  // A delayed request says nothing about the entries after its watermark.
  const std::uint64_t observed_index = listing.watermark().index();
  for (const PartitionCopy* copy : list_absent_copies(site, context.holder, complete_objects)) {
    if (copy->present_index <= observed_index) holder.add_missing_objects(copy->object_id);
  }
  const auto record = site.holders.find(context.holder);
  if (record != site.holders.end()) {
    if (record->second.needs_import) holder.set_needs_import(false);
    const bool has_garbage =
        !change.objects().empty() || !files.dead_objects().empty() || !files.dead_label_job_digests().empty();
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
                              const proto::DiskListing& listing, proto::CatalogReply& reply) {
  const std::unordered_set<ObjectId> complete_objects = list_complete_objects(listing);
  classify_files(state, context, listing, complete_objects, reply);
  if (!listing.is_locked()) return;
  const SiteState& site = get_request_site(state, context);
  const HolderRecord& holder = site.holders.at(context.holder);
  const bool needs_commit = reply.needs_repetition() || holder.needs_import || holder.has_pending_purge() ||
                            !list_absent_copies(site, context.holder, complete_objects).empty();
  reply.set_needs_repetition(needs_commit || holder.needs_synchronization());
  reply.set_can_confirm_without_waiting(reply.needs_repetition() && !needs_commit);
}

}  // namespace coreset
