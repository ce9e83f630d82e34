#include "catalog/commands/imported_checksums.h"

#include <algorithm>
#include <ranges>

namespace coreset {
namespace {

// Another holder may lack the permission to change the site's records.
bool needs_checksums(const RequestContext& context, const PartitionState& partition) {
  return context.holder == context.site && partition.description.row_set_hash().empty() &&
         partition.description.row_count() > 0 && partition.files.has_names() && partition.files.has_checksums() &&
         partition.files.get_float32_set_checksum() == 0;
}

}  // namespace

void request_imported_checksums(const CatalogState& state, const RequestContext& context, const DiskComparison& disk,
                                proto::CatalogReply& reply) {
  const SiteState& site = get_request_site(state, context);
  for (const ListedObject& object : disk.objects) {
    if (object.partition_number == 0 || !object.is_complete || object.is_damaged) continue;
    const PartitionState& partition = site.get_partition(object.partition_number);
    if (!needs_checksums(context, partition)) continue;
    proto::ObjectChecksums& request = *reply.add_checksum_requests();
    request.set_object_id(object.object_id);
    for (const auto& file : partition.files.view_checksums()) request.add_files()->set_row_count(file.row_count());
  }
}

proto::CatalogEntry plan_imported_checksums(const CatalogState& state, const RequestContext& context,
                                            const proto::ObjectChecksums& checksums) {
  if (checksums.files().empty()) return {};
  const PartitionState* partition = get_request_site(state, context).find_bound_partition(checksums.object_id());
  if (partition == nullptr || !needs_checksums(context, *partition)) return {};
  proto::CatalogPartition description = describe_with_files(*partition);
  const auto get_row_count = &proto::PartitionFile::row_count;
  if (!std::ranges::equal(description.files(), checksums.files(), {}, get_row_count, get_row_count)) return {};
  for (auto [file, computed] : std::views::zip(*description.mutable_files(), checksums.files())) {
    file.set_float32_set_checksum(computed.float32_set_checksum());
    file.set_feature_set_checksum(computed.feature_set_checksum());
  }
  proto::CatalogEntry entry;
  proto::SiteChange& change = *entry.add_site_changes();
  change.set_dataset(context.dataset);
  change.set_site(context.site);
  *change.add_added_partitions() = std::move(description);
  return entry;
}

}  // namespace coreset
