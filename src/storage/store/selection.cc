#include "storage/store/selection.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <optional>

#include "catalog/state/partition_runs.h"
#include "storage/partitions/object_files.h"
#include "storage/partitions/snapshot.h"
#include "storage/store/locked_dataset.h"

namespace coreset {
namespace {

// Bounds the memory for a malformed request.
constexpr std::size_t kMaxPartitionCount = 1 << 22;
constexpr std::size_t kMaxReportedNumberCount = 10;

// `objects` hold one partition, the newest first. Files are checked only while there is another choice.
std::optional<proto::ObjectHeader> choose_object(const StoreContext& context,
                                                 const std::vector<const proto::LiveObject*>& objects) {
  for (const proto::LiveObject* object : objects) {
    try {
      proto::ObjectHeader header = read_object_header(context.directory, object->object_id());
      if (object != objects.back()) Snapshot(context, {}, header.schema(), {&header.entry()}).check_files();
      return header;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kDataLoss) throw;
    }
  }
  return std::nullopt;
}

// Returns why `view` cannot serve `selection`, or an empty string.
std::string try_resolve(const StoreContext& context, const proto::SiteView& view, const proto::SiteVersion& selection,
                        ResolvedSelection& resolved) {
  std::map<PartitionNumber, std::vector<const proto::LiveObject*>> objects;
  for (const proto::LiveObject& live : view.live_objects()) {
    auto& copies = objects[live.partition_number()];
    copies.insert(live.is_superseded() ? copies.end() : copies.begin(), &live);
  }
  resolved = {.schema = view.schema(), .watermark = view.watermark()};
  std::vector<PartitionNumber> missing_numbers;
  std::uint64_t row_count = 0;
  for (const PartitionNumber number : decode_partition_runs(selection.partition_runs(), kMaxPartitionCount)) {
    std::optional<proto::ObjectHeader> header = choose_object(context, objects[number]);
    if (!header) {
      missing_numbers.push_back(number);
      continue;
    }
    // The site's columns may have changed since a partition was removed.
    if (!objects[number].front()->is_current() && header->entry().row_count() > 0) resolved.schema = header->schema();
    if (objects[number].front()->has_float32_digest())
      header->mutable_entry()->set_digest(header->entry().float32_digest());
    row_count += header->entry().row_count();
    resolved.partitions.push_back(std::move(*header->mutable_entry()));
  }
  std::ranges::sort(resolved.partitions, {}, &proto::PartitionEntry::name);
  if (!missing_numbers.empty()) {
    return fmt::format("it lacks the partitions with numbers {}{}, and has row_count={}, expected {}",
                       fmt::join(missing_numbers | std::views::take(kMaxReportedNumberCount), ","),
                       missing_numbers.size() > kMaxReportedNumberCount ? ",..." : "", row_count,
                       selection.row_count());
  }
  for (const proto::PartitionEntry& entry : resolved.partitions) {
    if (entry.row_count() == 0 || entry.layout().dimension() == resolved.schema.dimension()) continue;
    return fmt::format("partition={} has dimension={}, expected {}", entry.name(), entry.layout().dimension(),
                       resolved.schema.dimension());
  }
  const std::string digest = compute_list_digest(resolved.list_partitions());
  if (digest == selection.digest() || (resolved.partitions.empty() && selection.row_count() == 0)) return {};
  return fmt::format("its partitions have digest={}, expected {}", format_digest(digest),
                     format_digest(selection.digest()));
}

}  // namespace

PartitionList ResolvedSelection::list_partitions() const {
  return {std::from_range, partitions | std::views::transform([](const auto& entry) { return &entry; })};
}

ResolvedSelection resolve_selection(const StoreContext& context, const proto::SiteVersion& selection,
                                    const CatalogClientFactory& open_catalog) {
  ResolvedSelection resolved;
  std::optional<proto::SiteView> view = read_site_view(context);
  if (view && view->watermark().index() > 0 && try_resolve(context, *view, selection, resolved).empty())
    return resolved;

  const DatasetListing listing = context.directory.list_files();
  check_files_known(context.directory, listing);
  // A first ingest writes the view before any object.
  view = read_site_view(context).value_or(proto::SiteView());
  if (!listing.objects.empty()) {
    proto::CatalogRequest request;
    *request.mutable_listing()->mutable_watermark() = view->watermark();
    for (const std::uint64_t object_id : std::views::keys(listing.objects)) {
      request.mutable_listing()->add_object_ids(object_id);
    }
    const proto::CatalogReply reply = open_catalog(context.dataset, context.site)->send_request(request);
    *view->mutable_live_objects() = reply.live_objects();
    *view->mutable_schema() = reply.schema();
  }
  const std::string failure = try_resolve(context, *view, selection, resolved);
  if (failure.empty()) return resolved;
  throw Error(ErrorCode::kUnavailable,
              "directory {} cannot serve version={} of dataset={:?} at site={}: {}; use a holder that `coreset "
              "partitions` lists, or ingest them here",
              context.directory.get_path().parent_path().string(), selection.version(), context.dataset, context.site,
              failure);
}

}  // namespace coreset
