#pragma once

#include <cstdint>

#include "algorithm/plan/error_budget.h"
#include "algorithm/reservoir/reservoir.h"
#include "proto/setup.pb.h"

namespace coreset {

// Returns η: the mean, by cost, of a residual's largest cosine with 4k others. Two rows of one cluster of another
// partition have a mean cosine of the share that it explains. Chance similarity counts, and so covers structure that is
// too weak to detect.
double estimate_explained_share(const Reservoir& reservoir, MatrixView anchors, const ErrorBudget& budget,
                                std::uint64_t seed);
// With the budget and the seed of the region's job.
double estimate_explained_share(const Reservoir& reservoir, MatrixView anchors, const proto::RegionSetup& setup);

}  // namespace coreset
