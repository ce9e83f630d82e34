#pragma once

#include <cstddef>
#include <limits>
#include <vector>

#include "algorithm/solver/cost_comparison.h"
#include "algorithm/solver/local_search.h"

// What the challenger's searches share. Their centers are only scored, and never become a job's.
namespace coreset {

std::vector<std::size_t> list_used_clusters(const Float64Moments& clusters);

// Returns the means of the non-empty clusters.
Float64Matrix refit_centers(WeightedView rows, Float64MatrixView centers, bool is_cosine);

// Greedy k-means++, then relocations.
Solution search_briefly(WeightedView rows, std::size_t k, RandomStream random, bool is_cosine);

// A row counts for at most `max_row_cost`, with its weight.
CostComparison compare_centers(const CoresetSample& validation, Float64MatrixView incumbent, Float64MatrixView rival,
                               double max_row_cost = std::numeric_limits<double>::infinity());

}  // namespace coreset
