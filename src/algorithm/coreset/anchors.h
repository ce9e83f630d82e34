#pragma once

#include <cstddef>
#include <cstdint>

#include "algorithm/plan/error_budget.h"
#include "algorithm/sampling/reservoir.h"
#include "kernels/nearest/nearest_center.h"

// A region's anchors are a rough clustering of its non-empty reservoir. They set the coreset's probabilities, and
// predict its rows for the entropy coder. Each `tracker` tracks reservoir.points.
namespace coreset {

struct Anchors {
  Matrix points;
  Assignment assignment;  // Of the reservoir's rows. The costs exclude quantization noise.
};

// Starts from the mean of each sketch cell, so that every outlier or cluster that has a cell has an anchor.
Anchors compute_cold_anchors(const Reservoir& reservoir, NearestCenterTracker& tracker);

// Returns `initial_centers`, followed by the cold anchors whose rows they fit badly.
Anchors compute_warm_anchors(const Reservoir& reservoir, NearestCenterTracker& tracker, MatrixView initial_centers,
                             const ErrorBudget& budget);

// Returns η: the mean, by cost, of a residual's largest cosine with 4k others. Two rows of one cluster of another
// partition have a mean cosine of the share that it explains. Chance similarity counts, and so covers structure that is
// too weak to detect.
double estimate_explained_share(const Reservoir& reservoir, const Anchors& anchors, const ErrorBudget& budget,
                                std::uint64_t seed);

}  // namespace coreset
