#pragma once

#include <cstddef>
#include <cstdint>

#include "base/matrix.h"

namespace coreset {

struct RowSolverOptions {
  std::size_t k = 0;
  std::uint64_t seed = 0;
  // Whether the rows have unit length, and the centers must too.
  bool is_cosine = false;
  // Empty, or at most k centers of a warm start, whose IDs match_segments() then gives to the result.
  Float64MatrixView initial_centers;
};

// Returns min(k, distinct rows) centers for `rows`, which have any finite values and positive weights. Deterministic.
// Throws kInvalidArgument if the options or weights are invalid, or float32 cannot hold the squared distances.
[[nodiscard]] Float64Matrix solve_rows(WeightedPoints rows, const RowSolverOptions& options);

[[nodiscard]] float find_max_magnitude(MatrixView points);

// Returns `centers` times `value_scale`, limited to the magnitude of any scaled row.
[[nodiscard]] Float64Matrix scale_centers(Float64MatrixView centers, double value_scale);

}  // namespace coreset
