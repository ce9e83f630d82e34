#include "kernels/distance.h"

#include "kernels/distance_lanes.h"

namespace coreset {

float compute_squared_distance(std::span<const float> first, std::span<const float> second) {
  return sum_terms(first.size(), [&](std::size_t index, std::size_t count, __m256 sums) {
    const __m256 difference = load_lanes(&first[index], count) - load_lanes(&second[index], count);
    return _mm256_fmadd_ps(difference, difference, sums);
  });
}

float compute_dot_product(std::span<const float> first, std::span<const float> second) {
  return sum_terms(first.size(), [&](std::size_t index, std::size_t count, __m256 sums) {
    return _mm256_fmadd_ps(load_lanes(&first[index], count), load_lanes(&second[index], count), sums);
  });
}

}  // namespace coreset
