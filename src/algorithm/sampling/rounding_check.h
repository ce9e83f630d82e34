#pragma once

#include "algorithm/sampling/sampling_driver.h"

// A job clusters float32 rows. Ingest and the job's transform both round to them. Costs are unscaled squared distances.
namespace coreset {

struct RoundingOutcome {
  double rounding_cost = 0;  // E of features/rounding_error.h.
  // Whether the job's cost is 0 apart from rounding. E then bounds the cost of the source rows.
  bool is_exact_fit = false;
};

// Returns RoundingOutcome::rounding_cost.
[[nodiscard]] double estimate_rounding_cost(const proto::JobSetup& job, const MeasureOutcome& measured);

// Throws kInvalidArgument, naming the cause, unless the fit is exact, or the rounding errors of the rows and of their
// sketches are small against `cost`.
RoundingOutcome check_rounding_errors(const proto::JobSetup& job, const MeasureOutcome& measured,
                                      const ReservoirOutcome& sampled, double cost);

// Throws kInvalidArgument if check_rounding_errors() would for `rounding_cost` and a positive `cost`.
void check_rounding_cost(const proto::JobSetup& job, double rounding_cost, double cost);

// Whether the coreset's points, with the origin of `transform` added, are inaccurate in float32.
[[nodiscard]] bool needs_float64_coreset(const proto::RowTransform& transform, double total_weight, double cost,
                                         double epsilon);

}  // namespace coreset
