#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>

#include "algorithm/solver/clustering.h"
#include "base/matrix.h"
#include "base/random.h"

namespace coreset {

struct Solution {
  Float64Moments clusters;  // The means are the centers.
  double cost = std::numeric_limits<double>::infinity();
  // The steps that led to it.
  std::uint32_t iteration_count = 0;
  std::uint32_t relocation_count = 0;
};

// The solver's moves, in any order. Keeps the best solution of any iteration. Runs on the compute threads, and its
// result depends on neither their number nor the instruction set. Not thread-safe.
class LocalSearch {
 public:
  // Up to this k, an iteration searches all rows again. Above it, most rows are compared with a few candidates, which
  // also yields their second costs. Every round then begins with a mild iteration of anneal_centers(), at no cost.
  static constexpr std::size_t kMaxFewCenterCount = 512;

  // Runs one iteration from the centers of `start`, and continues its counts. `rows` outlives the object.
  LocalSearch(WeightedView rows, Solution start, RandomStream random, bool is_cosine = false);

  // Runs Lloyd's iteration until it converges.
  LocalSearch& run_iterations(std::size_t max_iteration_count);

  // Alternates relocations that gain with iterations, until a round gains little.
  LocalSearch& relocate_centers();

  // Runs rounds that also accept relocations that appear to lose, at first up to 70% of their loss, and in the end
  // none. The estimates ignore that the neighbors adapt, so such relocations often gain.
  LocalSearch& perturb_centers(std::size_t round_count);

  // Runs perturb_centers(), and returns whether it gained enough to be repeated. Each relocation may gain only a little
  // toward a much better solution, as when centers move from one categorical field to another.
  bool try_perturbation(std::size_t round_count);

  // A row attracts its own center, which keeps it in its cluster, and with few rows per center that creates many poor
  // fixed points. These iterations cancel the attraction several times at first, and once at the end, which
  // approximates Hartigan's rule.
  LocalSearch& anneal_centers(std::size_t iteration_count);

  // Applies move_boundary_rows() until it finds no move.
  LocalSearch& move_boundaries();

  [[nodiscard]] const Clustering& get_clustering() const { return clustering_; }
  [[nodiscard]] double get_cost() const { return best_.cost; }
  [[nodiscard]] Solution get_solution() const { return best_; }

 private:
  [[nodiscard]] bool has_many_centers() const;
  [[nodiscard]] double estimate_sampling_error() const;
  // Returns false if nothing was relocated and Lloyd's iteration has converged.
  bool run_round(double loss_factor);
  void reassign_with_repulsion(double repulsion, Assignment& assignment);
  void move_centers(const Assignment& assignment);

  bool is_cosine_;
  Clustering clustering_;
  RandomStream random_;
  Float64Matrix centers_;
  bool has_converged_ = false;
  bool has_large_split_ = false;
  std::size_t perturbation_count_ = 0;
  Solution best_;
};

}  // namespace coreset
