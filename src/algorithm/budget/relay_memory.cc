#include "algorithm/budget/relay_memory.h"

#include <algorithm>

namespace coreset {

// The peak is in refinement, while parts are sent. The slices and the pilot are files. Journal 1940 has the factors.
RelayMemory estimate_relay_memory(const JobShape& shape, double region_share) {
  const JobPlan plan(shape);
  const auto row_count = static_cast<std::uint64_t>(
      region_share * static_cast<double>(std::min(shape.row_count, plan.reservoir_row_count)));
  // For messages and for the codec.
  const std::uint64_t buffer_bytes =
      std::min(row_count * (16 * plan.dimension + 500), (256UL << 20) + (64UL << 10) * plan.dimension);
  const std::uint64_t table_bytes = 198 * row_count + 55 * plan.dimension * plan.k;
  // The tables that every pass reads must stay resident.
  return {.peak_bytes = buffer_bytes + table_bytes, .movable_bytes = table_bytes / 2};
}

}  // namespace coreset
