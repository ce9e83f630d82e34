#include "coordinator/protocol/sample_decoder.h"

#include <algorithm>

#include "algorithm/job_plan.h"
#include "base/matrix_operations.h"
#include "base/message.h"
#include "codec/difference_codec.h"

namespace coreset {

std::string load_required_blob(BlobReader& blobs, const std::string& key) {
  std::optional<std::string> blob = blobs.load_blob(key);
  if (!blob) throw Error(ErrorCode::kDataLoss, "the job store lacks blob key={}", key);
  return std::move(*blob);
}

SampleDecoder::SampleDecoder(BlobReader& blobs, proto::StoredSample sample, std::size_t dimension)
    : blobs_(blobs), sample_(std::move(sample)), dimension_(dimension) {
  if (sample_.anchors_key().empty()) return;
  const auto anchors = parse_message<proto::EncodedAnchors>(load_required_blob(blobs, sample_.anchors_key()));
  check_argument(anchors.anchor_count() <= 2 * kMaxCenterCount && sample_.part_keys_size() > 0,
                 "cannot decode key={}: anchor_count={}, part_count={}", sample_.anchors_key(), anchors.anchor_count(),
                 sample_.part_keys_size());
  anchors_ = Matrix(anchors.anchor_count(), dimension, 0);
  apply_differences(anchors.differences(), anchors_.get_mutable_view());
  codec_ = std::make_unique<ResidualCodec>(
      parse_message<proto::CoresetPart>(load_required_blob(blobs, sample_.part_keys(0))).residual_model(), anchors_);
}

DecodedPart SampleDecoder::decode_part(std::size_t part_index) const {
  const std::string& key = sample_.part_keys(static_cast<int>(part_index));
  const auto part = parse_message<proto::CoresetPart>(load_required_blob(blobs_, key));
  DecodedRows rows{parse_matrix(part.exact_rows(), dimension_, key),
                   {part.exact_weights().begin(), part.exact_weights().end()},
                   {part.exact_anchor_indexes().begin(), part.exact_anchor_indexes().end()}};
  const std::size_t exact_row_count = rows.points.get_row_count();
  check_argument(rows.weights.size() == exact_row_count && rows.anchor_indexes.size() == exact_row_count &&
                     std::ranges::all_of(rows.anchor_indexes,
                                         [&](auto anchor) { return !codec_ || anchor < anchors_.get_row_count(); }),
                 "cannot decode key={}: the weights or anchors do not match exact_row_count={}", key, exact_row_count);
  if (!codec_) return {std::move(rows), exact_row_count};

  DecodedRows residual_rows = codec_->decode_rows(part.residual_rows());
  if (exact_row_count == 0) return {std::move(residual_rows), 0};
  rows.points.resize_rows(exact_row_count + residual_rows.weights.size());
  copy_rows(residual_rows.points,
            rows.points.get_mutable_view().slice_rows(exact_row_count, residual_rows.weights.size()));
  rows.weights.append_range(residual_rows.weights);
  rows.anchor_indexes.append_range(residual_rows.anchor_indexes);
  return {std::move(rows), exact_row_count};
}

}  // namespace coreset
