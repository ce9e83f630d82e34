#include "storage/partitions/manifest.h"

#include <fmt/ranges.h>

#include <cmath>
#include <span>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"
#include "kernels/sketch/sketch_segment.h"

namespace coreset {
namespace {

// A manifest file is this line, the protobuf message, and the digest of both.
constexpr std::string_view kHeader = "coreset manifest 1\n";
constexpr std::size_t kDigestSizeBytes = sizeof(XXH128_canonical_t);
// Together these keep offset + row_count * stride below 2^63.
constexpr std::uint64_t kMaxRowCount = std::uint64_t{1} << 38;
constexpr std::uint64_t kMaxStrideBytes = std::uint64_t{1} << 23;
constexpr std::uint64_t kMaxOffsetBytes = std::uint64_t{1} << 61;

bool is_valid_extent(const proto::Extent& extent, std::uint64_t row_size_bytes) {
  if (extent.row_count() == 0 || extent.row_count() > kMaxRowCount) return false;
  if (extent.has_registered()) {
    const proto::RegisteredFile& file = extent.registered();
    return file.offset_bytes() <= kMaxOffsetBytes && file.row_stride_bytes() >= row_size_bytes &&
           file.row_stride_bytes() <= kMaxStrideBytes;
  }
  return extent.has_generator() || (extent.has_copy_offset_bytes() && extent.copy_offset_bytes() <= kMaxOffsetBytes);
}

// Returns the name of an invalid field, or an empty string.
std::string_view find_invalid_field(const proto::Manifest& manifest) {
  if (manifest.base_version() == 0 || manifest.base_version() > manifest.version()) return "base_version";
  if (manifest.dimension() == 0 || manifest.dimension() > kMaxStoredDimension) return "dimension";
  if (!std::isfinite(manifest.max_magnitude()) || manifest.max_magnitude() < 0) return "max_magnitude";
  if (!proto::Manifest::IdType_IsValid(manifest.id_type())) return "id_type";
  std::uint64_t row_count = 0;
  for (const proto::Segment& segment : manifest.segments()) {
    if (segment.row_count() == 0 || segment.row_count() > kMaxSegmentRowCount) return "segments";
    row_count += segment.row_count();
  }
  if (row_count > manifest.total_row_count() || manifest.total_row_count() > kMaxRowCount) return "total_row_count";
  for (const proto::Extent& extent : manifest.extents()) {
    if (!is_valid_extent(extent, manifest.dimension() * sizeof(float)) || extent.row_count() > row_count) {
      return "extents";
    }
    row_count -= extent.row_count();
  }
  return row_count == 0 ? "" : "extents";
}

}  // namespace

std::string format_digest(std::string_view digest) {
  return fmt::format("{:02x}", fmt::join(std::as_bytes(std::span(digest)), ""));
}

std::string encode_manifest(const proto::Manifest& manifest) {
  const std::string bytes = std::string(kHeader) + manifest.SerializeAsString();
  return bytes + compute_digest(bytes);
}

StoredManifest decode_manifest(std::string_view bytes, std::string_view file_name) {
  const auto make_error = [&](std::string_view reason) {
    return Error(ErrorCode::kDataLoss, "cannot read manifest {}: {}", file_name, reason);
  };
  if (bytes.size() < kHeader.size() + kDigestSizeBytes) {
    throw make_error(fmt::format("size_bytes={}, expected at least {}; restore it from a backup", bytes.size(),
                                 kHeader.size() + kDigestSizeBytes));
  }
  const std::string_view body = bytes.substr(0, bytes.size() - kDigestSizeBytes);
  StoredManifest manifest{.digest = compute_digest(body)};
  if (!bytes.ends_with(manifest.digest)) {
    throw make_error(fmt::format("digest={}, expected {}; restore it from a backup", format_digest(manifest.digest),
                                 format_digest(bytes.substr(body.size()))));
  }
  if (!body.starts_with(kHeader)) {
    throw make_error(fmt::format("format={:?}, expected {:?}; use the release that wrote it",
                                 body.substr(0, kHeader.size()), kHeader));
  }
  if (!manifest.contents.ParseFromString(body.substr(kHeader.size()))) throw make_error("the message is malformed");
  if (const std::string_view field = find_invalid_field(manifest.contents); !field.empty()) {
    throw make_error(fmt::format("field {} is out of range", field));
  }
  return manifest;
}

std::uint64_t count_added_rows(const proto::Manifest& manifest) {
  std::uint64_t row_count = 0;
  for (const proto::Extent& extent : manifest.extents()) row_count += extent.row_count();
  return row_count;
}

std::uint64_t compute_feature_name_checksum(const proto::Manifest& manifest) {
  std::uint64_t checksum = 0;
  for (const std::string& name : manifest.feature_names()) checksum = compute_checksum(name, checksum);
  return checksum;
}

proto::SiteVersion make_site_version(const StoredManifest& manifest) {
  const proto::Manifest& contents = manifest.contents;
  proto::SiteVersion version;
  version.set_store_id(contents.store_id());
  version.set_version(contents.version());
  version.set_digest(manifest.digest);
  version.set_row_count(contents.total_row_count());
  version.set_dimension(contents.dimension());
  version.set_commit_unix_ms(contents.commit_unix_ms());
  version.set_max_magnitude(contents.max_magnitude());
  version.set_projection_seed(contents.projection_seed());
  return version;
}

}  // namespace coreset
