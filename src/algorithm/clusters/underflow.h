#pragma once

#include <vector>

#include "base/matrix.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {

// Labels again, in float64, each of the scaled `rows` whose cost in `assignment` underflowed, and returns every row's
// cost. Parallel.
std::vector<double> resolve_underflows(RowView rows, Float64MatrixView centers, Assignment& assignment);

}  // namespace coreset
