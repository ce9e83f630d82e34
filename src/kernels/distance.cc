#include "kernels/distance.h"

#include "kernels/distance_lanes.h"

namespace coreset {

float compute_squared_distance(std::span<const float> first, std::span<const float> second) {
  return sum_terms(first.size(), [&](std::size_t index, std::size_t count, __m256 sums) {
    const __m256 difference = load_lanes(&first[index], count) - load_lanes(&second[index], count);
    return _mm256_fmadd_ps(difference, difference, sums);
  });
}

float compute_centered_product(std::span<const float> row, std::span<const float> origin,
                               std::span<const float> direction) {
  return sum_terms(row.size(), [&](std::size_t index, std::size_t count, __m256 sums) {
    const __m256 difference = load_lanes(&row[index], count) - load_lanes(&origin[index], count);
    return _mm256_fmadd_ps(difference, load_lanes(&direction[index], count), sums);
  });
}

}  // namespace coreset
