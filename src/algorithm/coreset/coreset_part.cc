#include "algorithm/coreset/coreset_part.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "algorithm/plan/job_plan.h"
#include "base/error.h"
#include "base/hash.h"
#include "codec/difference_codec.h"

namespace coreset {
namespace {

// The initial centers, and one per sketch cell.
constexpr std::size_t kMaxAnchorCount = 4 * kMaxCenterCount;
constexpr std::size_t kMaxAnchorValueCount = std::size_t{1} << 31;

Matrix pad_predictions(MatrixView predictions, std::size_t anchor_count, std::size_t dimension) {
  check_argument(anchor_count >= predictions.row_count && anchor_count <= kMaxAnchorCount && dimension > 0 &&
                     anchor_count * dimension <= kMaxAnchorValueCount,
                 "cannot use anchor_count={} of dimension={}: expected {} to {} anchors", anchor_count, dimension,
                 predictions.row_count, kMaxAnchorCount);
  Matrix padded(anchor_count, dimension, 0);
  std::ranges::copy(predictions.get_values(), padded.get_mutable_view().data);
  return padded;
}

proto::RegionHeader check_header(proto::RegionHeader header) {
  check_argument(header.format_version() == kRegionFormatVersion,
                 "cannot read a region's rows: format_version={}, expected {}; upgrade this program",
                 header.format_version(), kRegionFormatVersion);
  for (const int count : {header.anchor_factors_size(), header.anchor_weights_size()}) {
    check_argument(std::cmp_equal(count, header.anchors().anchor_count()),
                   "cannot read a region's rows: a table has anchor_count={}, expected {}", count,
                   header.anchors().anchor_count());
  }
  return header;
}

using IndexedHashes = std::vector<std::pair<std::uint64_t, std::uint32_t>>;

IndexedHashes sort_hashes(std::span<const std::uint64_t> hashes) {
  IndexedHashes sorted;
  sorted.reserve(hashes.size());
  for (const std::uint64_t hash : hashes) sorted.emplace_back(hash, sorted.size());
  std::ranges::sort(sorted);
  return sorted;
}

}  // namespace

void PartRows::sort_rows() {
  std::vector<std::tuple<std::uint32_t, std::uint64_t, double, std::uint32_t>> keys;
  keys.reserve(rows.get_row_count());
  for (std::uint32_t row = 0; row < rows.get_row_count(); ++row)
    keys.emplace_back(attributes.labels[row], rows.compute_hash(row), attributes.weights[row], row);
  std::ranges::stable_sort(keys);
  PartRows sorted{.rows = QuantizedRows(rows.get_dimension(), rows.get_seed())};
  std::vector<QuantizedRows::RowReference> references;
  for (const auto& [label, hash, weight, row] : keys) {
    references.push_back({&rows, row});
    sorted.attributes.labels.push_back(label);
    sorted.attributes.weights.push_back(weight);
    sorted.hashes.push_back(hash);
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

PartCodec::PartCodec(proto::RegionHeader header)
    : header_(check_header(std::move(header))),
      anchors_(decode_anchors(header_.anchors(), header_.dimension(),
                              decode_anchors(header_.initial_centers(), header_.dimension()))),
      quantizer_(header_.dimension(), header_.quantizer_seed()),
      new_row_coder_(quantizer_, anchors_, header_.row_model()),
      reused_row_coder_(quantizer_, anchors_, "") {}

proto::PartReply PartCodec::encode_part(const PartRows& part, std::span<const std::uint64_t> cached_hashes) const {
  constexpr std::uint32_t kUnused = UINT32_MAX;
  std::vector<std::uint32_t> matching_rows(cached_hashes.size(), kUnused);
  std::vector<bool> is_reused(part.hashes.size());
  const IndexedHashes cached = sort_hashes(cached_hashes);
  auto match = cached.begin();
  for (const auto& [hash, row] : sort_hashes(part.hashes)) {
    while (match != cached.end() && match->first < hash) ++match;
    if (match == cached.end() || match->first != hash) continue;
    matching_rows[match++->second] = row;
    is_reused[row] = true;
  }

  RowAttributes attributes;
  const auto append_attributes = [&](std::size_t row) {
    attributes.labels.push_back(part.attributes.labels[row]);
    attributes.weights.push_back(part.attributes.weights[row]);
  };
  std::vector<std::uint32_t> unused_rows;
  for (std::uint32_t index = 0; index < matching_rows.size(); ++index) {
    if (matching_rows[index] == kUnused) {
      unused_rows.push_back(index);
    } else {
      append_attributes(matching_rows[index]);
    }
  }
  const std::size_t reused_row_count = attributes.labels.size();
  QuantizedRows new_rows;
  for (std::size_t row = 0; row < is_reused.size(); ++row) {
    if (is_reused[row]) continue;
    append_attributes(row);
    new_rows.append_row(part.rows, row);
  }

  proto::PartReply reply;
  reply.set_unused_rows(compress_sequence(unused_rows));
  proto::EncodedPart& encoded = *reply.mutable_part();
  *encoded.mutable_attributes() = encode_attributes(attributes);
  encoded.set_reused_row_count(reused_row_count);
  if (new_rows.get_row_count() > 0)
    encoded.set_new_rows(new_row_coder_.encode_rows(new_rows, std::span(attributes.labels).subspan(reused_row_count)));
  encoded.set_digest(part.compute_digest());
  return reply;
}

proto::EncodedPart PartCodec::complete_part(proto::PartReply reply, const QuantizedRows& cached_rows) const {
  proto::EncodedPart part = std::move(*reply.mutable_part());
  const std::size_t cached_row_count = cached_rows.get_row_count();
  const std::vector<std::uint32_t> labels =
      decompress_sequence(part.attributes().labels(), part.attributes().row_count(), anchors_.get_row_count());
  check_argument(part.reused_row_count() <= std::min(cached_row_count, labels.size()),
                 "cannot complete a part: reused_row_count={}, expected at most cached_row_count={} and row_count={}",
                 part.reused_row_count(), cached_row_count, labels.size());
  const std::vector<std::uint32_t> unused_rows =
      decompress_sequence(reply.unused_rows(), cached_row_count - part.reused_row_count(), cached_row_count);
  QuantizedRows reused_rows;
  auto unused_row = unused_rows.begin();
  for (std::size_t row = 0; row < cached_row_count; ++row) {
    if (unused_row != unused_rows.end() && *unused_row == row) {
      ++unused_row;
    } else {
      reused_rows.append_row(cached_rows, row);
    }
  }
  check_argument(unused_row == unused_rows.end(), "cannot complete a part: its unused rows do not ascend");
  part.set_reused_rows(reused_row_coder_.encode_rows(reused_rows, std::span(labels).first(part.reused_row_count())));
  return part;
}

PartRows PartCodec::decode_part(const proto::EncodedPart& part) const {
  PartRows decoded{QuantizedRows(header_.dimension(), header_.quantizer_seed()),
                   decode_attributes(part.attributes(), anchors_.get_row_count())};
  const std::span<const std::uint32_t> labels = decoded.attributes.labels;
  const std::size_t reused_row_count = part.reused_row_count();
  check_argument(reused_row_count <= labels.size(), "cannot decode a part: reused_row_count={}, expected at most {}",
                 reused_row_count, labels.size());
  if (reused_row_count > 0)
    decoded.rows = reused_row_coder_.decode_rows(part.reused_rows(), labels.first(reused_row_count));
  if (reused_row_count < labels.size())
    decoded.rows.append_rows(new_row_coder_.decode_rows(part.new_rows(), labels.subspan(reused_row_count)));
  decoded.sort_rows();
  check_argument(decoded.compute_digest() == part.digest(), "cannot decode a part: digest={:016x}, expected {:016x}",
                 decoded.compute_digest(), part.digest());
  return decoded;
}

std::vector<double> PartCodec::rescale_weights(const RowAttributes& attributes, bool is_priority) const {
  std::vector<double> weights = attributes.weights;
  for (std::size_t row = 0; !is_priority && row < weights.size(); ++row)
    weights[row] *= header_.anchor_factors(static_cast<int>(attributes.labels[row]));
  return weights;
}

}  // namespace coreset
