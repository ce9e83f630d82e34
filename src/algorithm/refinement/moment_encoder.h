#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "algorithm/reservoir/reservoir_clusters.h"
#include "proto/refinement.pb.h"

namespace coreset {

// Encodes a region's moments in the rounds of one solution, for MomentMerger. Unusable after a call has thrown. Not
// thread-safe.
class MomentEncoder {
 public:
  MomentEncoder(std::size_t cluster_count, std::size_t dimension);

  // Starts a round, and moves `centers`.
  void apply_update(const proto::CenterUpdate& update, Float64Matrix& centers);

  // `totals` is the measurement of `clusters` at those centers.
  [[nodiscard]] proto::RegionMoments encode_moments(const proto::CenterUpdate& update, Float64MatrixView centers,
                                                    const ReservoirClusters& clusters, ClusterTotals totals);

 private:
  // Of the `listed` clusters. `totals` has rounded weights.
  [[nodiscard]] std::string encode_sums(const proto::CenterUpdate& update, Float64MatrixView centers,
                                        const ReservoirClusters& clusters, const ClusterTotals& totals,
                                        std::span<const std::uint32_t> listed);

  // As the coordinator has decoded them.
  std::vector<double> weights_;
  std::vector<double> costs_;
  Float64Matrix sums_;

  std::vector<double> total_weights_;  // Of all regions, approximately.
  // Whether a sum may be outside its tolerance although the cluster's rows are the same.
  std::vector<std::uint8_t> is_pending_;
};

}  // namespace coreset
