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

// Like match_centers(), but distances multiply each column by its entry of `column_factors`, unless that is empty.
[[nodiscard]] CenterMatching match_scaled_centers(Float64MatrixView previous, Float64MatrixView centers,
                                                  std::span<const double> column_factors);

struct CenterAlignment {
  Float64Matrix centers;
  // The changed constants, in which all previous centers agree. Empty if `has_outliers`.
  std::vector<std::size_t> constant_columns;
  // Whether some previous centers had another value in a changed constant. They are not moved.
  bool has_outliers = false;
};

// Moves each row of `previous`, in the changed constant columns, to the one of `centers` that continues its segment.
// `previous_sizes` may be empty. `cost` is that of `centers`. `column_factors` are those of find_changed_constants.
[[nodiscard]] CenterAlignment align_previous_centers(Float64Matrix previous, std::span<const double> previous_sizes,
                                                     Float64MatrixView centers, std::span<const double> sizes,
                                                     double cost, std::vector<double> column_factors);

// Returns the least positive distance between two of `centers`, or infinity if all are equal.
[[nodiscard]] double find_min_center_distance(Float64MatrixView centers);

// Returns the share of the weight of `rows` whose nearest center has another index in `centers` than in `previous`. All
// are scaled by compute_value_scale().
// Distances to `previous` multiply each column by its entry of `column_factors`, unless that is empty.
[[nodiscard]] double measure_changed_share(const WeightedPoints& rows, Float64MatrixView previous,
                                           Float64MatrixView centers, std::span<const double> column_factors = {});

// Like measure_changed_share(), for rows so far from `previous` that their float32 distances tie. Compares all pairs.
[[nodiscard]] double measure_float64_changed_share(const WeightedPoints& rows, Float64MatrixView previous,
                                                   Float64MatrixView centers, std::span<const double> column_factors);

// Returns the share of the weight of `rows` that noise would relabel if each row lay on its nearest center. As in a
// coreset, `noise_cost`, the weighted sum of squared errors, is divided equally among the rows. `column_factors` apply
// to all distances.
[[nodiscard]] double simulate_relabeled_share(const WeightedPoints& rows, Float64MatrixView centers, double noise_cost,
                                              std::span<const double> column_factors);

// Like measure_changed_share(), but each row counts with its weighted cost under `centers`.
[[nodiscard]] double measure_changed_cost_share(WeightedPoints rows, Float64MatrixView previous,
                                                Float64MatrixView centers);

}  // namespace coreset
