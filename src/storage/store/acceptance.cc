#include "storage/store/acceptance.h"

#include <algorithm>
#include <tuple>

#include "base/error.h"
#include "base/partition_order.h"
#include "storage/partitions/new_object.h"
#include "storage/partitions/snapshot.h"

namespace coreset {
namespace {

ObjectDecision get_decision(const AcceptanceRequest& request, const UnlistedObject& object) {
  if (request.adopted_object_ids.contains(object.object_id)) return ObjectDecision::kAdopt;
  if (request.discarded_object_ids.contains(object.object_id)) return ObjectDecision::kDiscard;
  // A damaged object can only be discarded, which must be explicit.
  if (!object.is_intact && request.default_decision == ObjectDecision::kAdopt) return ObjectDecision::kNone;
  return request.default_decision;
}

std::vector<UnlistedObject> list_objects(const AcceptanceRequest& request, LockedDataset& dataset,
                                         const proto::CatalogReply& reply) {
  std::set<std::uint64_t> current_ids;
  std::set<std::uint64_t> removed_ids(reply.dead_objects().begin(), reply.dead_objects().end());
  for (const proto::LiveObject& live : reply.live_objects()) {
    (live.is_current() ? current_ids : removed_ids).insert(live.object_id());
  }
  std::vector<UnlistedObject> objects;
  for (const DatasetListing listing = dataset.get_context().directory.list_files();
       const std::uint64_t object_id : std::views::keys(listing.objects)) {
    if (current_ids.contains(object_id)) continue;
    UnlistedObject& object = objects.emplace_back(object_id);
    if (const proto::ObjectHeader* header = dataset.find_header(object_id)) {
      object.partition = header->entry().name();
      object.row_count = header->entry().row_count();
      object.is_intact = completes_without_data_loss(
          [&] { Snapshot(dataset.get_context(), {}, header->schema(), {&header->entry()}).check_files(); });
    }
    object.is_unknown = !removed_ids.contains(object_id);
    if (object.is_unknown) object.decision = get_decision(request, object);
  }
  std::ranges::stable_sort(objects, {}, &UnlistedObject::partition);
  return objects;
}

void validate_decisions(const AcceptanceRequest& request, const std::vector<UnlistedObject>& objects) {
  for (const auto* object_ids : {&request.adopted_object_ids, &request.discarded_object_ids}) {
    for (const std::uint64_t object_id : *object_ids) {
      const auto object = std::ranges::find(objects, object_id, &UnlistedObject::object_id);
      check_argument(object != objects.end() && object->is_unknown,
                     "object={:016x} is not on this disk, or the catalog has already decided on it", object_id);
      check_argument(
          !request.adopted_object_ids.contains(object_id) || !request.discarded_object_ids.contains(object_id),
          "object={:016x} is both adopted and discarded", object_id);
    }
  }
  std::set<std::string_view> names;
  for (const UnlistedObject& object : objects) {
    if (object.decision != ObjectDecision::kAdopt) continue;
    check_argument(object.is_intact, "object={:016x} is incomplete, and cannot be adopted", object.object_id);
    check_argument(is_append_name(object.partition) || names.insert(object.partition).second,
                   "partition={} has several objects; adopt one, and discard the others", object.partition);
  }
}

// `withheld_ids` are the unknown objects that must survive this command.
proto::CommandOutcome adopt_object(LockedDataset& dataset, proto::ObjectHeader header, const proto::CatalogReply& base,
                                   std::optional<std::uint64_t> if_version, std::set<std::uint64_t>& withheld_ids) {
  const StoreContext& context = dataset.get_context();
  const bool has_name = !is_append_name(header.entry().name());
  // Without a key, an append that was ingested again meanwhile is a copy.
  proto::Command command =
      make_command(context.runtime, base.position().index(),
                   has_name ? fmt::format("site-accept-{:016x}", header.entry().file_id()) : "", if_version);
  command.set_is_append(!has_name);
  command.set_is_adoption(true);
  command.set_allows_empty_replacement(true);
  if (header.entry().row_count() > 0) *command.mutable_schema() = header.schema();
  proto::PartitionPut& put = *command.add_puts();
  put.set_is_registered(std::ranges::any_of(header.entry().layout().extents(), &proto::Extent::has_registered));
  put.set_has_origin(!header.entry().layout().origin().empty());
  for (std::string name = header.entry().name();;) {
    if (name != header.entry().name()) header = rename_object(context, std::move(header), name);
    withheld_ids.erase(header.entry().file_id());
    dataset.accept_divergence(withheld_ids);
    *put.mutable_partition() = describe_partition(header.entry());
    put.set_object_id(header.entry().file_id());
    proto::CommandOutcome outcome = dataset.commit_command(command).outcome;
    if (outcome.required_name().empty()) return outcome;
    name = outcome.required_name();
    renew_command_id(context.runtime, command);
  }
}

}  // namespace

AcceptanceReport run_acceptance(const AcceptanceRequest& request, LockedDataset& dataset) {
  AcceptanceReport report{.was_diverged = !completes_without_data_loss([&] { dataset.synchronize(); })};
  proto::CatalogReply reply = report.was_diverged ? dataset.classify_objects() : dataset.get_reply();
  report.previous_version = report.version = reply.version();
  if (!report.was_diverged) return report;
  report.objects = list_objects(request, dataset, reply);
  validate_decisions(request, report.objects);
  std::set<std::uint64_t> withheld_ids;
  for (const UnlistedObject& object : report.objects) {
    if (!object.is_unknown) continue;
    withheld_ids.insert(object.object_id);
    report.is_accepted &= object.decision != ObjectDecision::kNone;
  }
  if (!report.is_accepted) return report;

  std::vector<const proto::ObjectHeader*> adopted;
  for (const UnlistedObject& object : report.objects) {
    if (object.decision != ObjectDecision::kAdopt) continue;
    verify_object(dataset.get_context(), *adopted.emplace_back(dataset.find_header(object.object_id)));
  }
  // An append needs its parent, and an unnamed one a holder of all partitions.
  std::ranges::stable_partition(adopted, [](const auto* header) { return !is_append_name(header->entry().name()); });
  for (const proto::ObjectHeader* header : adopted) {
    report.outcome.MergeFrom(adopt_object(dataset, *header, reply, request.if_version, withheld_ids));
    reply = dataset.get_reply();
  }
  dataset.accept_divergence({});
  dataset.synchronize();
  dataset.store_watermark();
  report.version = dataset.get_reply().version();
  return report;
}

}  // namespace coreset
