#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/matrix.h"

namespace coreset {

struct CenterMatching {
  // A permutation: the center at order[id] takes the ID of previous center `id`, or a new ID beyond them.
  std::vector<std::size_t> order;
  // In ascending order, the previous IDs whose two centers are not each other's nearest.
  std::vector<std::uint32_t> relocated_ids;
};

// Pairs mutually nearest centers, then repeats that among the others. `previous` has at most as many rows as `centers`.
// Values may have any magnitude in float32's range. Distances are float64 if `centers` lie between float32 values.
[[nodiscard]] CenterMatching match_centers(Float64MatrixView previous, Float64MatrixView centers);

// Returns `previous`, whose rows agree in `constant_columns`, with each row's values there taken from its successor.
// That is the closest of the `centers` whose nearest previous center it is, which those columns cannot affect. If most
// rows have shifted in one of them, a center that has not also needs half of the previous size or of the largest such
// center's. If there is none, it is the nearest of all `centers` in the other columns. `previous_sizes` may be empty.
// `column_factors` are those of find_changed_constants.
[[nodiscard]] Float64Matrix align_to_successors(Float64Matrix previous, std::span<const double> previous_sizes,
                                                Float64MatrixView centers, std::span<const double> sizes,
                                                std::span<const std::size_t> constant_columns,
                                                std::vector<double> column_factors = {});

// Returns the least positive distance between two of `centers`, or infinity if all are equal.
[[nodiscard]] double find_min_center_distance(Float64MatrixView centers);

// Returns the share of the weight of `rows` whose nearest center has another index in `centers` than in `previous`. All
// are scaled by compute_value_scale().
// Distances to `previous` multiply each column by its entry of `column_factors`, unless that is empty.
[[nodiscard]] double measure_changed_share(const WeightedPoints& rows, Float64MatrixView previous,
                                           Float64MatrixView centers, std::span<const double> column_factors = {});

// Returns the share of the weight of `rows` that noise would relabel if each row lay on its nearest center. As in a
// coreset, `noise_cost`, the weighted sum of squared errors, is divided equally among the rows. `column_factors` apply
// to all distances.
[[nodiscard]] double simulate_relabeled_share(const WeightedPoints& rows, Float64MatrixView centers, double noise_cost,
                                              std::span<const double> column_factors);

// Like measure_changed_share(), but each row counts with its weighted cost under `centers`.
[[nodiscard]] double measure_changed_cost_share(WeightedPoints rows, Float64MatrixView previous,
                                                Float64MatrixView centers);

}  // namespace coreset
