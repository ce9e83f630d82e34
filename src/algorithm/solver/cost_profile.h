#pragma once

#include "algorithm/solver/clustering.h"
#include "base/matrix.h"
#include "proto/refinement.pb.h"

// How a sample's cost under fixed centers divides among the clusters, and among directions. Lloyd's iteration amplifies
// the residuals' covariance, and the best number of centers for a group of rows follows its share of the cost. Showing
// that either has changed takes far fewer rows than finding the centers that gain from it.
namespace coreset {

// Parallel. Equal rows count for the same half of every profile.
proto::CostProfile measure_cost_profile(WeightedView rows, MatrixView centers);

// Returns whether two profiles under the same centers differ by more than sampling noise, and enough to matter. Throws
// kInvalidArgument if their shapes differ.
bool has_profile_changed(const proto::CostProfile& before, const proto::CostProfile& after);

}  // namespace coreset
