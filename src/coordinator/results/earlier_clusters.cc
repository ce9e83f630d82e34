#include "coordinator/results/earlier_clusters.h"

#include "base/bytes.h"
#include "base/message.h"
#include "coordinator/results/stored_calibration.h"
#include "coordinator/results/stored_parts.h"

namespace coreset {

EarlierClusters::EarlierClusters(const SourceJob* source) {
  if (source == nullptr) return;
  try {
    stored_ = parse_message<proto::StoredCoreset>(load_required_blob(source->coreset_blobs, kResultKey));
    const std::string checksums = load_required_blob(source->coreset_blobs, kPartitionKey);
    center_checksums_ = ByteReader(checksums, "center checksums").read_vector<std::uint64_t>(stored_.scales_size());
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kDataLoss) throw;
    return;
  }
  for (const proto::CalibratedPart& part : stored_.parts()) {
    check_stored_fields(std::cmp_less(part.region_index(), stored_.regions_size()), "parts and regions");
    parts_.emplace(part.key(), &part);
  }
}

std::vector<std::uint32_t> EarlierClusters::list_clusters(const std::string& key,
                                                          std::span<const std::uint32_t> anchors,
                                                          std::size_t anchor_count) const {
  std::vector<std::uint32_t> predictions(anchors.size(), kNoCenter);
  const auto part = parts_.find(key);
  if (part == parts_.end() || anchors.empty()) return predictions;
  const std::vector<std::uint32_t> anchor_clusters =
      decompress_sequence(stored_.regions(static_cast<int>(part->second->region_index())).anchor_clusters(),
                          anchor_count, center_checksums_.size());
  for (std::size_t row = 0; row < anchors.size(); ++row) predictions[row] = anchor_clusters[anchors[row]];
  return decode_clusters(*part->second, std::move(predictions), center_checksums_.size());
}

}  // namespace coreset
