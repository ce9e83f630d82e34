#pragma once

#include <span>

#include "algorithm/sampling/sampling_driver.h"
#include "algorithm/sampling/sampling_log.h"

namespace coreset {

// Throws StalePlan if the partitions alone show that the plan of `earlier` does not fit the job's rows.
void check_plan_partitions(const proto::JobSetup& job, std::span<const RegionPartitions> partitions,
                           const proto::StoredPlan& earlier);

// Returns `measured` with the transform of the plan in `log`. Throws StalePlan if the measurement shows that the plan
// does not fit.
[[nodiscard]] MeasureOutcome inherit_transform(const proto::JobSetup& job, const MeasureOutcome& measured,
                                               const SamplingLog& log);

}  // namespace coreset
