#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "algorithm/reservoir/reservoir.h"
#include "codec/row_quantizer.h"
#include "proto/coreset.pb.h"
#include "proto/result.pb.h"

namespace coreset {

// The limit on an anchor's weight factor keeps a light and costly row from receiving the weight of all its neighbors if
// none of them is selected.
inline constexpr double kMaxAnchorFactor = 4;

struct SelectedRow {
  std::uint32_t reservoir_index = 0;
  RowPrecision precision;
  // Excludes the factors of its cell and its anchor.
  double weight = 0;
  // A priority row stands for several samples, so that every subsample of the coreset must have it.
  bool is_priority = false;
  // Whether it was selected with a probability below 1.
  bool is_subsampled = false;
};

struct CoresetSelection {
  Buffer<SelectedRow> rows;  // In the reservoir's order.
  proto::CoresetOutcome outcome;
  proto::AnchorWeights anchor_weights;
};

// Samples a region's coreset from its reservoir, by sensitivity to the anchors. A row is selected while its key is
// below its probability, so the selections of similar plans and similar reservoirs have mostly the same rows.
// Performs no I/O. Thread-safe.
class CoresetSelector {
 public:
  // `reservoir` has rescaled weights, and `base_weights` are those before. Both must outlive the selector. If the
  // rows are only `share` of the region's reservoir, the summary and the plan's statistics are estimates for all of it.
  CoresetSelector(const Reservoir& reservoir, std::span<const double> base_weights, std::size_t anchor_count,
                  double share = 1);

  [[nodiscard]] double get_mean_cost(std::size_t anchor) const { return mean_costs_[anchor]; }

  // Leaves explained_share unset.
  [[nodiscard]] proto::AnchorSummary summarize_rates() const;

  // Returns `plan` with the statistics of this reservoir's anchors.
  [[nodiscard]] proto::CoresetPlan freeze_plan(proto::CoresetPlan plan) const;

  // `plan` is from freeze_plan, of any reservoir with these anchors. Each selected row is a function of the plan and
  // its own reservoir row. With the totals' factors, the weights of each anchor's ordinary rows sum to those of the
  // reservoir. The rows do not depend on the cell factors. Without `should_list_rows`, they are only counted.
  [[nodiscard]] CoresetSelection select_rows(const proto::CoresetPlan& plan, const RowQuantizer& quantizer,
                                             bool should_list_rows = true) const;

  // Likewise for the plan of `header`.
  [[nodiscard]] CoresetSelection select_rows(const proto::RegionHeader& header, bool should_list_rows) const;

  // For a provisional `plan`. Returns only the rows that similar plans select with the same precision, each of weight
  // 1, and no totals.
  [[nodiscard]] CoresetSelection select_stable_rows(const proto::CoresetPlan& plan,
                                                    const RowQuantizer& quantizer) const;

  // Returns each cell's weight of the rows that are certain to be in the reservoir, but not to be selected by `plan`.
  [[nodiscard]] std::vector<double> sum_subsampled_weights(const proto::CoresetPlan& plan,
                                                           std::size_t cell_count) const;

 private:
  struct SampleCount;
  struct FrozenStatistics;

  // Per unit of weight: half the row's cost, and half the mean cost of its anchor in this reservoir.
  [[nodiscard]] double get_sensitivity(std::size_t row) const;
  [[nodiscard]] SampleCount get_sample_count(std::size_t row, const FrozenStatistics& statistics) const;

  const Reservoir& reservoir_;
  std::span<const double> base_weights_;
  double share_;
  std::vector<double> anchor_weights_;
  std::vector<double> mean_costs_;
  double cost_ = 0;
};

}  // namespace coreset
