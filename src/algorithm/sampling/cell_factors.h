#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "algorithm/sampling/reservoir.h"
#include "proto/sampling.pb.h"

// Rescaling of the reservoirs' weights to the cells' counts. It covers all regions together: within one region it
// would give outliers their neighbors' counts.
namespace coreset {

[[nodiscard]] proto::ReservoirSummary summarize_cell_weights(const Reservoir& reservoir, std::size_t cell_count);

// `cell_weights` estimates each cell's weight over all rows. The rescaled weights of all regions sum to `total_weight`.
// A row sampled with certainty keeps its weight, unless the others' would have to change more than twofold, or
// `has_weights` is true and such rows have most of the weight of their cell or of all cells.
// Throws kInvalidArgument if a summary has another cell count.
[[nodiscard]] proto::CellFactors compute_cell_factors(std::span<const double> cell_weights, double total_weight,
                                                      std::span<const proto::ReservoirSummary> summaries,
                                                      bool has_weights);

// Throws kInvalidArgument if `factors` lacks a cell of `reservoir`.
[[nodiscard]] std::vector<double> rescale_weights(const Reservoir& reservoir, const proto::CellFactors& factors);

}  // namespace coreset
