#pragma once

#include <span>

#include "algorithm/sampling/sampling_driver.h"

namespace coreset {

// Returns `measured` with the transform of the plan of `earlier`. Throws StalePlan if the measurement or the partitions
// show that the plan does not fit the job's rows.
[[nodiscard]] MeasureOutcome inherit_transform(const proto::JobSetup& job, const MeasureOutcome& measured,
                                               std::span<const RegionPartitions> partitions,
                                               const proto::StoredPlan& earlier);

}  // namespace coreset
