#pragma once

#include <expected>
#include <string>

#include "coordinator/relay_client/region_client.h"
#include "coordinator/results/decoded_parts.h"
#include "coordinator/steps/reservoir_steps.h"
#include "coordinator/steps/solve_step.h"

namespace coreset {

// What a job knows before it samples.
struct SummaryInputs {
  const proto::JobSetup& job;
  const proto::RowTransform& transform;
  const JobSources& sources;
  const InitialCenters& initial_centers;
  ReservoirSteps& reservoir_steps;
  DecodedParts& decoded_parts;
};

// Runs every step after the reservoirs exist: anchors, coreset, solve, refine, calibrate, finish and store. Leaves the
// result's description of the earlier steps unset, and removes from `regions` those with an empty reservoir.
//
// If the final centers show that an inherited plan does not fit, returns the reason and leaves `regions` unchanged.
// Throws kResourceExhausted if no coreset of a new plan has an estimated error within ε.
std::expected<proto::JobResult, std::string> summarize_reservoirs(JobOperation& operation, RegionClients& regions,
                                                                  const SummaryInputs& inputs,
                                                                  const ReservoirOutcome& reservoirs);

}  // namespace coreset
