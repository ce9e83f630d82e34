#pragma once

#include <functional>
#include <span>

#include "base/matrix.h"
#include "coordinator/protocol/region_client.h"

namespace coreset {

// Returns at most k centers for weighted, scaled rows. Their order is that of the job's centers.
using CenterSolver = std::function<Matrix(MatrixView points, std::span<const double> weights)>;

// Runs every step after the reservoirs exist: transfers the coreset, solves, refines, calibrates, checks, and stores
// the result's blobs. Leaves the result's seeding statistics and reservoir size unset.
proto::JobResult summarize_reservoirs(JobOperation& operation, const RegionClients& regions, const proto::JobSetup& job,
                                      std::span<const proto::CoresetPlan> coreset_plans,
                                      const CenterSolver& solve_centers);

}  // namespace coreset
