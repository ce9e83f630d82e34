#pragma once

#include "base/matrix.h"
#include "coordinator/relay_client/region_client.h"
#include "coordinator/steps/reservoir_steps.h"
#include "coordinator/steps/solve_step.h"

namespace coreset {

// Runs every step after the reservoirs exist: anchors, coreset, solve, refine, calibrate and store. Leaves the result's
// description of the earlier steps unset, and removes from `regions` those with an empty reservoir.
//
// Throws kResourceExhausted if no coreset of these reservoirs has an estimated error within ε.
proto::JobResult summarize_reservoirs(JobOperation& operation, RegionClients& regions, const proto::JobSetup& job,
                                      const ReservoirOutcome& reservoirs, const InitialCenters& initial_centers,
                                      const proto::EncodedAnchors& shared_centers);

}  // namespace coreset
