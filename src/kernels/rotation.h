#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/buffer.h"

namespace coreset {

// A seeded orthogonal transform in exactly `dimension` dimensions that spreads a vector's energy over all coordinates:
// rounds of sign flips, each followed by a Walsh-Hadamard transform of the first or the last 2^floor(log2(dimension))
// coordinates. Results do not depend on the instruction set. Immutable and thread-safe. T is float or double.
template <typename T>
class Rotation {
 public:
  Rotation(std::size_t dimension, std::uint64_t seed);

  // Both work in place on `dimension` values.
  void rotate(std::span<T> values) const;
  void rotate_back(std::span<T> values) const;

 private:
  std::size_t dimension_;
  std::size_t block_size_;
  std::size_t round_count_;
  Buffer<T> factors_;  // Per round, `block_size_` values of +-1/sqrt(block_size_).
};

}  // namespace coreset
