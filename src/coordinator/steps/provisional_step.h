#pragma once

#include <memory>
#include <span>

#include "coordinator/steps/coreset_step.h"

namespace coreset {

struct ProvisionalInputs {
  const proto::JobSetup& job;
  // Both have an entry for each region.
  std::span<const RegionSlices> slices;
  std::span<const double> reservoir_row_counts;
  const proto::EncodedAnchors& anchor_predictions;
};

// Precedes the collection of the reservoirs under a new plan. Has the relays fetch their first slices, plans a coreset
// from those, and starts the transfer of their rows, which fills the links while the relays fetch the other slices. The
// job's coreset then finds nearly all of these rows in the row cache, so no result depends on this step.
//
// Returns null if the transfer would save no time. The other references must outlive the result, except `inputs`.
[[nodiscard]] std::unique_ptr<CoresetTransfer> start_provisional_transfer(JobOperation& operation,
                                                                          const RegionClients& regions,
                                                                          DecodedParts& decoded_parts,
                                                                          const ProvisionalInputs& inputs);

}  // namespace coreset
