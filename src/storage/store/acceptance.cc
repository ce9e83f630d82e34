#include "storage/store/acceptance.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <tuple>

#include "base/error.h"
#include "base/partition_order.h"
#include "storage/partitions/new_object.h"
#include "storage/partitions/snapshot.h"

namespace coreset {
namespace {

// An object of the disk, as the catalog and the disk's view describe it.
struct DiskObject : UnlistedObject {
  const proto::ObjectHeader* header = nullptr;
  // Equal to object_id unless it was renamed. An adoption can be interrupted while the disk has both.
  std::uint64_t original_id = 0;
  bool is_current = false;
  // Null if the view does not list it.
  const proto::LiveObject* view_entry = nullptr;
};

using ViewObjects = std::map<std::uint64_t, proto::LiveObject>;

// Whether `object` is the remainder of a rename whose rows `other` has.
bool is_rename_remainder(const DiskObject& object, const DiskObject& other) {
  if (other.original_id != object.original_id || other.partition == object.partition || !other.is_intact) return false;
  // Of two intact ones, the original may be the one that the operator has named.
  const auto rank_object = [](const DiskObject& ranked) {
    return std::tuple(ranked.is_intact, ranked.object_id == ranked.original_id, ranked.object_id);
  };
  return other.is_current || (other.is_unknown && rank_object(other) > rank_object(object));
}

// Returns all objects of the disk, in ascending order of partition.
std::vector<DiskObject> list_objects(LockedDataset& dataset, const proto::CatalogReply& reply,
                                     const ViewObjects& view_objects) {
  std::map<std::uint64_t, bool> is_current_by_id;
  for (const std::uint64_t object_id : reply.dead_objects()) is_current_by_id[object_id] = false;
  for (const proto::LiveObject& live : reply.live_objects()) is_current_by_id[live.object_id()] = live.is_current();
  std::vector<DiskObject> objects;
  for (const DatasetListing listing = dataset.get_context().directory.list_files();
       const std::uint64_t object_id : std::views::keys(listing.objects)) {
    DiskObject& object = objects.emplace_back();
    object.object_id = object.original_id = object_id;
    object.header = dataset.find_header(object_id);
    if (const proto::ObjectHeader* header = object.header) {
      object.partition = header->entry().name();
      object.row_count = header->entry().row_count();
      object.is_intact = completes_without_data_loss(
          [&] { Snapshot(dataset.get_context(), {}, header->schema(), {&header->entry()}).check_files(); });
      if (header->original_object_id() != 0) object.original_id = header->original_object_id();
    }
    object.is_unknown = !is_current_by_id.contains(object_id);
    object.is_current = !object.is_unknown && is_current_by_id.at(object_id);
    for (const std::uint64_t listed_id : {object.original_id, object_id}) {
      if (view_objects.contains(listed_id)) object.view_entry = &view_objects.at(listed_id);
    }
  }
  std::ranges::stable_sort(objects, {}, &UnlistedObject::partition);
  return objects;
}

// `has_complete_view` says that the view lists the objects of every command that has succeeded on this disk.
void decide_objects(const AcceptanceRequest& request, bool has_complete_view, std::vector<DiskObject>& objects) {
  const bool has_decisions = request.default_decision != ObjectDecision::kNone || !request.adopted_object_ids.empty() ||
                             !request.discarded_object_ids.empty();
  for (DiskObject& object : objects) {
    if (!object.is_unknown) continue;
    const bool is_remainder =
        std::ranges::any_of(objects, [&](const DiskObject& other) { return is_rename_remainder(object, other); });
    const proto::LiveObject* entry = object.view_entry;
    object.is_obsolete = is_remainder || (entry != nullptr ? !entry->is_current() || entry->is_superseded()
                                                           : object.header == nullptr && has_complete_view);
    const bool is_adopted = request.adopted_object_ids.contains(object.object_id) ||
                            request.adopted_object_ids.contains(object.original_id);
    const bool is_discarded = request.discarded_object_ids.contains(object.object_id);
    if (is_adopted && !is_discarded && !is_remainder) {
      object.decision = ObjectDecision::kAdopt;
    } else if (is_discarded || (object.is_obsolete && has_decisions)) {
      object.decision = ObjectDecision::kDiscard;
    } else if (object.is_intact || request.default_decision != ObjectDecision::kAdopt) {
      // A damaged object can only be discarded, which must be explicit.
      object.decision = request.default_decision;
    }
  }
}

// A decision that an interrupted call has already carried out is valid.
void validate_decisions(const AcceptanceRequest& request, const std::vector<DiskObject>& objects,
                        const ViewObjects& view_objects) {
  for (const std::uint64_t object_id : request.adopted_object_ids) {
    check_argument(!request.discarded_object_ids.contains(object_id), "object={:016x} is both adopted and discarded",
                   object_id);
    const auto has_rows = [&](const DiskObject& object) {
      return (object.object_id == object_id || object.original_id == object_id) &&
             (object.is_unknown || object.is_current);
    };
    check_argument(std::ranges::any_of(objects, has_rows),
                   "object={:016x} is not on this disk, or the catalog has removed its partition", object_id);
  }
  for (const std::uint64_t object_id : request.discarded_object_ids) {
    const auto object = std::ranges::find(objects, object_id, &UnlistedObject::object_id);
    check_argument(object == objects.end() ? view_objects.contains(object_id) : !object->is_current,
                   "object={:016x} is not on this disk, or holds a current partition", object_id);
  }
  std::set<std::string_view> names;
  for (const DiskObject& object : objects) {
    if (object.decision != ObjectDecision::kAdopt) continue;
    check_argument(object.is_intact, "object={:016x} is incomplete, and cannot be adopted", object.object_id);
    // Every unnamed replacement takes the first name.
    const bool can_be_renamed = is_append_name(object.partition) && object.partition != make_unnamed_partition_name(1);
    check_argument(can_be_renamed || names.insert(object.partition).second,
                   "partition={} has several objects; adopt one, and discard the others", object.partition);
  }
}

// Commits objects one at a time. No request lists an object before its own, so the catalog aborts none early.
class Adopter {
 public:
  Adopter(LockedDataset& dataset, const std::vector<DiskObject>& objects, const ViewObjects& view_objects,
          const proto::CatalogReply& reply, std::optional<std::uint64_t> if_version)
      : dataset_(dataset),
        base_index_(reply.position().index()),
        site_version_(reply.version().version()),
        if_version_(if_version),
        last_replacement_(dataset.get_last_replacement()) {
    for (const auto& [object_id, entry] : view_objects) {
      (entry.is_current() ? kept_ids_ : removed_ids_).insert(object_id);
    }
    for (const DiskObject& object : objects) {
      if (object.is_unknown) withheld_ids_.insert(object.object_id);
      if (object.view_entry == nullptr || object.view_entry->is_current() || object.decision == ObjectDecision::kAdopt)
        kept_ids_.insert(object.object_id);
    }
  }

  // Returns the outcome. If that has a required_name, nothing was changed.
  proto::CommandOutcome try_adopt(const proto::ObjectHeader& header) {
    const proto::PartitionEntry& entry = header.entry();
    proto::Command command = make_command(dataset_.get_context().runtime, base_index_, "", if_version_);
    command.set_is_adoption(true);
    command.set_is_replacement(header.is_replacement());
    command.set_is_append(is_append_name(entry.name()) && !header.is_replacement());
    command.set_allows_empty_replacement(true);
    proto::Adoption& adoption = *command.mutable_adoption();
    adoption.set_key_checksum(header.key_checksum());
    adoption.set_may_be_replacement(!header.has_is_replacement());
    adoption.mutable_kept_object_ids()->Assign(kept_ids_.begin(), kept_ids_.end());
    adoption.mutable_removed_object_ids()->Assign(removed_ids_.begin(), removed_ids_.end());
    // A replacement with another object may precede the commits that the log has lost.
    if (std::ranges::contains(last_replacement_.object_ids(), entry.file_id()))
      *adoption.mutable_replacement_name_checksums() = last_replacement_.name_checksums();
    if (entry.row_count() > 0) *command.mutable_schema() = header.schema();
    proto::PartitionPut& put = *command.add_puts();
    *put.mutable_partition() = describe_partition(entry);
    put.set_object_id(entry.file_id());
    put.set_is_registered(std::ranges::any_of(entry.layout().extents(), &proto::Extent::has_registered));
    put.set_has_origin(!entry.layout().origin().empty());

    withheld_ids_.erase(entry.file_id());
    dataset_.accept_divergence(withheld_ids_);
    proto::CommandOutcome outcome = dataset_.commit_command(command).outcome;
    if (!outcome.required_name().empty()) {
      withheld_ids_.insert(entry.file_id());
      return outcome;
    }
    base_index_ = dataset_.get_reply().position().index();
    // The operator's version also covers the adoptions that follow it without a gap.
    if (if_version_ == site_version_ && outcome.version() == site_version_ + 1) if_version_ = outcome.version();
    site_version_ = outcome.version();
    return outcome;
  }

  // Renames the object until the catalog takes it.
  proto::CommandOutcome adopt(proto::ObjectHeader header) {
    while (true) {
      proto::CommandOutcome outcome = try_adopt(header);
      if (outcome.required_name().empty()) return outcome;
      header = rename_object(dataset_.get_context(), std::move(header), outcome.required_name());
      kept_ids_.insert(header.entry().file_id());
    }
  }

 private:
  LockedDataset& dataset_;
  std::uint64_t base_index_;
  std::uint64_t site_version_;
  std::optional<std::uint64_t> if_version_;
  proto::ReplacementRecord last_replacement_;
  std::set<std::uint64_t> kept_ids_;
  std::set<std::uint64_t> removed_ids_;
  std::set<std::uint64_t> withheld_ids_;
};

}  // namespace

AcceptanceReport run_acceptance(const AcceptanceRequest& request, LockedDataset& dataset) {
  AcceptanceReport report{.was_diverged = !completes_without_data_loss([&] { dataset.synchronize(); })};
  const proto::CatalogReply reply = report.was_diverged ? dataset.classify_objects() : dataset.get_reply();
  report.previous_version = report.version = reply.version();
  if (!report.was_diverged) return report;
  const ViewObjects view_objects = dataset.list_view_objects();
  std::vector<DiskObject> objects = list_objects(dataset, reply, view_objects);
  // Only an import writes a watermark without a hash.
  decide_objects(request, dataset.get_reply().position().hash() != 0, objects);
  validate_decisions(request, objects, view_objects);
  std::vector<const proto::ObjectHeader*> adopted;
  for (const DiskObject& object : objects) {
    if (!object.is_current) report.objects.push_back(object);
    if (object.decision == ObjectDecision::kAdopt) adopted.push_back(object.header);
    report.is_accepted &= !object.is_unknown || object.decision != ObjectDecision::kNone;
  }
  if (!report.is_accepted) return report;

  for (const proto::ObjectHeader* header : adopted) verify_object(dataset.get_context(), *header);
  // A replacement may change the columns, and an append needs its parent.
  std::ranges::stable_sort(adopted, {}, [](const proto::ObjectHeader* header) {
    return std::pair(!header->is_replacement(), is_append_name(header->entry().name()));
  });
  Adopter adopter(dataset, objects, view_objects, reply, request.if_version);
  // These follow the others, so that none takes a name under which the disk has other rows.
  std::vector<const proto::ObjectHeader*> renamed;
  for (const proto::ObjectHeader* header : adopted) {
    const proto::CommandOutcome outcome = adopter.try_adopt(*header);
    outcome.required_name().empty() ? report.outcome.MergeFrom(outcome) : renamed.push_back(header);
  }
  for (const proto::ObjectHeader* header : renamed) report.outcome.MergeFrom(adopter.adopt(*header));
  dataset.accept_divergence({});
  dataset.synchronize();
  dataset.store_watermark();
  report.version = dataset.get_reply().version();
  return report;
}

}  // namespace coreset
