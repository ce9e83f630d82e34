#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "algorithm/coreset/row_attributes.h"
#include "codec/difference_codec.h"
#include "codec/row_coder.h"
#include "proto/coreset.pb.h"

namespace coreset {

inline constexpr std::uint32_t kRegionFormatVersion = 2;

// Rows of one region's coreset. Every container has one entry per row.
struct PartRows {
  // Gives the rows an order that depends only on their set: by attributes and hash, or in version 1 by anchor, hash and
  // weight.
  void sort_rows(std::uint32_t format_version = kRegionFormatVersion);
  [[nodiscard]] std::uint64_t compute_digest() const;

  QuantizedRows rows;
  RowAttributes attributes;
  std::vector<std::uint64_t> hashes;  // Set by sort_rows.
};

// Encodes `anchors` with a squared error of about `tolerances`. The first ones are differences from `predictions`.
proto::EncodedAnchors encode_anchors(MatrixView anchors, std::span<const float> tolerances,
                                     MatrixView predictions = {});
Matrix decode_anchors(const proto::EncodedAnchors& encoded, std::size_t dimension, MatrixView predictions = {});

const proto::PartLayout& get_layout(const proto::RegionHeader& header);

// Encodes and decodes the parts of one region. Performs no I/O. Thread-safe.
// Throws kInvalidArgument on malformed input, and if decoded rows do not have their part's digest.
class PartCodec {
 public:
  explicit PartCodec(proto::RegionHeader header);
  PartCodec(const PartCodec&) = delete;

  // Removes the anchors and the initial centers from get_header(). Not thread-safe.
  void release_encoded_anchors();

  [[nodiscard]] const proto::RegionHeader& get_header() const { return header_; }
  [[nodiscard]] const RowQuantizer& get_quantizer() const { return quantizer_; }
  [[nodiscard]] RowView get_anchors() const { return anchors_.get_view(); }

  // Omits the values of the rows of the sorted `parts` that have one of `cached_hashes`. Parallel.
  [[nodiscard]] proto::PartsReply encode_parts(std::span<const PartRows> parts,
                                               std::span<const std::uint64_t> cached_hashes) const;

  // Adds the omitted values, so that each part needs no other. `cached_rows` have encode_parts' cached_hashes.
  // Parallel.
  [[nodiscard]] std::vector<proto::EncodedPart> complete_parts(proto::PartsReply reply,
                                                               const QuantizedRows& cached_rows) const;

  // Returns sorted rows.
  [[nodiscard]] PartRows decode_part(const proto::EncodedPart& part) const;

  void dequantize_rows(const QuantizedRows& rows, MutableMatrixView output,
                       const UnroundedRowVisitor& visit_row = {}) const {
    quantizer_.dequantize_rows(rows, output, visit_row);
  }

 private:
  // `reused_rows` index `part`, in the order of the cached rows.
  [[nodiscard]] proto::EncodedPart encode_part(const PartRows& part, std::span<const std::uint32_t> reused_rows) const;

  proto::RegionHeader header_;
  std::shared_ptr<const Matrix> initial_centers_;  // Shared with the other regions.
  PackedDifferences anchors_;
  RowQuantizer quantizer_;
  RowCoder new_row_coder_;
  // Needs no model, which makes it several times faster. Reused rows do not cross a link.
  RowCoder reused_row_coder_;
};

}  // namespace coreset
