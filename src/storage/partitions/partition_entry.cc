#include "storage/partitions/partition_entry.h"

#include <fmt/ranges.h>

#include <span>

#include "base/bytes.h"
#include "base/hash.h"
#include "base/object_uri.h"
#include "base/partition_order.h"
#include "storage/partitions/source_file.h"

namespace coreset {
namespace {

std::uint64_t compute_source_checksum(const proto::SourceFile& file) {
  if (file.change_time_ns() == 0 && !is_object_uri(file.path())) return 0;
  return compute_checksum(
      fmt::format("{} {} {} {}", file.size_bytes(), file.inode(), file.change_time_ns(), get_source_name(file)));
}

}  // namespace

std::string format_digest(std::string_view digest) {
  return fmt::format("{:02x}", fmt::join(std::as_bytes(std::span(digest)), ""));
}

std::string make_unnamed_partition_name(std::uint64_t number) { return make_append_name({}, number); }

std::string compute_partition_digest(const proto::PartitionLayout& layout) {
  std::string bytes;
  append_value(bytes, layout.dimension());
  append_value(bytes, layout.attribute_checksum());
  for (const proto::RowRun& run : layout.runs()) bytes += run.digest();
  return compute_digest(bytes);
}

std::string compute_list_digest(const PartitionList& partitions) {
  return compute_partition_list_digest(
      partitions | std::views::transform([](const auto* entry) -> const proto::PartitionEntry& { return *entry; }));
}

std::uint64_t compute_feature_name_checksum(const proto::DatasetSchema& schema) {
  std::uint64_t checksum = 0;
  for (const std::string& name : schema.feature_names()) checksum = compute_checksum(name, checksum);
  return checksum;
}

void summarize_partitions(const PartitionList& partitions, proto::SiteVersion& version) {
  version.set_partition_count(static_cast<std::uint32_t>(partitions.size()));
  version.clear_row_count();
  version.clear_total_weight();
  version.clear_max_magnitude();
  for (const proto::PartitionEntry* partition : partitions) {
    version.set_row_count(version.row_count() + partition->row_count());
    version.set_total_weight(version.total_weight() + partition->total_weight());
    version.set_max_magnitude(std::max(version.max_magnitude(), partition->max_magnitude()));
  }
}

proto::CatalogPartition describe_partition(const proto::PartitionEntry& entry) {
  proto::CatalogPartition partition;
  partition.set_name(entry.name());
  partition.set_digest(entry.digest());
  partition.set_float32_digest(entry.float32_digest());
  partition.set_row_set_hash(entry.row_set_hash());
  partition.set_row_count(entry.row_count());
  partition.set_max_magnitude(entry.max_magnitude());
  partition.set_total_weight(entry.total_weight());
  for (const proto::Extent& extent : entry.layout().extents()) {
    proto::PartitionFile& file = *partition.add_files();
    file.set_name(extent.name());
    file.set_row_count(extent.row_count());
    if (extent.row_count() == 0) continue;
    file.set_feature_checksum(extent.feature_checksum());
    file.set_byte_checksum(extent.byte_checksum());
    file.set_row_set_checksum(extent.row_set_checksum());
    file.set_feature_set_checksum(extent.feature_set_checksum());
    file.set_id_set_checksum(extent.id_set_checksum());
    file.set_float32_set_checksum(extent.float32_set_checksum());
    const proto::SourceFile& source = get_source_file(extent);
    file.set_source_checksum(compute_source_checksum(source));
    if (!source.path().empty()) file.set_path_checksum(compute_checksum(get_source_name(source)));
    if (entry.layout().id_type() != 0) {
      file.set_id_file_checksum(extent.content_checksum());
    } else {
      file.set_row_file_checksum(extent.content_checksum());
    }
  }
  return partition;
}

}  // namespace coreset
