#pragma once

#include "algorithm/solver/clustering.h"

// The solver, refinement and segment matching assume that squared distances fit float32. Values that another node or
// the job store supplies are checked where they enter: rows when they become a sample, and sums when they become means.
namespace coreset {

// Scaled rows are below 2^45. The rest is room for their origin and for quantization errors.
inline constexpr double kMaxValueMagnitude = 0x1p50;
// The input's weights are within float32's range. Sampling multiplies them by far less than the rest, and a squared
// weight times a cost still fits float64.
inline constexpr double kMaxWeight = 0x1p300;

// Throws kInvalidArgument unless every value is within kMaxValueMagnitude, and every weight between 1 / kMaxWeight and
// kMaxWeight. Parallel.
void check_row_range(WeightedView rows);
// The same for the means and weights of clusters, which may be empty, and whose costs must be finite.
void check_moment_range(const Float64Moments& clusters);

}  // namespace coreset
