#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "algorithm/solver/row_solver.h"

namespace coreset {

// Segments that are unions of finer ones, in the order of their first children.
struct NestedSegments {
  // For each fine segment, the index of its parent.
  std::vector<std::uint32_t> parent_ids;
  // The weighted mean of each parent's children, and the sum of their sizes.
  Float64Matrix centers;
  std::vector<double> sizes;
  // The sum, over the fine segments, of the size times the squared distance to the parent's center.
  double cost = 0;
};

// Groups the segments with `centers` and `sizes` into at most options.k. A size may be 0. Deterministic.
[[nodiscard]] NestedSegments merge_segments(Float64MatrixView centers, std::span<const double> sizes,
                                            const RowSolverOptions& options);

}  // namespace coreset
