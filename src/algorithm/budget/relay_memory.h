#pragma once

#include <cstdint>

#include "algorithm/plan/job_plan.h"

namespace coreset {

struct RelayMemory {
  // The peak anonymous memory under a limit that it does not reach.
  std::uint64_t peak_bytes = 0;
  // The part of it that may be in files instead. See base/memory_limit.h.
  std::uint64_t movable_bytes = 0;
};

// Of a relay with `region_share` of a cluster job's reservoir.
RelayMemory estimate_relay_memory(const JobShape& shape, double region_share);

}  // namespace coreset
