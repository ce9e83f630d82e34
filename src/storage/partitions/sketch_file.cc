#include "storage/partitions/sketch_file.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"

namespace coreset {
namespace {

// The file is this line padded with zeros, a checksum that ends at kBodyOffset, the sketches, and the row checksums.
constexpr std::string_view kHeader = "coreset sketch 1\n";
constexpr std::size_t kBodyOffset = 64;

using RowChecksum = std::uint32_t;

bool has_row_checksums(const proto::Manifest& manifest) {
  return !std::ranges::all_of(manifest.extents(), &proto::Extent::has_generator);
}

// The checksum also covers what the body was computed from, so that another segment's file is refused.
std::uint64_t compute_checksum_seed(const proto::Manifest& manifest, std::string_view segment_digest) {
  return compute_checksum(
      segment_digest, compute_checksum(std::array<std::uint64_t, 2>{manifest.dimension(), manifest.projection_seed()}));
}

std::string make_header(std::uint64_t sketch_checksum, std::string_view row_checksums) {
  std::string header(kHeader);
  header.resize(kBodyOffset - sizeof(sketch_checksum));
  append_value(header, compute_checksum(row_checksums, sketch_checksum));
  return header;
}

std::string_view find_row_checksums(std::string_view bytes, const proto::Manifest& manifest,
                                    const proto::Segment& segment) {
  const std::size_t size_bytes = has_row_checksums(manifest) ? segment.row_count() * sizeof(RowChecksum) : 0;
  if (bytes.size() < kBodyOffset + size_bytes) {
    throw Error(ErrorCode::kDataLoss, "sketch file has size_bytes={}, expected at least {}", bytes.size(),
                kBodyOffset + size_bytes);
  }
  return bytes.substr(bytes.size() - size_bytes);
}

std::string_view find_sketches(std::string_view bytes, std::string_view row_checksums) {
  return bytes.substr(kBodyOffset, bytes.size() - kBodyOffset - row_checksums.size());
}

bool has_valid_header(std::string_view bytes, std::string_view row_checksums, const proto::Manifest& manifest,
                      const proto::Segment& segment) {
  const std::uint64_t sketch_checksum =
      compute_checksum(find_sketches(bytes, row_checksums), compute_checksum_seed(manifest, segment.digest()));
  return bytes.starts_with(make_header(sketch_checksum, row_checksums));
}

std::string_view verify_sketches(std::string_view bytes, std::string_view row_checksums,
                                 const proto::Manifest& manifest, const proto::Segment& segment) {
  if (!has_valid_header(bytes, row_checksums, manifest, segment)) {
    throw Error(ErrorCode::kDataLoss, "sketch file has a wrong checksum or a format other than {:?}", kHeader);
  }
  return find_sketches(bytes, row_checksums);
}

}  // namespace

SketchFile::SketchFile(File& file, const proto::Manifest& manifest, const proto::Segment& segment)
    : verified_status_(file.get_status()),
      region_(file.map_contents()),
      row_checksums_(find_row_checksums(view_bytes(region_->get_bytes()), manifest, segment)),
      sketches_(verify_sketches(view_bytes(region_->get_bytes()), row_checksums_, manifest, segment)) {
  if (sketches_.get_row_count() != segment.row_count()) {
    throw Error(ErrorCode::kDataLoss, "sketch file has row_count={}, expected {}", sketches_.get_row_count(),
                segment.row_count());
  }
}

bool SketchFile::is_checksum_valid(const proto::Manifest& manifest, const proto::Segment& segment) const {
  return has_valid_header(view_bytes(region_->get_bytes()), row_checksums_, manifest, segment);
}

bool SketchFile::is_row_intact(std::size_t row_index, std::span<const float> row) const {
  if (row_checksums_.empty()) return true;
  RowChecksum expected = 0;
  std::memcpy(&expected, &row_checksums_[row_index * sizeof(expected)], sizeof(expected));
  return static_cast<RowChecksum>(compute_checksum(row)) == expected;
}

void write_sketch_file(File& file, const proto::Manifest& manifest, const SegmentScan& scan) {
  XXH3_state_t checksum_state{};
  XXH3_64bits_reset_withSeed(&checksum_state, compute_checksum_seed(manifest, scan.digest));
  std::uint64_t offset = kBodyOffset;
  write_sketch_segment(scan.sketches, manifest.dimension(), [&](std::string_view bytes) {
    XXH3_64bits_update(&checksum_state, bytes.data(), bytes.size());
    file.write_at(offset, bytes);
    offset += bytes.size();
  });
  Buffer<RowChecksum> row_checksums;
  if (has_row_checksums(manifest)) row_checksums.assign(scan.row_checksums.begin(), scan.row_checksums.end());
  file.write_at(offset, view_bytes(row_checksums));
  file.write_at(0, make_header(XXH3_64bits_digest(&checksum_state), view_bytes(row_checksums)));
}

}  // namespace coreset
