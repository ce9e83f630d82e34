#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "kernels/nearest/center_set.h"

namespace coreset {

// Bounds a row's distance from the centers that changed, without reading the row. By the triangle inequality, such a
// center is farther than its previous distance minus its movement, and than its spacing from the row's center minus the
// row's distance from that. Immutable.
class MovementBounds {
 public:
  // `changed` lists, in ascending order, the centers that `previous` has with other values, or not at all. Parallel.
  MovementBounds(const CenterSet& previous, const CenterSet& centers, std::span<const std::uint32_t> changed);

  // For a row within `radius` of the unchanged `center`, and at least `other_distance` from the other previous centers.
  // Returns such a bound for the other new centers, which may be negative.
  [[nodiscard]] float bound_other_distance(std::size_t center, float radius, float other_distance) const {
    float bound = other_distance;
    for (const auto& [spacing, movement] : fronts_[center])
      bound = std::min(bound, std::max(spacing - radius, other_distance - movement));
    return bound * (1 - 0x1p-22F);  // The subtractions may round up.
  }

 private:
  struct ChangedCenter {
    float spacing;   // A lower bound.
    float movement;  // An upper bound.
  };

  // For each center, the changed centers except those for which another has both a lower spacing and a higher movement.
  std::vector<std::vector<ChangedCenter>> fronts_;
};

}  // namespace coreset
