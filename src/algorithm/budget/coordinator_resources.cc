#include "algorithm/budget/coordinator_resources.h"

#include <algorithm>
#include <cmath>

#include "algorithm/solver/coreset_solver.h"

namespace coreset {

// Slightly under the rate-distortion function of a Gaussian.
double estimate_coded_row_bytes(const JobPlan& plan, double explained_share) {
  const double value_bits = -0.48 * std::log2(plan.error_budget.get_distortion(explained_share));
  return static_cast<double>(plan.dimension) * value_bits / 8 + 8;
}

std::uint64_t estimate_result_bytes(const JobPlan& plan, double part_bytes, std::size_t header_count) {
  // The centers, the calibration's centers, moments and offsets, and the checkpoints.
  constexpr std::size_t kCenterValueBytes = 28;
  return static_cast<std::uint64_t>(part_bytes) + (kCenterValueBytes + header_count) * plan.k * plan.dimension;
}

std::uint64_t estimate_coordinator_memory(const JobShape& shape, std::uint64_t coreset_row_count) {
  // A sampled row's attributes and references, and the solver's state for it.
  constexpr std::uint64_t kRowOverheadBytes = 200;
  // About 14 matrices of float64.
  constexpr std::uint64_t kCenterValueBytes = 112;
  // A region's anchors, both as integers and encoded.
  constexpr std::uint64_t kRegionValueBytes = 2;
  const std::uint64_t dimension = shape.dimension;
  const double sampled_fraction = std::max(list_warm_ranges(coreset_row_count, shape.k).back().end_fraction,
                                           choose_final_fraction(coreset_row_count, shape.k));
  const auto sample_bytes = static_cast<std::uint64_t>(sampled_fraction * static_cast<double>(coreset_row_count)) *
                            (dimension + kRowOverheadBytes);
  const std::uint64_t center_bytes = (kCenterValueBytes + kRegionValueBytes * shape.region_count) * shape.k * dimension;
  // Batches of decoded rows, and each region's row model and connections, grow with the rows up to a limit.
  const std::uint64_t buffer_bytes =
      std::min(coreset_row_count * (16 * dimension + 500),
               (200UL << 20) + 50 * coreset_row_count + shape.region_count * (10UL << 20));
  return sample_bytes + center_bytes + buffer_bytes;
}

}  // namespace coreset
