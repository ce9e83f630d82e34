#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "algorithm/solver/coreset_sampler.h"
#include "base/matrix.h"

// Gives new centers the IDs of earlier ones (docs/analytics.md, "Segment IDs"). Deterministic.
namespace coreset {

// All centers are in the units of the new rows.
struct EarlierSegments {
  Float64Matrix centers;
  // Empty, or for each column the factor that converts it to the units in which `centers` were fitted.
  std::vector<double> column_factors;
  // The mean cost of a row in those units, or 0 if it is unknown.
  double mean_cost = 0;
  // Empty, or what `centers` would be if the caller's initial centers were already standardized.
  Float64Matrix centers_if_standardized;
  // Empty, or the weight of each segment's rows. Empty if there are `erased_ids`.
  std::vector<double> sizes;
  // In ascending order, the IDs whose centers are unknown. They go to the remaining centers, and count as relocated.
  std::vector<std::uint32_t> erased_ids;
};

// Why the earlier centers do not describe the rows.
struct SegmentMismatch {
  // The column that contributes most to their excess cost.
  std::size_t column = 0;
  // Whether `centers_if_standardized` do describe them.
  bool is_already_standardized = false;
};

struct SegmentMatching {
  // A permutation: the center at order[id] takes the earlier `id`, or a new ID beyond them.
  std::vector<std::size_t> order;
  // In ascending order, the earlier IDs that may now name another segment. All of them if there is a `mismatch`.
  std::vector<std::uint32_t> relocated_ids;
  std::optional<SegmentMismatch> mismatch;
  // The share of the rows' weight whose label changes. Unset if the rows do not determine their earlier labels.
  std::optional<double> changed_row_share;
};

// Maximizes the weight of the `rows` that keep their label. Values may have any magnitude in float32's range. IDs from
// centers.row_count on are dropped. `noise_cost` is the rows' weighted mean squared quantization error.
[[nodiscard]] SegmentMatching match_segments(WeightedRows rows, EarlierSegments earlier, Float64MatrixView centers,
                                             double noise_cost = 0);

// Returns the warning for users. `feature_names` may be empty. `has_initial_centers` is false for an earlier job's.
[[nodiscard]] std::string describe_mismatch(SegmentMismatch mismatch, std::span<const std::string> feature_names,
                                            bool has_initial_centers);

}  // namespace coreset
