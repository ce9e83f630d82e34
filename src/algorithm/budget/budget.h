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

// What a warm job may send in addition: an inherited plan, and the reservoir that then shows the plan to be stale.
ByteBudget compute_inheritance_budget(const JobShape& shape);

// The estimates below are for a job without faults on typical embeddings. A region's share is its fraction of the
// planned reservoir. The shares sum to less than 1 if outliers or equal rows make the reservoir smaller.

struct RegionEstimate {
  std::uint64_t relay_link_bytes = 0;
  std::uint64_t site_link_bytes = 0;
  // The coreset rows that come from the row cache, and the bytes that relay_link_bytes saves by that.
  std::uint64_t reused_row_count = 0;
  std::uint64_t reused_bytes = 0;
};

// What an earlier job on similar rows tells about a job.
struct SampleHistory {
  // Coreset rows per reservoir row, or 0 if unknown.
  double coreset_fraction = 0;
  // Of the coreset.
  double reused_fraction = 0;
  // Whether the job inherits the earlier one's plan, and so samples only the other rows.
  bool is_plan_inherited = false;

  [[nodiscard]] double get_sampled_fraction() const { return is_plan_inherited ? 1 - reused_fraction : 1; }
};

RegionEstimate estimate_region(const JobShape& shape, double region_share, const SampleHistory& history = {});

// In seconds, with one core per site and eight per relay and coordinator.
struct ComputationEstimate {
  double site = 0;
  double relay = 0;
  double coordinator = 0;  // During the transfer.
  double coordinator_after_transfer = 0;
};

ComputationEstimate estimate_computation(const JobShape& shape, double largest_region_share,
                                         const SampleHistory& history);

struct MemoryEstimate {
  std::uint64_t relay_bytes = 0;
  std::uint64_t movable_relay_bytes = 0;  // Of relay_bytes, what a lower limit moves to files.
  std::uint64_t coordinator_bytes = 0;
};

// The peak memory of a job.
MemoryEstimate estimate_memory(const JobShape& shape, double largest_region_share);

}  // namespace coreset
