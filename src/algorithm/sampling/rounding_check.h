#pragma once

#include <vector>

#include "algorithm/sampling/sampling_driver.h"

// A job clusters float32 rows. Ingest and the job's transform both round to them. Costs are unscaled squared distances.
namespace coreset {

// Weighted sums per column, in the units of the centers.
struct ColumnRounding {
  std::vector<double> squared_values;
  std::vector<double> squared_errors;
};

// Ingest has measured its errors. Those of the job's transform are estimated from the values that it rounds. Rows that
// allow a loss of precision have neither.
[[nodiscard]] ColumnRounding sum_column_rounding(const proto::JobSetup& job, const MeasureOutcome& measured);

// Returns E of features/rounding_error.h.
[[nodiscard]] double estimate_rounding_cost(const proto::JobSetup& job, const MeasureOutcome& measured);

// Throws kInvalidArgument, naming the cause, unless the rounding errors of the sketches are small against `cost`, and
// those of the rows too or the fit is exact.
void check_rounding_errors(const proto::JobSetup& job, const MeasureOutcome& measured, const ReservoirOutcome& sampled,
                           double cost, bool is_exact_fit = false);

// Throws kInvalidArgument if check_rounding_errors() would for `rounding_cost` and a positive `cost`.
void check_rounding_cost(const proto::JobSetup& job, double rounding_cost, double cost);

// Whether the coreset's points, with the origin of `transform` added, are inaccurate in float32.
[[nodiscard]] bool needs_float64_coreset(const proto::RowTransform& transform, double total_weight, double cost,
                                         double epsilon);

}  // namespace coreset
