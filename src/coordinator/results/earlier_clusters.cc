#include "coordinator/results/earlier_clusters.h"

#include <ranges>

#include "base/message.h"
#include "coordinator/results/stored_centers.h"
#include "coordinator/results/stored_parts.h"
#include "kernels/nearest/center_index.h"

namespace coreset {

EarlierClusters::EarlierClusters(const SourceJob* source) {
  if (source == nullptr) return;
  try {
    stored_ = parse_message<proto::StoredCoreset>(load_required_blob(source->coreset_blobs, kResultKey));
    centers_ = std::make_shared<Float64Matrix>(decode_stored_centers(
        parse_message<proto::StoredCenters>(load_required_blob(source->coreset_blobs, kPartitionKey)),
        stored_.dimension()));
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kDataLoss) throw;
    stored_.Clear();
    return;
  }
  check_stored_fields(stored_.regions_size() == stored_.header_keys_size(), "header_keys and regions");
  for (const proto::CalibratedPart& part : stored_.parts()) {
    check_stored_fields(std::cmp_less(part.region_index(), stored_.regions_size()), "parts and regions");
    parts_.emplace(part.key(), &part);
  }
}

const proto::CalibratedPart* EarlierClusters::find_part(const std::string& key) const {
  const auto part = parts_.find(key);
  return part == parts_.end() ? nullptr : part->second;
}

std::vector<std::uint32_t> EarlierClusters::list_anchor_clusters(const std::string& key,
                                                                 std::size_t anchor_count) const {
  for (const auto [header_key, region] : std::views::zip(stored_.header_keys(), stored_.regions())) {
    if (header_key == key)
      return decompress_sequence(region.anchor_clusters(), anchor_count, centers_->get_row_count());
  }
  return std::vector(anchor_count, kNoCenter);
}

}  // namespace coreset
