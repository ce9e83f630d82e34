#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/matrix.h"

// Constant columns, low rank and discrete values let a center set put many centers equally far from a true row. The
// quantized row is then nearest to the center that its noise points to, which lowers the cost in the first order of
// the noise: by sqrt(exposure * distortion / dimension), where distortion is the squared error over the cell's cost.
namespace coreset {

// Returns the exposure to `center_count` tied centers at the cell's radius: about the squared expected maximum of that
// many standard normal values. At least 1.
double compute_tie_exposure(double center_count);

// Returns the worst exposure of each anchor's cell, for any rows. A cell can share its centers with nearby cells, but
// their spread adds to the cost and dilutes the error. `mean_costs` holds the cells' squared radii. Parallel.
std::vector<double> estimate_tie_exposures(MatrixView anchors, std::span<const double> mean_costs, std::size_t k);

}  // namespace coreset
