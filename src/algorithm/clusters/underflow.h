#pragma once

#include <vector>

#include "base/matrix.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {

// Returns the float64 cost of a scaled `row` whose float32 cost underflowed, and replaces `label` with its nearest
// center.
double resolve_underflow(std::span<const float> row, Float64MatrixView centers, std::uint32_t& label);

// Labels again, in float64, each of the scaled `rows` whose cost in `assignment` underflowed, and returns every row's
// cost. Parallel.
std::vector<double> resolve_underflows(RowView rows, Float64MatrixView centers, Assignment& assignment);

}  // namespace coreset
