#pragma once

#include <immintrin.h>

#include <cstddef>
#include <span>

#include "base/prefetch.h"

// Reductions over one row. They use AVX2 on every CPU, which fixes the summation order and needs no dispatch.
namespace coreset {

inline constexpr std::size_t kLaneCount = 8;

// Loads values[0, min(count, 8)); the other lanes are zero.
inline __m256 load_lanes(const float* values, std::size_t count) {
  if (count >= kLaneCount) return _mm256_loadu_ps(values);
  const __m256i lane_indexes = _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7);
  return _mm256_maskload_ps(values, _mm256_cmpgt_epi32(_mm256_set1_epi32(static_cast<int>(count)), lane_indexes));
}

inline float sum_lanes(__m256 lanes) {
  __m128 sums = _mm256_castps256_ps128(lanes) + _mm256_extractf128_ps(lanes, 1);
  sums += _mm_movehl_ps(sums, sums);
  return sums[0] + sums[1];
}

// Returns the sum over `dimension` values. accumulate(index, count, sums) adds the terms of up to 8 values to `sums`.
template <typename Accumulate>
inline float sum_terms(std::size_t dimension, const Accumulate& accumulate) {
  __m256 first = _mm256_setzero_ps();
  __m256 second = first;
  __m256 third = first;
  __m256 fourth = first;
  std::size_t index = 0;
  for (; index + 4 * kLaneCount <= dimension; index += 4 * kLaneCount) {
    first = accumulate(index, kLaneCount, first);
    second = accumulate(index + kLaneCount, kLaneCount, second);
    third = accumulate(index + 2 * kLaneCount, kLaneCount, third);
    fourth = accumulate(index + 3 * kLaneCount, kLaneCount, fourth);
  }
  for (; index < dimension; index += kLaneCount) first = accumulate(index, dimension - index, first);
  return sum_lanes((first + second) + (third + fourth));
}

}  // namespace coreset
