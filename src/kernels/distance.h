#pragma once

#include <span>

// Sums over vectors of equal size, in an order that is the same on every instruction set.
namespace coreset {

// Returns the squared Euclidean distance, summed from differences. Symmetric in its arguments.
float compute_squared_distance(std::span<const float> first, std::span<const float> second);

// Returns the dot product of `row - origin` and `direction`.
float compute_centered_product(std::span<const float> row, std::span<const float> origin,
                               std::span<const float> direction);

}  // namespace coreset
