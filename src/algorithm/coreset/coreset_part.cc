#include "algorithm/coreset/coreset_part.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <tuple>

#include "algorithm/plan/job_plan.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "base/weak_cache.h"

namespace coreset {
namespace {

// The initial centers, and one per sketch cell.
constexpr std::size_t kMaxAnchorCount = 4 * kMaxCenterCount;
constexpr std::size_t kMaxAnchorValueCount = std::size_t{1} << 31;

void check_anchor_count(MatrixView predictions, std::size_t anchor_count, std::size_t dimension) {
  check_argument(anchor_count >= predictions.row_count && anchor_count <= kMaxAnchorCount && dimension > 0 &&
                     anchor_count * dimension <= kMaxAnchorValueCount,
                 "cannot use anchor_count={} of dimension={}: expected {} to {} anchors", anchor_count, dimension,
                 predictions.row_count, kMaxAnchorCount);
}

Matrix pad_predictions(MatrixView predictions, std::size_t anchor_count, std::size_t dimension) {
  check_anchor_count(predictions, anchor_count, dimension);
  Matrix padded(anchor_count, dimension, 0);
  std::ranges::copy(predictions.get_values(), padded.get_mutable_view().data);
  return padded;
}

proto::RegionHeader check_header(proto::RegionHeader header) {
  check_argument(header.format_version() >= 1 && header.format_version() <= kRegionFormatVersion,
                 "cannot read a region's rows: format_version={}, expected 1 to {}; upgrade this program",
                 header.format_version(), kRegionFormatVersion);
  return header;
}

// The headers of a job's regions have the same initial centers.
std::shared_ptr<const Matrix> share_initial_centers(const proto::RegionHeader& header) {
  static WeakCache<std::pair<std::uint64_t, std::size_t>, Matrix> shared_centers;
  const proto::EncodedAnchors& encoded = header.initial_centers();
  return shared_centers.share_value(
      {compute_checksum(encoded.differences(), encoded.anchor_count()), header.dimension()},
      [&] { return std::make_shared<Matrix>(decode_anchors(encoded, header.dimension())); });
}

PackedDifferences pack_anchors(const proto::EncodedAnchors& encoded, MatrixView predictions) {
  check_anchor_count(predictions, encoded.anchor_count(), predictions.dimension);
  if (encoded.anchor_count() > 0) return {encoded.differences(), encoded.anchor_count(), predictions};
  return {encode_anchors(predictions, {}).differences(), 0, predictions};
}

struct RowLocation {
  std::uint32_t owner = 0;  // 1 plus the index of the part, or 0 for none.
  std::uint32_t row = 0;

  auto operator<=>(const RowLocation&) const = default;
};

// Returns for each of `cached_hashes` a row of `parts` with that hash, and no row twice.
std::vector<RowLocation> match_rows(std::span<const PartRows> parts, std::span<const std::uint64_t> cached_hashes) {
  if (cached_hashes.empty()) return {};
  std::vector<std::pair<std::uint64_t, RowLocation>> rows;
  for (const auto [index, part] : std::views::enumerate(parts)) {
    for (std::uint32_t row = 0; row < part.hashes.size(); ++row)
      rows.emplace_back(part.hashes[row], RowLocation{static_cast<std::uint32_t>(index + 1), row});
  }
  std::vector<std::pair<std::uint64_t, std::size_t>> cached;
  cached.reserve(cached_hashes.size());
  for (const std::uint64_t hash : cached_hashes) cached.emplace_back(hash, cached.size());
  std::ranges::sort(rows);
  std::ranges::sort(cached);
  std::vector<RowLocation> locations(cached.size());
  auto match = cached.begin();
  for (const auto& [hash, location] : rows) {
    while (match != cached.end() && match->first < hash) ++match;
    if (match != cached.end() && match->first == hash) locations[match++->second] = location;
  }
  return locations;
}

}  // namespace

void PartRows::sort_rows(std::uint32_t format_version) {
  hashes.resize(rows.get_row_count());
  for (std::size_t row = 0; row < hashes.size(); ++row) hashes[row] = rows.compute_hash(row);
  const auto get_key = [&](std::uint32_t row) {
    const auto [label, weight, stratum] = attributes.get_sort_key(row);
    return std::tuple(label, format_version == 1 ? hashes[row] : 0, weight, stratum, hashes[row]);
  };
  std::vector<std::uint32_t> order(std::from_range, std::views::iota(0UZ, hashes.size()));
  if (std::ranges::is_sorted(order, {}, get_key)) return;
  std::ranges::sort(order, {}, get_key);
  PartRows sorted{.rows = QuantizedRows(rows.get_dimension(), rows.get_seed())};
  std::vector<QuantizedRows::RowReference> references;
  for (const std::uint32_t row : order) {
    references.push_back({&rows, row});
    sorted.attributes.append_row(attributes, row);
    sorted.hashes.push_back(hashes[row]);
  }
  sorted.rows.append_scattered_rows(references);
  *this = std::move(sorted);
}

std::uint64_t PartRows::compute_digest() const { return compute_checksum(hashes); }

proto::EncodedAnchors encode_anchors(MatrixView anchors, std::span<const float> tolerances, MatrixView predictions) {
  Matrix decoded = pad_predictions(predictions, anchors.row_count, anchors.dimension);
  proto::EncodedAnchors encoded;
  encoded.set_anchor_count(anchors.row_count);
  encoded.set_differences(encode_differences(anchors, tolerances, 8 * sizeof(float), decoded.get_mutable_view()));
  return encoded;
}

Matrix decode_anchors(const proto::EncodedAnchors& encoded, std::size_t dimension, MatrixView predictions) {
  Matrix anchors = pad_predictions(predictions, encoded.anchor_count(), dimension);
  if (encoded.anchor_count() > 0) apply_differences(encoded.differences(), anchors.get_mutable_view());
  return anchors;
}

const proto::PartLayout& get_layout(const proto::RegionHeader& header) {
  return header.format_version() == 1 ? header.layout() : header.plan().layout();
}

PartCodec::PartCodec(proto::RegionHeader header)
    : header_(check_header(std::move(header))),
      initial_centers_(share_initial_centers(header_)),
      anchors_(pack_anchors(header_.anchors(), *initial_centers_)),
      quantizer_(header_.dimension(), header_.quantizer_seed()),
      new_row_coder_(quantizer_, get_anchors(), header_.row_model()),
      reused_row_coder_(quantizer_, get_anchors(), "") {}

void PartCodec::release_encoded_anchors() {
  // Clearing would keep their memory.
  delete header_.release_anchors();
  delete header_.release_initial_centers();
}

proto::EncodedPart PartCodec::encode_part(const PartRows& part, std::span<const std::uint32_t> reused_rows) const {
  RowAttributes attributes;
  std::vector<bool> is_reused(part.hashes.size());
  for (const std::uint32_t row : reused_rows) {
    attributes.append_row(part.attributes, row);
    is_reused[row] = true;
  }
  std::vector<QuantizedRows::RowReference> references;
  for (std::size_t row = 0; row < is_reused.size(); ++row) {
    if (is_reused[row]) continue;
    attributes.append_row(part.attributes, row);
    references.push_back({&part.rows, row});
  }
  proto::EncodedPart encoded;
  *encoded.mutable_attributes() = encode_attributes(attributes);
  encoded.set_reused_row_count(reused_rows.size());
  encoded.set_digest(part.compute_digest());
  if (references.empty()) return encoded;
  QuantizedRows new_rows;
  new_rows.append_scattered_rows(references);
  encoded.set_new_rows(new_row_coder_.encode_rows(new_rows, std::span(attributes.labels).subspan(reused_rows.size())));
  return encoded;
}

proto::PartsReply PartCodec::encode_parts(std::span<const PartRows> parts,
                                          std::span<const std::uint64_t> cached_hashes) const {
  std::vector<std::uint32_t> owners;
  std::vector<std::vector<std::uint32_t>> reused_rows(parts.size());
  for (const auto [owner, row] : match_rows(parts, cached_hashes)) {
    owners.push_back(owner);
    if (owner > 0) reused_rows[owner - 1].push_back(row);
  }
  proto::PartsReply reply;
  reply.set_cached_row_owners(compress_sequence(owners));
  for (std::size_t index = 0; index < parts.size(); ++index) reply.add_parts();
  run_parallel(parts.size(), [&](std::size_t index) {
    *reply.mutable_parts(static_cast<int>(index)) = encode_part(parts[index], reused_rows[index]);
  });
  return reply;
}

std::vector<proto::EncodedPart> PartCodec::complete_parts(proto::PartsReply reply,
                                                          const QuantizedRows& cached_rows) const {
  std::vector<proto::EncodedPart> parts(std::from_range, *reply.mutable_parts() | std::views::as_rvalue);
  std::vector<std::vector<QuantizedRows::RowReference>> references(parts.size() + 1);
  for (std::size_t row = 0; const std::uint32_t owner : decompress_sequence(
                                reply.cached_row_owners(), cached_rows.get_row_count(), references.size()))
    references[owner].push_back({&cached_rows, row++});
  run_parallel(parts.size(), [&](std::size_t index) {
    proto::EncodedPart& part = parts[index];
    const std::size_t row_count = references[index + 1].size();
    check_argument(part.reused_row_count() == row_count && row_count <= part.attributes().row_count(),
                   "cannot complete a part: reused_row_count={}, expected {} and at most row_count={}",
                   part.reused_row_count(), row_count, part.attributes().row_count());
    if (row_count == 0) return;
    const std::vector<std::uint32_t> labels =
        decompress_sequence(part.attributes().labels(), part.attributes().row_count(), get_anchors().row_count);
    QuantizedRows reused_rows;
    reused_rows.append_scattered_rows(references[index + 1]);
    part.set_reused_rows(reused_row_coder_.encode_rows(reused_rows, std::span(labels).first(row_count)));
  });
  return parts;
}

PartRows PartCodec::decode_part(const proto::EncodedPart& part) const {
  PartRows decoded{QuantizedRows(header_.dimension(), header_.quantizer_seed()),
                   decode_attributes(part.attributes(), get_anchors().row_count)};
  const std::span<const std::uint32_t> labels = decoded.attributes.labels;
  const std::size_t reused_row_count = part.reused_row_count();
  check_argument(reused_row_count <= labels.size(), "cannot decode a part: reused_row_count={}, expected at most {}",
                 reused_row_count, labels.size());
  if (reused_row_count > 0)
    decoded.rows = reused_row_coder_.decode_rows(part.reused_rows(), labels.first(reused_row_count));
  if (reused_row_count < labels.size()) {
    QuantizedRows new_rows = new_row_coder_.decode_rows(part.new_rows(), labels.subspan(reused_row_count));
    if (reused_row_count > 0) {
      decoded.rows.append_rows(new_rows);
    } else {
      decoded.rows = std::move(new_rows);
    }
  }
  decoded.sort_rows(header_.format_version());
  check_argument(decoded.compute_digest() == part.digest(), "cannot decode a part: digest={:016x}, expected {:016x}",
                 decoded.compute_digest(), part.digest());
  return decoded;
}

}  // namespace coreset
