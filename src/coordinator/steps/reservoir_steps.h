#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "coordinator/relay_client/region_client.h"

namespace coreset {

struct ReservoirOutcome {
  proto::SeedingStatistics seeding;
  std::uint64_t reservoir_row_count = 0;
  std::vector<std::uint64_t> region_row_counts;  // Of each reservoir.
  proto::CellFactors cell_factors;
  double unresolved_cost = 0;  // See SampledRows.unresolved_cost.
  double mean_cost = 0;        // The seeds' scaled cost per unit of weight.
};

// Runs the seed, count and sample steps, after which each relay holds its region's reservoir. `setups` has one entry,
// with at least one site, for each of `regions`, whose logs are empty.
ReservoirOutcome build_reservoirs(JobOperation& operation, const RegionClients& regions,
                                  std::span<const proto::RegionSetup> setups);

// Throws kInvalidArgument if the sketches' rounding errors were too large for the sample to determine `cost`, the
// unscaled cost of the job's centers.
void check_sketch_resolution(const ReservoirOutcome& outcome, const proto::JobSetup& job, double cost);

}  // namespace coreset
