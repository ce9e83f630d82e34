#pragma once

#include <cmath>

namespace coreset {

// Returns the power of two by which to multiply values of at most `max_magnitude`, so that their squared distances
// neither overflow nor underflow float32. Returns 1 for ordinary data.
inline double compute_value_scale(float max_magnitude) {
  if (max_magnitude == 0 || (max_magnitude >= 0x1p-10F && max_magnitude <= 0x1p45F)) return 1;
  return std::ldexp(1.0, 40 - std::ilogb(max_magnitude));
}

}  // namespace coreset
