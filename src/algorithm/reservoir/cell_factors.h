#pragma once

#include <cstddef>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "algorithm/reservoir/reservoir.h"
#include "proto/sampling.pb.h"

// Rescaling of the reservoirs' weights to the cells' counts. It covers all regions together: within one region it
// would give outliers their neighbors' counts.
namespace coreset {

// One value for the rows sampled with certainty, and one for the others.
struct ByCertainty {
  double certain = 0;
  double uncertain = 0;
};

// Over all regions, with one entry per cell.
struct CellWeights {
  // For a cell with too few samples to estimate its weight. Its certain rows then keep their weights, those of its
  // other rows at most double, and `receiving_cell` gets the rest.
  void move_unsampled_weight(std::size_t cell, std::size_t receiving_cell);

  std::vector<ByCertainty> sampled;
  std::vector<double> totals;            // Estimates the weight of all rows.
  std::set<std::size_t> depleted_cells;  // Given to move_unsampled_weight.
};

// `cell_weights` is each cell's weight over all rows of the region. If it is an estimate, the summary is rounded.
[[nodiscard]] proto::ReservoirSummary summarize_cell_weights(const Reservoir& reservoir,
                                                             std::span<const double> cell_weights, bool is_estimate);

// Throws kInvalidArgument if a summary has another cell count.
[[nodiscard]] CellWeights merge_cell_weights(std::span<const proto::ReservoirSummary> summaries,
                                             std::size_t cell_count);

// The rescaled weights of all regions sum to `total_weight`. A row sampled with certainty keeps its weight, unless the
// others' would have to change more than twofold, or `has_weights` is true and such rows have most of the weight of
// their cell or of all cells. `sample_count` is the size of all reservoirs if the summaries are estimates, and
// otherwise empty.
[[nodiscard]] proto::CellFactors compute_cell_factors(const CellWeights& weights, double total_weight, bool has_weights,
                                                      std::optional<double> sample_count);

// Throws kInvalidArgument if `factors` is malformed.
[[nodiscard]] std::vector<ByCertainty> decode_cell_factors(const proto::CellFactors& factors);

// Throws kInvalidArgument if `factors` lacks a cell of `reservoir`.
[[nodiscard]] Buffer<double> rescale_weights(const Reservoir& reservoir, const proto::CellFactors& factors);

}  // namespace coreset
