#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/relay_client/job_context.h"
#include "proto/result.pb.h"

namespace coreset {

// The proto::StoredCenters to whose clusters a stored coreset's rows are assigned, and their proto::StoredMoments.
inline constexpr const char* kPartitionKey = "partition_centers";
inline constexpr const char* kMomentsKey = "moments";

// The clusters to which an earlier job assigned the rows of its parts. Thread-safe.
class EarlierClusters {
 public:
  // Knows no part if `source` is null, or its blobs are missing or damaged.
  explicit EarlierClusters(const SourceJob* source);
  EarlierClusters(const EarlierClusters&) = delete;

  [[nodiscard]] const proto::StoredCoreset& get_coreset() const { return stored_; }
  // Null if it knows no part.
  [[nodiscard]] const std::shared_ptr<const Float64Matrix>& get_centers() const { return centers_; }
  // Null if it is unknown.
  [[nodiscard]] const proto::CalibratedPart* find_part(const std::string& key) const;

  // Returns the cluster of each anchor in the header with `key`, or kNoCenter for each if it is unknown.
  [[nodiscard]] std::vector<std::uint32_t> list_anchor_clusters(const std::string& key, std::size_t anchor_count) const;

 private:
  proto::StoredCoreset stored_;
  std::shared_ptr<const Float64Matrix> centers_;
  std::map<std::string_view, const proto::CalibratedPart*> parts_;
};

}  // namespace coreset
