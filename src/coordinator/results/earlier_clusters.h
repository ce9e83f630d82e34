#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "coordinator/relay_client/job_context.h"
#include "proto/result.pb.h"

namespace coreset {

// The blob with the 64-bit checksum of each center to whose cluster a stored coreset is calibrated.
inline constexpr const char* kPartitionKey = "partition";

// The clusters to which an earlier job assigned the rows of its parts. Thread-safe.
class EarlierClusters {
 public:
  // Knows no part if `source` is null, or its blobs are missing or damaged.
  explicit EarlierClusters(const SourceJob* source);
  EarlierClusters(const EarlierClusters&) = delete;

  [[nodiscard]] std::span<const std::uint64_t> get_center_checksums() const { return center_checksums_; }
  // `anchors` are the labels of the sorted rows of the part with `key`. Returns kNoCenter for each if it is unknown.
  [[nodiscard]] std::vector<std::uint32_t> list_clusters(const std::string& key, std::span<const std::uint32_t> anchors,
                                                         std::size_t anchor_count) const;

 private:
  std::vector<std::uint64_t> center_checksums_;
  proto::StoredCoreset stored_;
  std::map<std::string, const proto::CalibratedPart*> parts_;
};

}  // namespace coreset
