#pragma once

#include <vector>

#include "coordinator/relay_client/region_client.h"
#include "proto/coreset.pb.h"

namespace coreset {

// Has each relay compute its anchors, and returns what each region's coreset would be at each sampling rate.
[[nodiscard]] std::vector<proto::AnchorSummary> run_anchor_step(JobOperation& operation, const RegionClients& regions);

}  // namespace coreset
