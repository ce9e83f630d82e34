#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

// Clusters far from the origin can be only a few float32 values wide. Rounding then changes their cost.
namespace coreset {

// Returns the distance between neighboring float32 values at `value`, or 0 if that is subnormal.
inline double get_float_spacing(float value) {
  return std::bit_cast<float>(std::bit_cast<std::uint32_t>(value) & 0x7f800000U) * 0x1p-23;
}

// Returns the expected squared error of a float32 value after Gaussian noise with `deviation` is added and the sum is
// rounded to `spacing`. Small noise is rounded away, and large noise gains spacing² / 12.
inline double compute_rounded_noise(double deviation, double spacing) {
  constexpr double kTableStep = 0.05;
  constexpr std::array<double, 12> kTable{0,      0,      0,      0.0009, 0.0124, 0.0455,
                                          0.0956, 0.1532, 0.2118, 0.2691, 0.3254, 0.3825};
  if (deviation >= spacing * kTableStep * (kTable.size() - 1)) return deviation * deviation + spacing * spacing / 12;
  const double position = deviation / (spacing * kTableStep);
  const std::size_t index = std::min(static_cast<std::size_t>(position), kTable.size() - 2);
  return spacing * spacing *
         (kTable[index] + (position - static_cast<double>(index)) * (kTable[index + 1] - kTable[index]));
}

}  // namespace coreset
