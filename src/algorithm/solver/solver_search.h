#pragma once

#include <cstddef>
#include <limits>
#include <span>

#include "algorithm/clusters/cluster_moments.h"
#include "base/matrix.h"
#include "base/random.h"

// The solver's local search: Lloyd's iteration with relocations and annealing. It runs on the compute threads, and its
// result depends on neither their number nor the instruction set.
namespace coreset {

struct SearchSchedule {
  // Seeding candidates per center.
  std::size_t trial_count;
  // These iterations come first. A row attracts its own center, which keeps it in its cluster, and with few rows per
  // center that creates many poor fixed points. Annealing cancels the attraction `initial_repulsion` times at first,
  // and once at the end, which approximates Hartigan's rule.
  std::size_t annealing_iteration_count;
  double initial_repulsion;
  // Each round is one relocation step and up to `round_iteration_count` Lloyd iterations.
  std::size_t round_count;
  std::size_t round_iteration_count;
  // The loss_factor of relocate_centers() starts at 1. After a round stalls, it rises from this value to 1 in the last
  // round. Its estimates ignore that the neighbors adapt, so relocations that appear to lose often gain.
  double initial_loss_factor;
  std::size_t final_iteration_count;
};

struct Solution {
  ClusterMoments clusters;  // Only the means are set if no iteration ran.
  double cost = std::numeric_limits<double>::infinity();
};

// Seeds `k` centers, or fewer if the cost reaches 0, and improves them.
Solution solve_from_seeds(MatrixView points, std::span<const double> weights, std::size_t k,
                          const SearchSchedule& schedule, RandomStream random);

// Returns the best solution of any iteration. `centers` has at least two rows.
Solution improve_centers(MatrixView points, std::span<const double> weights, Matrix centers,
                         const SearchSchedule& schedule, RandomStream random);

}  // namespace coreset
