#pragma once

#include <cstddef>
#include <vector>

#include "algorithm/clusters/validation.h"
#include "algorithm/solver/coreset_sampler.h"
#include "algorithm/solver/refined_centers.h"
#include "kernels/nearest/center_index.h"

// The one comparison of two solutions, in jobs, recluster jobs and fits in memory.
namespace coreset {

// Returns the indexes of the rows that a solver may fit.
std::vector<std::size_t> list_fitted_rows(const CoresetSample& sample);
// Returns those rows, with weights that stand for the whole sample.
WeightedRows remove_validation_rows(const CoresetSample& sample);

// Takes the rows that are not certain to be a negligible share of all rows.
ValidatedCost sum_coreset_costs(const CoresetSample& sample, const Assignment& assignment);

// Both members are fractions of the rival's cost.
struct CostComparison {
  // Whether the gain is worth the incumbent's stable labels, and is not sampling noise.
  [[nodiscard]] bool is_rival_better() const;

  double gain = 0;
  double standard_error = 0;  // Of the gain on the validation rows.
};

// Both costs were measured on the same sample. The gain on its validation rows is noisy, and
// the gain on all of its rows includes the rival's overfit. The result weighs the two by their expected errors.
CostComparison compare_costs(const RefinedCenters& incumbent, const RefinedCenters& rival);

}  // namespace coreset
