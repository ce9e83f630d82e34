#include "storage/partitions/object_files.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "base/object_uri.h"
#include "formats/row_reader.h"
#include "storage/partitions/partition_entry.h"

namespace coreset {
namespace {

constexpr std::size_t kDigestSizeBytes = sizeof(XXH128_canonical_t);
// Together these keep offset + row_count * stride below 2^63.
constexpr std::uint64_t kMaxRowCount = std::uint64_t{1} << 38;
constexpr std::uint64_t kMaxStrideBytes = std::uint64_t{1} << 23;
constexpr std::uint64_t kMaxOffsetBytes = std::uint64_t{1} << 61;

[[noreturn]] void refuse_file(std::string_view file_name, std::string_view reason) {
  throw Error(ErrorCode::kDataLoss, "cannot read {}: {}", file_name, reason);
}

std::string encode_file(std::string_view format, const google::protobuf::MessageLite& message) {
  const std::string bytes = std::string(format) + message.SerializeAsString();
  return bytes + compute_digest(bytes);
}

template <typename Message>
Message decode_file(std::string_view bytes, std::string_view format, std::string_view file_name) {
  if (bytes.size() < format.size() + kDigestSizeBytes) {
    refuse_file(file_name,
                fmt::format("size_bytes={}, expected at least {}", bytes.size(), format.size() + kDigestSizeBytes));
  }
  const std::string_view body = bytes.substr(0, bytes.size() - kDigestSizeBytes);
  if (const std::string digest = compute_digest(body); !bytes.ends_with(digest)) {
    refuse_file(file_name,
                fmt::format("digest={}, expected {}", format_digest(digest), format_digest(bytes.substr(body.size()))));
  }
  if (!body.starts_with(format)) {
    refuse_file(file_name, fmt::format("format={:?}, expected {:?}; use the release that wrote it",
                                       body.substr(0, format.size()), format));
  }
  Message message;
  if (!message.ParseFromString(body.substr(format.size()))) refuse_file(file_name, "the message is malformed");
  return message;
}

bool is_valid_extent(const proto::Extent& extent, std::uint64_t dimension) {
  if (extent.row_count() > kMaxRowCount || extent.displaced_row_count() > extent.row_count()) return false;
  if (extent.has_registered()) {
    const proto::SourceFile& file = extent.registered();
    if (extent.row_count() == 0 || !(file.path().starts_with('/') || is_object_uri(file.path()))) return false;
    if (file.row_stride_bytes() == 0) return std::ranges::is_sorted(file.row_group_ends());
    return !is_object_uri(file.path()) && file.offset_bytes() <= kMaxOffsetBytes && is_value_type(file.value_type()) &&
           file.row_stride_bytes() >= dimension * get_value_size_bytes(static_cast<ValueType>(file.value_type())) &&
           file.row_stride_bytes() <= kMaxStrideBytes;
  }
  return extent.row_count() == 0 || extent.has_generator() ||
         (extent.has_copy_offset_bytes() && extent.copy_offset_bytes() <= kMaxOffsetBytes);
}

bool is_valid_schema(const proto::DatasetSchema& schema) {
  return schema.dimension() <= kMaxStoredDimension && schema.id_type() <= static_cast<std::uint32_t>(IdType::kString);
}

// Returns the name of an invalid field, or an empty string.
std::string_view find_invalid_field(const proto::ObjectHeader& header) {
  if (!is_valid_schema(header.schema())) return "schema";
  const std::uint32_t dimension = header.schema().dimension();
  const proto::PartitionEntry& entry = header.entry();
  if (entry.name().empty()) return "name";
  if (entry.row_count() > (dimension == 0 ? 0 : kMaxRowCount)) return "row_count";
  if (!std::isfinite(entry.max_magnitude()) || entry.max_magnitude() < 0) return "max_magnitude";
  if (!entry.has_layout()) return "layout";
  const proto::PartitionLayout& layout = entry.layout();
  if (entry.row_count() > 0 && layout.dimension() != dimension) return "dimension";
  if (layout.id_type() > static_cast<std::uint32_t>(IdType::kString)) return "id_type";
  if (!is_value_type(layout.copied_value_type())) return "copied_value_type";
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
    if (!is_valid_extent(extent, dimension) || extent.row_count() > row_count) return "extents";
    row_count -= extent.row_count();
  }
  return row_count == 0 ? "" : "extents";
}

void write_synced_file(FileSystem& file_system, const std::filesystem::path& path, std::string_view bytes) {
  file_system.remove_file(path);
  const std::unique_ptr<File> file = file_system.create_file(path);
  file->write_at(0, bytes);
  file->sync_contents();
}

void replace_file(FileSystem& file_system, const std::filesystem::path& path, std::string_view bytes) {
  const std::filesystem::path temporary_path = path.string() + std::string(kTemporaryExtension);
  write_synced_file(file_system, temporary_path, bytes);
  file_system.rename_file(temporary_path, path);
  file_system.sync_directory(path.parent_path());
}

// Returns nothing if the file that `read_file` decodes is missing or damaged.
template <typename Reader>
std::optional<std::invoke_result_t<Reader>> try_read_file(const Reader& read_file) {
  try {
    return read_file();
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kDataLoss) {
      spdlog::warn("ignoring a damaged file: {}", error.what());
    } else if (error.get_code() != ErrorCode::kNotFound) {
      throw;
    }
    return std::nullopt;
  }
}

}  // namespace

std::string encode_object_header(const proto::ObjectHeader& header) { return encode_file(kObjectHeaderFormat, header); }

std::string encode_view(const proto::SiteView& view) { return encode_file(kViewFormat, view); }

proto::ObjectHeader decode_object_header(std::string_view bytes, std::string_view file_name) {
  auto header = decode_file<proto::ObjectHeader>(bytes, kObjectHeaderFormat, file_name);
  if (const std::string_view field = find_invalid_field(header); !field.empty()) {
    refuse_file(file_name, fmt::format("field {} is out of range", field));
  }
  return header;
}

proto::SiteView decode_view(std::string_view bytes, std::string_view file_name) {
  auto view = decode_file<proto::SiteView>(bytes, kViewFormat, file_name);
  if (!is_valid_schema(view.schema())) refuse_file(file_name, "field schema is out of range");
  return view;
}

proto::ObjectHeader read_object_header(const DatasetDirectory& directory, std::uint64_t object_id) {
  const std::string path = directory.get_data_path(object_id, kHeaderExtension);
  try {
    proto::ObjectHeader header = decode_object_header(read_whole_file(directory.get_file_system(), path), path);
    if (header.entry().file_id() == object_id) return header;
    refuse_file(path, fmt::format("file_id={:016x}, expected {:016x}", header.entry().file_id(), object_id));
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
    refuse_file(path, "the file is missing");
  }
}

void write_object_header(const DatasetDirectory& directory, const proto::ObjectHeader& header) {
  write_synced_file(directory.get_file_system(), directory.get_data_path(header.entry().file_id(), kHeaderExtension),
                    encode_object_header(header));
}

std::optional<proto::SiteView> read_view(const DatasetDirectory& directory) {
  const std::string path = directory.get_path() / kViewFileName;
  return try_read_file([&] { return decode_view(read_whole_file(directory.get_file_system(), path), path); });
}

void write_view(const DatasetDirectory& directory, const proto::SiteView& view) {
  replace_file(directory.get_file_system(), directory.get_path() / kViewFileName, encode_view(view));
}

std::optional<proto::DirectoryMarker> read_marker(FileSystem& file_system, const std::filesystem::path& store_directory,
                                                  FileStatus& status) {
  const std::string path = store_directory / kMarkerFileName;
  return try_read_file([&] {
    const std::unique_ptr<File> file = file_system.open_file(path);
    status = file->get_status();
    std::string bytes(status.size_bytes, '\0');
    file->read_at(0, bytes);
    return decode_file<proto::DirectoryMarker>(bytes, kMarkerFormat, path);
  });
}

void write_marker(FileSystem& file_system, const std::filesystem::path& store_directory,
                  const proto::DirectoryMarker& marker) {
  const std::filesystem::path path = store_directory / kMarkerFileName;
  try {
    replace_file(file_system, path, encode_file(kMarkerFormat, marker));
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kResourceExhausted) throw;
    // An outdated marker would refuse the commands that free space.
    file_system.remove_file(path);
    replace_file(file_system, path, encode_file(kMarkerFormat, marker));
  }
}

}  // namespace coreset
