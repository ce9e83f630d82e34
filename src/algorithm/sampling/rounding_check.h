#pragma once

#include <span>
#include <string>

#include "algorithm/sampling/sampling_driver.h"
#include "formats/column_rounding.h"

// A job clusters float32 rows. Ingest and the job's transform both round to them.
namespace coreset {

// Sets the measurement's rounding errors. `names` is empty if the columns have none.
void set_column_rounding(proto::RowMeasurement& measurement, std::span<const ColumnRounding> rounding,
                         std::span<const std::string> names);

// Throws kInvalidArgument, naming the cause, unless the rounding errors of the rows and of their sketches are small
// against `cost`, the unscaled cost of the job's centers.
void check_rounding_errors(const proto::JobSetup& job, const MeasureOutcome& measured, const ReservoirOutcome& sampled,
                           double cost);

}  // namespace coreset
