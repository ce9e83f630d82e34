#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "algorithm/solver/center_moves.h"
#include "proto/refinement.pb.h"

namespace coreset {

// Merges the replies of every region's MomentEncoder in the rounds of one solution. It keeps one residual sum per
// cluster, and only three scalars per cluster and region. Unusable after a call has thrown. Not thread-safe.
class MomentMerger {
 public:
  MomentMerger(std::size_t cluster_count, std::size_t dimension, std::size_t region_count);

  // As apply_center_changes().
  void move_centers(std::string_view differences, Float64Matrix& centers);

  // Sets the fields of `update` from which the regions derive their tolerances, for clusters that have about `weights`.
  void describe_clusters(std::span<const double> weights, proto::CenterUpdate& update);

  // Takes one reply per region. A cluster that has lost nearly all of its weight or cost gets its center as its mean,
  // and the next update restarts its sum.
  [[nodiscard]] MergedClusters merge_replies(std::span<const proto::RegionMoments> replies, bool has_variances,
                                             Float64MatrixView centers);

  // Returns whether the errors of the last merged `moments` cost at most a small multiple of `distortion`.
  [[nodiscard]] bool are_sums_precise(const Float64Moments& moments, double distortion) const;

 private:
  struct RegionTotals {
    std::vector<double> weights;
    std::vector<double> costs;
    std::vector<double> variances;
  };

  void apply_reply(const proto::RegionMoments& reply, bool has_variances, RegionTotals& region);
  void restart_shrunken_sums(const Float64Moments& moments);

  std::vector<RegionTotals> regions_;
  std::vector<double> weights_;
  Float64Matrix sums_;
  std::vector<double> sent_weights_;  // As the regions have decoded them.
  // Per cluster, the largest product of weight and cost since its restart. That bounds the square of its sum.
  std::vector<double> max_magnitudes_;
  std::vector<std::uint32_t> restarted_clusters_;
};

}  // namespace coreset
