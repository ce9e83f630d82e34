#pragma once

#include "algorithm/solver/local_search.h"

// Between vectors of unit length, the squared distance is twice the cosine distance.
namespace coreset {

// Returns the clusters with the best centers, and the costs around those: the means, or under cosine distance the means
// scaled to unit length.
Float64Moments compute_best_centers(const Clustering& clustering, bool is_cosine);

// Replaces `solution`, a k-means solution for `rows` of unit length, with centers of unit length, by Lloyd's iteration.
// With few centers, also tries other starts. Parallel and deterministic.
void fit_unit_centers(WeightedView rows, Solution& solution);

}  // namespace coreset
