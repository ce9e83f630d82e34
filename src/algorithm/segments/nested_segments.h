#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "algorithm/solver/clustering.h"
#include "algorithm/solver/row_solver.h"

namespace coreset {

// Segments that are unions of finer ones, in the order of their first children.
struct NestedSegments {
  // For each fine segment, the index of its parent.
  std::vector<std::uint32_t> parent_ids;
  // The weighted mean of each parent's children, and the sum of their sizes.
  Float64Matrix centers;
  std::vector<double> sizes;
  // Under cosine distance, the length of the mean of each parent's rows.
  std::vector<double> mean_lengths;
  // What the rows' squared distances add up to beyond those from the fine centers.
  double cost = 0;
};

// Returns the length of the mean of each segment's unit rows, which is 1 minus their mean cosine distance from its
// center. The sample `rows` only divides `cosine_cost` among the segments, so it and `centers` may have any one scale.
[[nodiscard]] std::vector<double> estimate_mean_lengths(WeightedView rows, Float64MatrixView centers,
                                                        std::span<const double> sizes, double cosine_cost);

// Returns the mean of each segment's `rows`, or under cosine distance its direction. A center stays if it is within
// `distortion` times its squared length of that, since the rows are rounded by as much.
[[nodiscard]] Float64Matrix compute_segment_means(WeightedView rows, Float64MatrixView centers, bool is_cosine,
                                                  double distortion);

// Groups the segments with `centers`, `means` and `sizes` into at most options.k. A size may be 0. `mean_lengths` is
// empty unless options.is_cosine. Deterministic.
[[nodiscard]] NestedSegments merge_segments(Float64MatrixView centers, Float64MatrixView means,
                                            std::span<const double> sizes, std::span<const double> mean_lengths,
                                            const RowSolverOptions& options);

}  // namespace coreset
