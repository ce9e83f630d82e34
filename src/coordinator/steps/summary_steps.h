#pragma once

#include <span>

#include "base/matrix.h"
#include "coordinator/relay_client/region_client.h"

namespace coreset {

// Runs every step after the reservoirs exist: transfers the coreset, solves, refines, calibrates, checks, and stores
// the result's blobs. Leaves the result's seeding statistics and reservoir size unset. `initial_centers` is empty, or
// the scaled centers of a warm start.
proto::JobResult summarize_reservoirs(JobOperation& operation, const RegionClients& regions, const proto::JobSetup& job,
                                      std::span<const proto::CoresetPlan> coreset_plans,
                                      Float64MatrixView initial_centers);

}  // namespace coreset
