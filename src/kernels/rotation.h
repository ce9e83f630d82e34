#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/buffer.h"

namespace coreset {

// A seeded orthogonal transform in exactly `dimension` dimensions that spreads a vector's energy over the coordinates.
// With b = 2^floor(log2(dimension)), it applies sign flips and a Walsh-Hadamard transform to the first b coordinates
// and then, unless b == dimension, to the last b. Immutable and thread-safe.
template <typename T>
class BasicRotation {
 public:
  BasicRotation(std::size_t dimension, std::uint64_t seed);

  // Both work in place on `dimension` values.
  void rotate(std::span<T> values) const;
  void rotate_back(std::span<T> values) const;

 private:
  std::size_t block_size_;
  Buffer<T> first_factors_;  // +-1/sqrt(block_size_).
  Buffer<T> last_factors_;   // Empty if one block covers every coordinate.
};

using Rotation = BasicRotation<double>;

}  // namespace coreset
