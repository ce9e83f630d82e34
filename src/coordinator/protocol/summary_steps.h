#pragma once

#include <span>

#include "coordinator/protocol/region_client.h"

namespace coreset {

// Runs every step after the reservoirs exist: transfers the coreset, solves, refines, calibrates, checks, and stores
// the result's blobs. Leaves the result's seeding statistics and reservoir size unset.
proto::JobResult summarize_reservoirs(JobOperation& operation, const RegionClients& regions, const proto::JobSetup& job,
                                      std::span<const proto::CoresetPlan> coreset_plans);

}  // namespace coreset
