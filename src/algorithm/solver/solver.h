#pragma once

#include <cstddef>
#include <cstdint>

#include "algorithm/solver/local_search.h"
#include "base/matrix.h"

// Weighted k-means on rows that are scaled by compute_value_scale() and have positive finite weights. Runs
// on the compute threads, and no result depends on their number or on the instruction set.
namespace coreset {

struct SolverOptions {
  std::size_t k = 0;
  std::uint64_t seed = 0;
  // The largest magnitude before scaling. If positive, a solution whose cost underflows is refused.
  float max_magnitude = 0;
  // Whether the rows have unit length, and the centers must too.
  bool is_cosine = false;
};

// Returns the first distinct rows of `points`, at most `max_row_count`. 0 and -0 are equal.
Matrix list_distinct_rows(RowView points, std::size_t max_row_count);
std::size_t count_distinct_rows(RowView points, std::size_t max_row_count);

// Returns the number of rows on which a search from scratch runs. More rows only refine its solution.
std::size_t count_search_rows(std::size_t k);

// Returns min(k, distinct rows) distinct centers; if there are at most k distinct rows, exactly those. `start` is
// empty, or the solution for a sample of the rows. Throws kInvalidArgument if k is 0, the weights are invalid, or the
// cost underflows.
Solution solve_kmeans(WeightedView rows, const SolverOptions& options, Solution start = {});

// Keeps the first `k` of `centers`, or repeats the first. The copies get no rows, so they are the first to be
// relocated.
Float64Matrix resize_centers(Float64MatrixView centers, std::size_t k);

// Returns whether no two centers are equal.
bool are_centers_distinct(Float64MatrixView centers);

}  // namespace coreset
