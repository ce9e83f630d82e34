#pragma once

#include <cstddef>

#include "algorithm/solver/clustering.h"
#include "base/matrix.h"
#include "base/random.h"

namespace coreset {

// Greedy k-means++ in batches. Each round draws `trial_count` candidates per new center by D^2 sampling, compares them
// with all rows in one search, and selects those that reduce the cost most, one after another. A large k gets half
// of the trials beyond the first.
//
// Returns the means of the selected rows' clusters: k of them, or fewer if the cost reaches 0. `rows` is not empty.
Float64Matrix seed_centers_greedily(WeightedView rows, std::size_t k, std::size_t trial_count, RandomStream& random);

}  // namespace coreset
