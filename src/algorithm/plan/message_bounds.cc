#include "algorithm/plan/message_bounds.h"

#include <cmath>

#include "codec/difference_codec.h"
#include "codec/seed_codec.h"

namespace coreset {

std::uint64_t bound_candidate_bytes(std::uint64_t draw_count) {
  return draw_count * (kMaxExactSketchSizeBytes + 4 + 3);
}

std::uint64_t bound_seed_bytes(const SeedingLimits& limits) {
  return limits.seed_count * kOffsetSeedSizeBytes + (limits.correction_count + 1) * kMaxExactSketchSizeBytes;
}

std::uint64_t bound_cell_table_bytes(std::uint64_t cell_count) { return cell_count * 12; }

std::uint64_t bound_sample_bytes(const JobPlan& plan, std::uint64_t row_count) {
  return row_count * (kSampleHeaderSizeBytes + plan.get_sample_payload_size_bytes());
}

std::uint64_t bound_moment_bytes(const JobPlan& plan, bool is_final) {
  return bound_cell_table_bytes(plan.k) +
         get_max_difference_size(plan.k, plan.dimension, is_final ? kFinalMeanBitCount : kRefinementBitCount);
}

std::uint64_t bound_sample_size(double expected_size) {
  // Rounding to bfloat16 raises a probability by at most 2^-8.
  return static_cast<std::uint64_t>(expected_size * (1 + 0x1p-8) + 10 * std::sqrt(expected_size)) + 48;
}

}  // namespace coreset
