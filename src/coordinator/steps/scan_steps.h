#pragma once

#include <cstdint>
#include <vector>

#include "base/matrix.h"
#include "coordinator/relay_client/region_client.h"

// The steps in which every site reads all of its rows. `setups` has one entry, with at least one site, for each of
// `regions`, whose logs are empty.
namespace coreset {

// Sends `centers` to the sites, which label their rows. Returns the sum over all sites.
[[nodiscard]] proto::LabelSummary assign_rows(JobOperation& operation, const RegionClients& regions,
                                              const std::vector<proto::RegionSetup>& setups,
                                              const proto::RowTransform& transform, Float64MatrixView centers);

}  // namespace coreset
