#pragma once

#include <cstddef>
#include <functional>

#include "algorithm/solver/local_search.h"
#include "base/matrix.h"
#include "base/random.h"

// Initial centers for optima that a local search from k-means++ seeds misses. The searches run on the compute
// threads.
namespace coreset {

// With few centers the losses of a local optimum do not average out, and one start can end several percent above the
// best. Up to this k, search_summary() is worthwhile.
inline constexpr std::size_t kMaxSummaryK = 64;

// Called concurrently, each time with another random stream.
using SolveFunction = std::function<Solution(WeightedView rows, RandomStream random)>;

// Returns the best of `start_count` solutions for the means of a fine partition. Unlike a subsample, those means keep
// each cluster's weight exactly, so they rank nearly equal optima correctly.
Solution search_summary(WeightedView rows, std::size_t k, std::size_t start_count, const SolveFunction& solve,
                        RandomStream& random);

// Grows one center to `k`, by splitting the most expensive clusters and iterating after each step. On rows that are
// sums of independent factors, such as one-hot fields, the best clusters form a hierarchy. Lloyd's iteration finds each
// of its levels from the previous one, but rarely from `k` seeds. Centers can coincide.
Solution grow_centers(WeightedView rows, std::size_t k, bool is_cosine, RandomStream& random);

}  // namespace coreset
