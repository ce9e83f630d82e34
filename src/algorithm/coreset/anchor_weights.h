#pragma once

#include <cstddef>

#include "proto/coreset.pb.h"

namespace coreset {

// Rounds the values to 8 significant bits. Calibration then restores each cluster's weight.
[[nodiscard]] proto::EncodedAnchorWeights encode_anchor_weights(const proto::AnchorWeights& weights);

// Throws kInvalidArgument unless `encoded` describes `anchor_count` anchors.
[[nodiscard]] proto::AnchorWeights decode_anchor_weights(const proto::EncodedAnchorWeights& encoded,
                                                         std::size_t anchor_count);

}  // namespace coreset
