#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "algorithm/coreset/calibration.h"
#include "proto/result.pb.h"

// What a job adds to parts that it shares with other jobs. Decoders throw kDataLoss or kInvalidArgument on malformed
// input.
namespace coreset {

// `clusters` are those to which the coreset was calibrated. Their costs set the precision of the offsets.
void encode_calibration(const Calibration& calibration, const RefinedCenters& clusters, proto::StoredCoreset& stored);
Calibration decode_calibration(const proto::StoredCoreset& stored);

// `predictions` has the cluster of each row's anchor.
void encode_clusters(std::span<const std::uint32_t> clusters, std::span<const std::uint32_t> predictions,
                     proto::CalibratedPart& part);
// `anchors` has each row's anchor, and `anchor_clusters` each anchor's cluster.
std::vector<std::uint32_t> decode_clusters(const proto::CalibratedPart& part, std::span<const std::uint32_t> anchors,
                                           std::span<const std::uint32_t> anchor_clusters, std::size_t cluster_count);

}  // namespace coreset
