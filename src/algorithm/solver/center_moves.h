#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "algorithm/solver/clustering.h"
#include "algorithm/solver/coreset_sampler.h"
#include "algorithm/solver/refined_centers.h"

// One Lloyd step on rows that are measured in parts.
namespace coreset {

// Which centers may move.
enum class Mobility : std::uint8_t {
  kAll,
  kSignificant,  // Those that differ from their means by more than sampling noise, so that labels are stable.
  kNone,
};

// The clusters of all rows, summed over parts of the rows.
struct MergedClusters {
  // `partition_centers` defines the clusters.
  explicit MergedClusters(Float64MatrixView partition_centers);

  // `part_variances` is from sum_sampling_variances().
  void add_part(const Float64Moments& part, std::span<const double> part_variances);

  Float64Moments moments;
  std::vector<double> variances;
  ValidatedCost validated_cost;  // Of the partition centers.
};

// A warm start takes no further step for this fraction of the cost.
inline constexpr double kNegligibleGain = 5e-4;

struct CenterMoves {
  double gain = 0;
  double cost = 0;  // Of the clusters around the new centers.
  // Whether a selective step has moved the center of a well-sampled cluster. The measured weights can then be off by
  // many times their sampling error.
  bool are_weights_stale = false;
  double remaining_gain = 0;  // Of the moves that were not made.

  // Whether the step gained at most `max_gain` of the cost, and the measured weights describe the new centers.
  [[nodiscard]] bool is_settled(double max_gain = kNegligibleGain) const {
    return !are_weights_stale && gain <= max_gain * cost;
  }
};

// If more than this share of the centers is free, no labels are stable, and all centers become free.
inline constexpr double kMaxSelectiveShare = 0.5;

// Centers that move to their clusters' means, or under cosine distance to the means' directions.
class MovingCenters {
 public:
  MovingCenters(Float64Matrix centers, Mobility mobility, bool is_cosine);

  // Moves the free centers, after freeing those whose move is significant. Once most are free, all are. Until
  // then, moves that would make the weights stale wait until their total gain is worth a further step.
  CenterMoves move_centers(const MergedClusters& clusters, Float64MatrixView partition_centers);

  [[nodiscard]] const Float64Matrix& get_centers() const { return centers_; }
  [[nodiscard]] bool is_free(std::size_t center) const { return is_free_[center] != 0; }
  [[nodiscard]] double compute_free_share() const;

 private:
  // Returns the gain of each free center's move, and 0 for the others.
  std::vector<double> free_significant_centers(const MergedClusters& clusters);

  Float64Matrix centers_;
  Mobility mobility_;
  bool is_cosine_;
  std::vector<std::uint8_t> is_free_;
};

// Returns the result of a refinement whose last step measured `clusters` and made `moves`.
RefinedCenters collect_centers(const MovingCenters& centers, const CenterMoves& moves, Float64Matrix partition_centers,
                               MergedClusters clusters);

using RowVisitor = std::function<void(const CoresetSample& part)>;

// Runs a few steps on rows of this process. visit_rows(visit) calls `visit` for each part of them.
RefinedCenters refine_locally(const std::function<void(const RowVisitor&)>& visit_rows, Float64Matrix initial_centers,
                              Mobility mobility, bool is_cosine);

}  // namespace coreset
