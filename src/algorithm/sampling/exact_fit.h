#pragma once

#include <optional>
#include <vector>

#include "algorithm/sampling/sampling_driver.h"
#include "algorithm/solver/coreset_sampler.h"
#include "algorithm/solver/refined_centers.h"

namespace coreset {

// One center for each distinct source row, with the value scale of RefinedCenters.
struct ExactFit {
  Float64Matrix centers;
  std::vector<double> weights;
  // Bounds the unscaled cost of the source rows.
  double rounding_cost = 0;
};

// Returns the fit if the cost of `clusters` is 0 apart from rounding to float32, and there is no sign that rounding has
// merged distinct rows. Partitions with different origins round equal rows differently, so their centers are merged.
[[nodiscard]] std::optional<ExactFit> find_exact_fit(const proto::JobSetup& job, const MeasureOutcome& measured,
                                                     const ReservoirOutcome& sampled, const RefinedCenters& clusters,
                                                     CoresetSampler& coreset);

}  // namespace coreset
