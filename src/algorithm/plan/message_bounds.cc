#include "algorithm/plan/message_bounds.h"

#include "codec/difference_codec.h"

namespace coreset {

std::uint64_t bound_cell_table_bytes(std::uint64_t cell_count) { return cell_count * 12; }

std::uint64_t bound_moment_bytes(const JobPlan& plan, bool is_final) {
  return bound_cell_table_bytes(plan.k) +
         get_max_difference_size(plan.k, plan.dimension, is_final ? kFinalMeanBitCount : kRefinementBitCount);
}

}  // namespace coreset
