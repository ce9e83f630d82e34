#pragma once

#include <cmath>
#include <cstddef>
#include <limits>

#include "base/error.h"

namespace coreset {

// Returns the power of two by which to multiply values of at most `max_magnitude`, so that their squared distances
// neither overflow nor underflow float32. Returns 1 for ordinary data.
inline double compute_value_scale(float max_magnitude) {
  if (max_magnitude == 0 || (max_magnitude >= 0x1p-10F && max_magnitude <= 0x1p45F)) return 1;
  return std::ldexp(1.0, 40 - std::ilogb(max_magnitude));
}

// Returns the smallest scaled squared distance whose mean term is a normal float32 value.
inline double compute_min_resolved_cost(std::size_t dimension) {
  return static_cast<double>(dimension) * std::numeric_limits<float>::min();
}

// For rows whose scaled squared distances to their centers are below compute_min_resolved_cost().
[[noreturn]] inline void throw_underflow_error(float max_magnitude, std::size_t k) {
  throw Error(ErrorCode::kInvalidArgument,
              "cannot cluster with k={}: beside max_magnitude={:.3g}, float32 cannot hold the squares of differences "
              "below {:.2g}, and the rows of a cluster differ by less; remove or replace fill values and other extreme "
              "values, or lower k",
              k, max_magnitude, std::sqrt(compute_min_resolved_cost(1)) / compute_value_scale(max_magnitude));
}

}  // namespace coreset
