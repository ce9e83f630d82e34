#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "algorithm/clusters/cluster_moments.h"
#include "base/matrix.h"
#include "base/random.h"
#include "kernels/nearest/nearest_center.h"

// A relocation removes one center and uses it to split another cluster, which Lloyd's iteration cannot do.
namespace coreset {

// What splitting or removing one cluster would do to the total cost.
struct RelocationEstimate {
  double split_gain = 0;
  // The means of the two parts, the heavier first. Valid if split_gain is positive.
  Matrix split_centers;
  // The cost of moving each row to its second center, after those centers have moved to their new means.
  double removal_loss = 0;
  // The center that would receive most of the weight.
  std::uint32_t receiver = NearestCenterTracker::kNoCenter;
  // If not empty, merging the whole cluster with the receiver's costs less. That is then removal_loss, and this is the
  // mean of the two clusters.
  std::vector<float> merged_mean;
};

// The state after an assignment to at least two centers.
struct ClusteringView {
  MatrixView points;
  std::span<const double> weights;
  const NearestCenterTracker& tracker;
  const ClusterMoments& moments;
  // Has assigned moments.means to themselves.
  const NearestCenterTracker& mean_tracker;
};

RelocationEstimate estimate_relocation(const ClusteringView& clustering, std::size_t cluster,
                                       std::span<const std::size_t> rows, RandomStream random);

// Pairs the most profitable splits with the cheapest removals while split_gain > loss_factor * removal_loss, and
// overwrites those centers. Returns the number of pairs.
std::size_t relocate_centers(std::span<const RelocationEstimate> estimates, double loss_factor,
                             MutableMatrixView centers);

}  // namespace coreset
