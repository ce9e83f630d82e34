#pragma once

#include <cstddef>
#include <vector>

#include "base/matrix.h"

namespace coreset {

// Returns the row of `targets` for each row of `sources` that repeatedly pairing the two closest unpaired rows gives.
// Ties go to the lowest indexes. `targets` must have at least as many rows. Computes at most three distances per pair
// of rows.
[[nodiscard]] std::vector<std::size_t> pair_closest_rows(Float64MatrixView sources, Float64MatrixView targets);

}  // namespace coreset
