#pragma once

#include <cstddef>
#include <span>

#include "base/matrix.h"
#include "base/random.h"
#include "kernels/nearest/nearest_quantization.h"

namespace coreset {

// Greedy k-means++ in batches. Each round draws `trial_count` candidates per new center by D^2 sampling, compares them
// with all rows in one scan, and selects those that reduce the cost most, one after another.
//
// Returns the means of the selected rows' clusters: k of them, or fewer if the cost reaches 0. `rows` is not empty.
Matrix seed_centers_greedily(const Int8Rows& rows, std::span<const double> weights, std::size_t k,
                             std::size_t trial_count, RandomStream& random);

}  // namespace coreset
