#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "algorithm/coreset/coreset_sampler.h"
#include "algorithm/solver/center_moves.h"
#include "algorithm/solver/solver.h"
#include "base/matrix.h"

// Solves k-means on a coreset, of which it holds only a part in memory.
namespace coreset {

struct InitialCenters {
  Float64Matrix centers;  // Scaled like the job's rows. A cold job has none.
  // If set, a solution from scratch replaces them if it is better by this fraction on rows that it has not seen.
  std::optional<double> min_restart_gain;
  // Whether they come from a job with the same rows and parameters, so that they are the result.
  bool is_final = false;
};

struct CoresetSolution {
  Solution solution;
  // Whether the centers are the adapted initial ones, in their order.
  bool is_warm = false;
  Mobility mobility = Mobility::kAll;  // For refinement.
};

// Adapts the initial centers, or else solves from scratch.
CoresetSolution solve_coreset(CoresetSampler& sampler, const SolverOptions& options, const InitialCenters& initial);

// Moves and relocates all `centers` to a local optimum on the last sample of a cold start. Returns nothing if centers
// coincide there.
std::optional<CoresetSolution> converge_centers(CoresetSampler& sampler, const SolverOptions& options,
                                                Float64Matrix centers);

// Returns the smallest end_fraction of a sample that has `row_count` rows, or 1.
double choose_sample_fraction(std::uint64_t coreset_row_count, std::size_t row_count);

// Returns the end_fraction of the last sample of a cold start.
double choose_final_fraction(std::uint64_t coreset_row_count, std::size_t k);

// Returns about the most memory that solve_coreset() needs.
std::uint64_t estimate_solver_bytes(std::uint64_t coreset_row_count, std::size_t k, std::size_t dimension);

}  // namespace coreset
