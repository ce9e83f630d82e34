#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <limits>

namespace coreset {

inline constexpr std::size_t kSketchDimension = 16;

// A row's random projection, scaled so that squared distances are preserved in expectation. A row of at most
// kSketchDimension values is its own sketch, padded with zeros. float64 keeps the square of any float32 finite.
using Sketch = std::array<double, kSketchDimension>;

// The definition of distance between sketches. Its summation order is part of the algorithm: sites and the coordinator
// must obtain the same bits.
inline double compute_sketch_distance(const Sketch& left, const Sketch& right) {
  std::array<double, 4> sums{};
  for (std::size_t first = 0; first < kSketchDimension; first += sums.size()) {
    for (std::size_t lane = 0; lane < sums.size(); ++lane) {
      const double difference = left[first + lane] - right[first + lane];
      sums[lane] += difference * difference;
    }
  }
  return (sums[0] + sums[2]) + (sums[1] + sums[3]);
}

inline constexpr float kMinSketchCost = std::numeric_limits<float>::denorm_min();

// Returns a scaled distance as a cost, which is 0 only for equal sketches: seeding ends when all costs are 0.
inline float round_sketch_cost(double cost) {
  return std::max(static_cast<float>(cost), cost > 0 ? kMinSketchCost : 0);
}

}  // namespace coreset
