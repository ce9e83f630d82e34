#pragma once

#include <vector>

#include "algorithm/clusters/validation.h"
#include "base/matrix.h"

namespace coreset {

// A job's centers, and what the last refinement round measured over all reservoirs. Every container has one entry per
// center. Values and costs are scaled by compute_value_scale().
struct RefinedCenters {
  // The means, except that a warm start keeps each initial center that is within sampling noise of its mean.
  Float64Matrix centers;
  double estimated_cost = 0;  // Of `centers`.

  // A cluster consists of the rows that are nearest to one of these.
  Float64Matrix partition_centers;
  std::vector<double> weights;  // Also the estimated cluster sizes.
  Float64Matrix means;          // The mean of an empty cluster is its partition center.
  std::vector<double> costs;    // Around the partition centers, without quantization noise.

  ValidatedCost validated_cost;  // Of `centers`.
  // What moving `centers` to `means` would gain. It is 0 for centers that were fitted to these rows.
  double remaining_gain = 0;
  // Whether refinement converged, and at most half of the centers moved.
  bool is_stable = false;
};

}  // namespace coreset
