#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/sketch.h"
#include "kernels/sketch/sketch_span.h"

namespace coreset {

// An evenly spaced sample, from which a center and a spread are estimated that outliers do not affect.
class SketchSample {
 public:
  static constexpr std::size_t kSize = 27;

  // `indexes` must not be empty.
  SketchSample(SketchSpan sketches, std::span<const std::uint32_t> indexes) {
    for (std::size_t index = 0; index < kSize; ++index)
      sketches_[index] = sketches.get_sketch(indexes[(2 * index + 1) * indexes.size() / (2 * kSize)]);
    // The recursive median of three, on each axis.
    std::array<Sketch, kSize> medians = sketches_;
    for (std::size_t count = kSize / 3; count > 0; count /= 3) {
      for (std::size_t index = 0; index < count; ++index) {
        for (std::size_t axis = 0; axis < kSketchDimension; ++axis) {
          const double first = medians[index][axis];
          const double second = medians[index + count][axis];
          medians[index][axis] =
              std::max(std::min(first, second), std::min(std::max(first, second), medians[index + 2 * count][axis]));
        }
      }
    }
    center_ = medians[0];
  }

  [[nodiscard]] const Sketch& get_center() const { return center_; }

  // Returns the `rank`-th smallest squared distance to the center, for `rank` below kSize.
  [[nodiscard]] double compute_squared_radius(std::size_t rank) const {
    std::array<double, kSize> distances;
    for (std::size_t index = 0; index < kSize; ++index) {
      const double distance = compute_sketch_distance(sketches_[index], center_);
      distances[index] = distance >= 0 ? distance : 0;  // A damaged segment may hold NaN.
    }
    std::ranges::nth_element(distances, distances.begin() + rank);
    return distances[rank];
  }

 private:
  std::array<Sketch, kSize> sketches_;
  Sketch center_;
};

}  // namespace coreset
