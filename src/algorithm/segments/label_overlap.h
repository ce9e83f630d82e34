#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "algorithm/segments/labeling.h"
#include "algorithm/segments/segment_matching.h"

namespace coreset {

// The earlier centers describe rows whose median cost under them is at most this multiple of that under the new ones.
inline constexpr double kMaxCostRatio = 4;

// The earlier and the new labels of the rows, with costs in the same columns and units.
class LabelOverlap {
 public:
  // `labels` are the nearest of `centers`. `factors` is `all_factors` without the changed constant columns. `rows` and
  // both sets of centers outlive the object.
  LabelOverlap(WeightedView rows, Float64MatrixView previous, Float64MatrixView centers, const RowLabels& labels,
               const ColumnFactors& factors, ColumnFactors all_factors);

  [[nodiscard]] const RowLabels& get_earlier_labels() const { return before_.labels; }
  // Whether the earlier centers describe the rows as a whole.
  [[nodiscard]] bool is_valid() const { return is_described(before_.find_median_cost(), median_cost_); }

  // Returns the column that contributes most to the rows' distances from the earlier centers, and the one that does
  // so in the other direction. They differ if the rows have moved to the value of another earlier center.
  [[nodiscard]] std::array<std::size_t, 2> find_mismatch_columns() const;

  // Sets only `order` and `relocated_ids`.
  [[nodiscard]] SegmentMatching match_labels() const;

 private:
  // The rows of a new segment that had one earlier label.
  struct Overlap {
    std::uint32_t id = 0;
    double weight = 0;
    // Whether they are a large part of either segment, and the new one contains the earlier center, both in the
    // compared columns and in the omitted ones.
    bool is_stationary = false;
  };
  struct Segment {
    std::vector<Overlap> overlaps;
    std::uint32_t main_id = 0;  // Of the largest overlap.
    bool is_new = false;
  };

  [[nodiscard]] bool is_described(double earlier_cost, double cost) const;
  [[nodiscard]] bool contains_center(std::size_t center, std::span<const std::size_t> members, std::size_t id,
                                     const ColumnFactors& factors) const;
  [[nodiscard]] Segment describe_segment(std::size_t center, std::span<const std::size_t> members,
                                         std::span<const double> min_stationary_weights, double mean_weight) const;
  [[nodiscard]] std::vector<double> compute_min_stationary_weights() const;

  ColumnFactors factors_;
  ColumnFactors omitted_factors_;  // Of the other columns, in the same units.
  Float64Matrix scaled_previous_;
  Float64Matrix scaled_centers_;
  // For each new center, the earlier one that it equals in the columns of `factors_`, or kNoCenter.
  std::vector<std::uint32_t> equal_ids_;
  Labeling before_;
  Labeling after_;
  double median_cost_;
  std::vector<double> neighbor_costs_;  // Of the earlier centers.
  double negligible_cost_;
};

}  // namespace coreset
