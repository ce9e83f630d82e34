#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "kernels/nearest/center_set.h"
#include "kernels/nearest/nearest_so_far.h"

namespace coreset {

// Bounds a row's distance from the centers that changed, without reading the row. By the triangle inequality, such a
// center is farther than its previous distance minus its movement, and than its spacing from the row's center minus the
// row's distance from that. Immutable.
class MovementBounds {
 public:
  // `changed` lists, in ascending order, the centers that `previous` has with other values, or not at all. Parallel.
  MovementBounds(const CenterSet& previous, const CenterSet& centers, std::span<const std::uint32_t> changed);

  // For a row with `cost` at the unchanged `center`, and at least `other_cost` at the other previous centers. Returns
  // such a bound for the other new centers.
  [[nodiscard]] float bound_other_cost(std::size_t center, float cost, float other_cost) const {
    const float radius = NearestSoFar::bound_distance_above(cost, dimension_);
    const float other_distance = NearestSoFar::bound_distance_below(other_cost, dimension_);
    float distance = std::numeric_limits<float>::infinity();
    for (const auto& [spacing, movement] : fronts_[center])
      distance = std::min(distance, std::max(spacing - radius, other_distance - movement));
    return std::min(other_cost, NearestSoFar::bound_cost_below(distance, dimension_));
  }

 private:
  struct ChangedCenter {
    float spacing;   // A lower bound.
    float movement;  // An upper bound.
  };

  std::size_t dimension_;
  // For each center, the changed centers except those for which another has both a lower spacing and a higher movement.
  std::vector<std::vector<ChangedCenter>> fronts_;
};

}  // namespace coreset
