#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "algorithm/solver/clustering.h"
#include "base/matrix.h"

// A relocation removes one center and uses it to split another cluster, which Lloyd's iteration cannot do.
namespace coreset {

// What splitting or removing one cluster would do to the total cost.
struct RelocationEstimate {
  // Includes the rows that the lighter part attracts from neighboring clusters.
  double split_gain = 0;
  // The means of the two parts, the heavier first, differ from the cluster's by these multiples of split_direction.
  // Valid if split_gain is positive.
  std::array<double, 2> split_factors{};
  std::vector<float> split_direction;
  // The cost of moving each row to its second center, after those centers have moved to their new means.
  double removal_loss = 0;
  // The center that would receive most of the weight, or kNoCenter if the cluster is empty.
  std::uint32_t receiver = kNoCenter;
  // If not empty, merging the whole cluster with the receiver's costs less. That is then removal_loss, and this is the
  // mean of the two clusters.
  std::vector<double> merged_mean;
};

// Returns the center of the lighter part of `cluster`, rounded as by round_cluster_center().
CenterSet make_split_center(const Clustering& clustering, std::size_t cluster, const RelocationEstimate& estimate);

// Returns one estimate per cluster. Parallel.
std::vector<RelocationEstimate> estimate_relocations(const Clustering& clustering, std::uint64_t seed);

// Like estimate_relocations(), with the lower gain and the higher loss of two clusterings by the same centers, since a
// split fits the noise of the rows that chose it. Replaces only the estimates that the clusterings' last update
// outdated.
void update_confirmed_estimates(const Clustering& training, const Clustering& held_out, std::uint64_t seed,
                                std::span<RelocationEstimate> estimates);

// A relocation needs split_gain > loss_factor * removal_loss + min_gain. That of an empty cluster needs any gain.
struct RelocationRule {
  double loss_factor = 1;
  double min_gain = 0;
};

// Pairs the most profitable splits with the cheapest removals, and overwrites those centers. Returns the removed ones.
std::vector<std::uint32_t> apply_relocations(const Clustering& clustering,
                                             std::span<const RelocationEstimate> estimates, RelocationRule rule,
                                             Float64Matrix& centers);

}  // namespace coreset
