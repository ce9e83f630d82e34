#pragma once

#include <immintrin.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <limits>
#include <span>
#include <utility>

#include "kernels/nearest/center_index.h"

namespace coreset {

// The state of one row's search: its nearest center so far, and the alternatives, sorted in two vectors.
class NearestSoFar {
 public:
  // These bound the difference between two summation orders of one distance.
  static constexpr float kUnderflowMargin = 1e-18F;
  static float get_rounding_factor(std::size_t dimension) { return 1 + static_cast<float>(dimension + 32) * 0x1p-23F; }

  // Returns an upper bound on the distance of any center whose cost is at most `cost`, however its terms are summed.
  static float bound_distance_above(float cost, std::size_t dimension) {
    return std::sqrt(cost) * get_rounding_factor(dimension) + kUnderflowMargin;
  }
  // Returns a lower bound on the distance of any center whose cost is at least `cost`.
  static float bound_distance_below(float cost, std::size_t dimension) {
    return std::max(0.0F, std::sqrt(cost) - kUnderflowMargin) / get_rounding_factor(dimension);
  }
  // Returns a lower bound on the cost of any center whose distance is at least `distance`, which may be negative.
  static float bound_cost_below(float distance, std::size_t dimension) {
    const float root = std::max(0.0F, distance - kUnderflowMargin) / get_rounding_factor(dimension);
    return root * root;
  }

  NearestSoFar() = default;
  NearestSoFar(std::uint32_t label, float cost) : label_(label), cost_(cost) {}

  [[nodiscard]] std::uint32_t get_label() const { return label_; }
  [[nodiscard]] float get_cost() const { return cost_; }
  // Of the first alternative, which may be an estimate.
  [[nodiscard]] float get_second_cost() const { return costs_[0]; }

  [[nodiscard]] bool has_center(std::uint32_t center) const {
    return center == label_ ||
           _mm256_movemask_epi8(_mm256_cmpeq_epi32(centers_, _mm256_set1_epi32(static_cast<int>(center)))) != 0;
  }

  // Adds a new center by its exact cost.
  void add_center(std::uint32_t center, float cost) {
    if (cost < cost_ || (cost == cost_ && center < label_)) {
      std::swap(center, label_);
      std::swap(cost, cost_);
    }
    add_alternative(center, cost);
  }

  // Adds a new center that is not the nearest. Lanes with a higher cost shift up by one, and the first of them takes
  // it.
  void add_alternative(std::uint32_t center, float estimate) {
    const __m256i shift = _mm256_setr_epi32(0, 0, 1, 2, 3, 4, 5, 6);
    const __m256 new_costs = _mm256_set1_ps(estimate);
    const __m256 shifted_costs =
        _mm256_blend_ps(_mm256_permutevar8x32_ps(costs_, shift), _mm256_set1_ps(-kInfiniteCost), 1);
    const __m256i incoming_centers =
        _mm256_blendv_epi8(_mm256_set1_epi32(static_cast<int>(center)), _mm256_permutevar8x32_epi32(centers_, shift),
                           _mm256_castps_si256(_mm256_cmp_ps(shifted_costs, new_costs, _CMP_GT_OQ)));
    centers_ = _mm256_blendv_epi8(centers_, incoming_centers,
                                  _mm256_castps_si256(_mm256_cmp_ps(costs_, new_costs, _CMP_GT_OQ)));
    costs_ = _mm256_min_ps(costs_, _mm256_max_ps(shifted_costs, new_costs));
  }

  [[nodiscard]] NearCenters get_result() const {
    NearCenters result{.label = label_, .cost = cost_};
    std::memcpy(result.alternatives.data(), &centers_, sizeof(result.alternatives));
    return result;
  }

 private:
  static constexpr float kInfiniteCost = std::numeric_limits<float>::infinity();

  __m256 costs_ = _mm256_set1_ps(kInfiniteCost);
  __m256i centers_ = _mm256_set1_epi32(static_cast<int>(kNoCenter));
  std::uint32_t label_ = kNoCenter;
  float cost_ = kInfiniteCost;
};

}  // namespace coreset
