#include "storage/partitions/manifest_file.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "formats/row_reader.h"
#include "storage/partitions/manifest.h"

namespace coreset {
namespace {

constexpr std::size_t kDigestSizeBytes = sizeof(XXH128_canonical_t);
// Together these keep offset + row_count * stride below 2^63.
constexpr std::uint64_t kMaxRowCount = std::uint64_t{1} << 38;
constexpr std::uint64_t kMaxStrideBytes = std::uint64_t{1} << 23;
constexpr std::uint64_t kMaxOffsetBytes = std::uint64_t{1} << 61;

[[noreturn]] void refuse_manifest(std::string_view file_name, std::string_view reason) {
  throw Error(ErrorCode::kDataLoss, "cannot read manifest {}: {}", file_name, reason);
}

// Returns the file's digest.
std::string parse_manifest(std::string_view bytes, std::string_view header, std::string_view file_name,
                           google::protobuf::MessageLite& message) {
  if (bytes.size() < header.size() + kDigestSizeBytes) {
    refuse_manifest(file_name, fmt::format("size_bytes={}, expected at least {}; restore it from a backup",
                                           bytes.size(), header.size() + kDigestSizeBytes));
  }
  const std::string_view body = bytes.substr(0, bytes.size() - kDigestSizeBytes);
  std::string digest = compute_digest(body);
  if (!bytes.ends_with(digest)) {
    refuse_manifest(file_name, fmt::format("digest={}, expected {}; restore it from a backup", format_digest(digest),
                                           format_digest(bytes.substr(body.size()))));
  }
  if (!body.starts_with(header)) {
    refuse_manifest(file_name, fmt::format("format={:?}, expected {:?}; use the release that wrote it",
                                           body.substr(0, header.size()), header));
  }
  if (!message.ParseFromString(body.substr(header.size()))) refuse_manifest(file_name, "the message is malformed");
  return digest;
}

bool is_valid_extent(const proto::Extent& extent, std::uint64_t row_size_bytes) {
  if (extent.row_count() > kMaxRowCount || extent.displaced_row_count() > extent.row_count()) return false;
  if (extent.has_registered()) {
    const proto::SourceFile& file = extent.registered();
    if (extent.row_count() == 0 || !file.path().starts_with('/')) return false;
    if (file.row_stride_bytes() == 0) return std::ranges::is_sorted(file.row_group_ends());
    return file.offset_bytes() <= kMaxOffsetBytes && file.row_stride_bytes() >= row_size_bytes &&
           file.row_stride_bytes() <= kMaxStrideBytes;
  }
  return extent.row_count() == 0 || extent.has_generator() ||
         (extent.has_copy_offset_bytes() && extent.copy_offset_bytes() <= kMaxOffsetBytes);
}

// Both return the name of an invalid field, or an empty string.
std::string_view find_invalid_field(const proto::PartitionEntry& entry, std::uint32_t dimension) {
  if (entry.name().empty()) return "name";
  if (entry.row_count() > (dimension == 0 ? 0 : kMaxRowCount)) return "row_count";
  if (!std::isfinite(entry.max_magnitude()) || entry.max_magnitude() < 0) return "max_magnitude";
  if (!entry.has_layout()) return "";
  const proto::PartitionLayout& layout = entry.layout();
  if (entry.row_count() > 0 && layout.dimension() != dimension) return "dimension";
  if (layout.id_type() > static_cast<std::uint32_t>(IdType::kString)) return "id_type";
  if (!layout.column_rounding().empty() && std::cmp_not_equal(layout.column_rounding_size(), dimension)) {
    return "column_rounding";
  }
  std::uint64_t row_count = 0;
  for (const proto::RowRun& run : layout.runs()) {
    if (run.row_count() != std::min<std::uint64_t>(kRunRowCount, entry.row_count() - row_count)) return "runs";
    row_count += run.row_count();
  }
  if (row_count != entry.row_count()) return "runs";
  for (const proto::Extent& extent : layout.extents()) {
    if (!is_valid_extent(extent, dimension * sizeof(float)) || extent.row_count() > row_count) return "extents";
    row_count -= extent.row_count();
  }
  return row_count == 0 ? "" : "extents";
}

std::string_view find_invalid_field(const proto::Manifest& manifest) {
  if (manifest.schema().dimension() > kMaxStoredDimension) return "dimension";
  if (manifest.schema().id_type() > static_cast<std::uint32_t>(IdType::kString)) return "id_type";
  const proto::PartitionEntry* previous = nullptr;
  for (const proto::PartitionEntry& entry : manifest.partitions()) {
    if (previous != nullptr && previous->name() >= entry.name() &&
        (previous->name() > entry.name() || previous->removed_version() == 0 ||
         previous->removed_version() > entry.added_version())) {
      return "partitions";
    }
    if (entry.added_version() == 0 ||
        std::max({entry.added_version(), entry.removed_version(), entry.purge_command_version(),
                  entry.reingested_version()}) > get_newest_version(manifest)) {
      return "added_version";
    }
    if (const auto field = find_invalid_field(entry, manifest.schema().dimension()); !field.empty()) return field;
    previous = &entry;
  }
  return "";
}

void validate_manifest(const proto::Manifest& manifest, std::string_view file_name) {
  if (const std::string_view field = find_invalid_field(manifest); !field.empty()) {
    refuse_manifest(file_name, fmt::format("field {} is out of range", field));
  }
}

proto::PartitionEntry convert_rows(const proto::ManifestFormat1& source) {
  proto::PartitionEntry entry;
  proto::PartitionLayout& layout = *entry.mutable_layout();
  layout.set_dimension(source.dimension());
  layout.set_id_type(source.id_type());
  *layout.mutable_extents() = source.extents();
  *layout.mutable_runs() = source.runs();
  layout.set_attribute_checksum(source.id_checksum());
  entry.set_digest(compute_partition_digest(layout));
  for (const proto::RowRun& run : source.runs()) entry.set_row_count(entry.row_count() + run.row_count());
  // An upper bound, since format 1 has only that of the whole version.
  entry.set_max_magnitude(source.max_magnitude());
  entry.set_total_weight(static_cast<double>(entry.row_count()));
  entry.set_file_id(source.file_id());
  entry.set_added_version(source.version());
  return entry;
}

}  // namespace

std::string encode_manifest(const proto::Manifest& manifest) {
  const std::string bytes = std::string(kManifestHeader) + manifest.SerializeAsString();
  return bytes + compute_digest(bytes);
}

proto::Manifest decode_manifest(std::string_view bytes, std::string_view file_name) {
  proto::Manifest manifest;
  std::string_view header = kManifestHeader;
  for (const std::string_view earlier_header :
       {kFormat2ManifestHeader, kFormat3ManifestHeader, kFormat4ManifestHeader}) {
    if (bytes.starts_with(earlier_header)) header = earlier_header;
  }
  parse_manifest(bytes, header, file_name, manifest);
  validate_manifest(manifest, file_name);
  return manifest;
}

void ManifestMigration::add_version(std::string_view bytes, std::string_view file_name, bool is_collected) {
  proto::ManifestFormat1 source;
  const std::string digest = parse_manifest(bytes, kFormat1ManifestHeader, file_name, source);
  const std::string parent_digest(manifest_.versions().empty() ? "" : manifest_.versions().rbegin()->digest());
  if (source.version() != get_newest_version(manifest_) + 1 || source.parent_digest() != parent_digest) {
    refuse_manifest(file_name, fmt::format("version={} and parent_digest={}, expected {} and {}; restore its directory "
                                           "from a backup",
                                           source.version(), format_digest(source.parent_digest()),
                                           get_newest_version(manifest_) + 1, format_digest(parent_digest)));
  }
  manifest_.set_dataset(source.dataset());
  manifest_.set_store_id(source.store_id());
  manifest_.set_migrated_version_count(source.version());
  proto::DatasetSchema& schema = *manifest_.mutable_schema();
  schema.set_dimension(source.dimension());
  schema.set_id_type(source.id_type());
  *schema.mutable_feature_names() = source.feature_names();
  schema.set_feature_name_checksum(compute_feature_name_checksum(schema));

  proto::VersionEntry& version = *manifest_.add_versions();
  version.set_digest(digest);
  version.set_commit_unix_ms(source.commit_unix_ms());
  version.set_is_replacement(source.version() > 1 && source.base_version() == source.version());
  if (version.is_replacement()) {
    for (proto::PartitionEntry& entry :
         *manifest_.mutable_partitions() | std::views::reverse | std::views::take(current_partition_count_)) {
      entry.set_removed_version(source.version());
    }
    current_partition_count_ = 0;
    current_row_count_ = 0;
  }
  PartitionList added;
  if (!source.runs().empty()) {
    proto::PartitionEntry& entry = *manifest_.add_partitions() = convert_rows(source);
    entry.set_name(make_unnamed_partition_name(++current_partition_count_));
    if (is_collected) discard_layout(entry);
    current_row_count_ += entry.row_count();
    added.push_back(&entry);
  }
  if (current_row_count_ != source.total_row_count()) {
    refuse_manifest(file_name, "field total_row_count is out of range");
  }
  if (source.key().empty()) return;
  version.set_key(source.key());
  version.set_input_digest(compute_input_digest(added));
}

proto::Manifest ManifestMigration::finish_manifest(std::string_view file_name) {
  std::ranges::stable_sort(*manifest_.mutable_partitions(), {}, &proto::PartitionEntry::name);
  validate_manifest(manifest_, file_name);
  return std::move(manifest_);
}

}  // namespace coreset
