#pragma once

#include <span>

namespace coreset {

// Returns the squared Euclidean distance of two vectors of equal size, summed from differences in an order that is the
// same on every instruction set. Symmetric in its arguments.
float compute_squared_distance(std::span<const float> first, std::span<const float> second);

}  // namespace coreset
