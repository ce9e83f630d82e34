#pragma once

#include <cstdint>

#include "algorithm/plan/job_plan.h"

namespace coreset {

struct ByteBudget {
  std::uint64_t total = 0;
  std::uint64_t cross_region = 0;
};

// The published limit on a job's bytes, retries included. It does not depend on shape.row_count.
ByteBudget compute_byte_budget(const JobShape& shape);

// The expected bytes of a job without faults, if every region holds an equal share and one of them is local.
ByteBudget estimate_bytes(const JobShape& shape);

struct MemoryEstimate {
  std::uint64_t relay_bytes = 0;
  std::uint64_t coordinator_bytes = 0;
};

// The peak memory of a job. `largest_region_share` is the largest fraction of the rows that one region holds.
MemoryEstimate estimate_memory(const JobShape& shape, double largest_region_share);

}  // namespace coreset
