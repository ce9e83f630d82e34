#pragma once

#include <span>
#include <string>
#include <vector>

#include "algorithm/sampling/sampling_driver.h"
#include "base/matrix.h"
#include "formats/column_rounding.h"
#include "sample_index/column_moments.h"

// A job clusters float32 rows. Ingest and the job's transform both round to them.
namespace coreset {

// Sets the measurement's rounding errors. `names` is empty if the columns have none.
void set_column_rounding(proto::RowMeasurement& measurement, std::span<const ColumnRounding> rounding,
                         std::span<const std::string> names);

// Returns the rounding offsets of the measured rows.
[[nodiscard]] std::vector<double> compute_rounding_offsets(const MeasureOutcome& measured);

// Whether the coreset of a job whose centers have the unscaled `cost` is inaccurate without the offsets of `transform`.
[[nodiscard]] bool needs_float64_coreset(const proto::RowTransform& transform, double total_weight, double cost,
                                         double epsilon);

// For rows with `moments` that each equal one of `centers`, which have `transform`. Ingest compares only some values of
// each file, so this sets has_merged_values wherever unequal errors are large enough to have merged distinct values.
void infer_merged_values(std::span<ColumnRounding> rounding, const ColumnMoments& moments, std::uint64_t row_count,
                         const proto::RowTransform& transform, Float64Matrix centers);

// Throws kInvalidArgument, naming the cause, unless the rounding errors of the rows and of their sketches are small
// against `cost`, the unscaled cost of the job's `centers`. Rounding offsets do not count.
void check_rounding_errors(const proto::JobSetup& job, const MeasureOutcome& measured, const ReservoirOutcome& sampled,
                           const Float64Matrix& centers, double cost);

// Returns the unscaled sum of the squared errors that check_rounding_errors() compares with a positive cost.
[[nodiscard]] double estimate_rounding_cost(const proto::JobSetup& job, const MeasureOutcome& measured,
                                            const ReservoirOutcome& sampled);

// Throws kInvalidArgument if check_rounding_errors() would for such a sum and a positive `cost` in the same units.
void check_rounding_cost(const proto::JobSetup& job, double rounding_cost, double cost);

}  // namespace coreset
