#pragma once

#include <cstddef>

#include "algorithm/sampling/reservoir.h"
#include "relay/step_context.h"

namespace coreset {

struct RegionSample {
  Reservoir reservoir;
  std::size_t cell_count = 0;
};

// Fetches the region's reservoir on first use. It lives as long as `context.states`.
[[nodiscard]] RegionSample& collect_sample(StepContext& context);

}  // namespace coreset
