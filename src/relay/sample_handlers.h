#pragma once

#include "algorithm/sampling/reservoir_collector.h"
#include "relay/step_context.h"

namespace coreset {

// Builds the region's reservoir on first use. It lives as long as `context.states`.
[[nodiscard]] RegionSample& collect_sample(StepContext& context);

[[nodiscard]] SliceOwner get_slice_owner(const StepContext& context);

}  // namespace coreset
