#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "algorithm/solver/center_moves.h"
#include "algorithm/solver/coreset_sampler.h"
#include "algorithm/solver/solver.h"
#include "base/matrix.h"

// Solves k-means on a coreset, of which it holds only a part in memory. Fits no validation row.
namespace coreset {

struct InitialCenters {
  Float64Matrix centers;  // Scaled like the job's rows. A cold job has none.
  // Whether they come from a job with the same rows and parameters, so that they are the result.
  bool is_final = false;
};

struct CoresetSolution {
  Solution solution;
  // Whether the centers are the adapted initial ones, in their order.
  bool is_warm = false;
  Mobility mobility = Mobility::kAll;  // For refinement.
};

// Solves from scratch.
CoresetSolution solve_coreset(CoresetSampler& sampler, const SolverOptions& options);

// Returns the result of try_warm_start() on two samples, or nothing if `centers` is empty.
std::optional<CoresetSolution> adapt_centers(CoresetSampler& sampler, const SolverOptions& options,
                                             Float64MatrixView centers);

// Returns the warm solution for `initial`, or nothing if the job must solve from scratch.
std::optional<CoresetSolution> start_warm(CoresetSampler& sampler, const SolverOptions& options,
                                          const InitialCenters& initial);

// Moves and relocates all `centers` to a local optimum on the last sample of a cold start. Returns nothing if centers
// coincide there.
std::optional<CoresetSolution> converge_centers(CoresetSampler& sampler, const SolverOptions& options,
                                                Float64Matrix centers);

// Returns the smallest end_fraction of a sample that has `row_count` rows, or 1.
double choose_sample_fraction(std::uint64_t coreset_row_count, std::size_t row_count);

// Returns the end_fraction of the last sample of a cold start.
double choose_final_fraction(std::uint64_t coreset_row_count, std::size_t k);

// Returns the ranges of a warm start's two samples.
std::array<SampleRange, 2> list_warm_ranges(std::uint64_t coreset_row_count, std::size_t k);

}  // namespace coreset
