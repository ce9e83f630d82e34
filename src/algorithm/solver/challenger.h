#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>

#include "algorithm/solver/coreset_sampler.h"
#include "algorithm/solver/refined_centers.h"
#include "algorithm/solver/solver.h"
#include "proto/refinement.pb.h"

// Decides, for a fraction of the work, whether a warm job needs a solution from scratch.
namespace coreset {

// Calls task(0) and task(1), which may overlap, and may wait for rows.
using PairRunner = std::function<void(const std::function<void(std::size_t)>& task)>;

// Describes the rows of a job that has solved from scratch, and whose result is `clusters`. Returns nothing if the
// coreset is too small for a reliable challenger.
std::optional<proto::ChallengerBaseline> measure_baseline(CoresetSampler& sampler, const SolverOptions& options,
                                                          const RefinedCenters& clusters);

// Returns the ranges whose rows challenge_centers() labels with the centers of `baseline`.
std::array<SampleRange, 2> list_labeled_ranges(std::uint64_t coreset_row_count,
                                               const proto::ChallengerBaseline& baseline);

// Returns whether the coreset's cost profile or its blocks have changed since `baseline`, or a search beats
// `warm_centers` on the outliers or on the newest rows.
bool challenge_centers(CoresetSampler& sampler, const SolverOptions& options, const proto::ChallengerBaseline& baseline,
                       Float64MatrixView warm_centers, const PairRunner& run_both);

}  // namespace coreset
