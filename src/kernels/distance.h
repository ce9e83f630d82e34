#pragma once

#include <span>

// Sums over vectors of equal size, in an order that is the same on every instruction set.
namespace coreset {

// Returns the squared Euclidean distance, summed from differences. Symmetric in its arguments.
float compute_squared_distance(std::span<const float> first, std::span<const float> second);

float compute_dot_product(std::span<const float> first, std::span<const float> second);

inline float compute_squared_norm(std::span<const float> values) { return compute_dot_product(values, values); }

}  // namespace coreset
