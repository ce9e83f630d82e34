#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "algorithm/coreset/calibration.h"
#include "algorithm/coreset/row_attributes.h"

// A job that inherits its plan updates the earlier job's moments instead of decoding all rows. It keeps the centers and
// the anchors' factors of the last job that did decode all, so the moments are exactly those of its coreset.
namespace coreset {

// Sums the rows' weights under the inherited factors, and compares those with a job's own. It needs no row's values.
// Not thread-safe.
class InheritedWeights {
 public:
  explicit InheritedWeights(std::size_t cluster_count) : weights_(cluster_count) {}

  // Call it for every ordinary part. The factors have one entry per anchor of the part's region.
  void add_part(const RowAttributes& attributes, std::span<const std::uint32_t> clusters,
                std::span<const float> inherited_factors, std::span<const float> own_factors);

  // Gives `moments`, which are those of the added parts, exact weights. Returns false if so much of a cluster's
  // weight or of the cost in `earlier` has been removed that rounding errors could dominate the sums.
  [[nodiscard]] bool reset_weights(SampleMoments& moments, const proto::StoredMoments& earlier) const;
  // Returns the root mean square, over the rows, of the relative change from the inherited factor to the job's own.
  [[nodiscard]] double compute_factor_change() const;

 private:
  std::vector<double> weights_;  // Per cluster.
  std::uint64_t row_count_ = 0;
  double squared_change_sum_ = 0;
};

// Returns the factors of `inherited`, and the totals that they give to the rows of the job that has `own`.
proto::AnchorWeights inherit_anchor_weights(const proto::AnchorWeights& inherited, const proto::AnchorWeights& own);

// Returns the sum, over a region's anchors, of the absolute difference between the two totals times the anchor's cost
// under its center. Rows are sampled by their distance from the anchor, so few rows can hold most of that cost.
double measure_anchor_cost_change(RowView anchors, std::span<const std::uint32_t> anchor_clusters,
                                  Float64MatrixView centers, std::span<const float> inherited_totals,
                                  std::span<const float> own_totals);

// Returns about the most cost that is misplaced if the clusters of `moments` stand for those of `centers`, index by
// index. `weights` and `costs` are those of the latter. If they are empty, the result is no larger. Parallel.
double measure_partition_drift(const SampleMoments& moments, Float64MatrixView centers, std::span<const double> weights,
                               std::span<const double> costs);

// Returns the cost of the shifts that calibration to `target` applies to the clusters of `moments`, beyond the sampling
// errors of a coreset of `row_count` rows, over the total cost. Such a shift shows rows that have different clusters in
// the two, however near the centers are. A center set can turn it into a cost error of about the result's root.
double measure_excess_shift(const SampleMoments& moments, const RefinedCenters& target, std::uint64_t row_count);

// Returns `centers`, except that each keeps its value in `moments` if it has moved by at most `max_share` of its
// cluster's mean cost. The rows of such a center then need no full search.
Float64Matrix keep_near_centers(const SampleMoments& moments, Float64MatrixView centers, double max_share);

}  // namespace coreset
