#include "coordinator/results/sample_decoder.h"

#include "algorithm/plan/job_plan.h"
#include "base/message.h"
#include "base/parallel.h"
#include "codec/difference_codec.h"

namespace coreset {

std::string load_required_blob(BlobReader& blobs, const std::string& key) {
  std::optional<std::string> blob = blobs.load_blob(key);
  if (!blob) throw Error(ErrorCode::kDataLoss, "the job store lacks blob key={}", key);
  return std::move(*blob);
}

SampleDecoder::SampleDecoder(BlobReader& blobs, proto::StoredSample sample, std::size_t dimension)
    : blobs_(blobs), sample_(std::move(sample)), anchors_(1, dimension, 0) {
  if (!sample_.anchors_key().empty()) {
    const auto anchors = parse_message<proto::EncodedAnchors>(load_required_blob(blobs, sample_.anchors_key()));
    check_argument(anchors.anchor_count() <= 2 * kMaxCenterCount,
                   "cannot decode key={}: anchor_count={}, expected at most {}", sample_.anchors_key(),
                   anchors.anchor_count(), 2 * kMaxCenterCount);
    anchors_ = Matrix(anchors.anchor_count(), dimension, 0);
    apply_differences(anchors.differences(), anchors_.get_mutable_view());
  }
  const auto first_part = parse_message<proto::CoresetPart>(load_required_blob(blobs, sample_.part_keys(0)));
  for (const std::string& model : first_part.residual_models()) {
    codecs_.push_back(model.empty() ? nullptr : std::make_unique<ResidualCodec>(model, anchors_));
  }
}

DecodedPart SampleDecoder::decode_part(std::size_t part_index) const {
  const std::string& key = sample_.part_keys(static_cast<int>(part_index));
  const auto part = parse_message<proto::CoresetPart>(load_required_blob(blobs_, key));
  DecodedPart blocks(part.blocks_size());
  run_parallel(blocks.size(), [&](std::size_t index) {
    const proto::ResidualBlock& block = part.blocks(static_cast<int>(index));
    check_argument(block.tier() < codecs_.size() && codecs_[block.tier()], "cannot decode key={}: tier={} has no model",
                   key, block.tier());
    blocks[index] = {codecs_[block.tier()]->decode_rows(block.rows()), block.is_priority()};
  });
  return blocks;
}

}  // namespace coreset
