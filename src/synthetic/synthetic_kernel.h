#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/matrix.h"

namespace coreset {

// Coordinate j of a row is
//   spectrum[j] * (family_scale * F[j] + offset_scale * O[j] + axis_scale * A[j] + noise_scale * S[j] * N[j]).
// F (from family_key) and N (from noise_key) are approximately normal, O and A (from cluster_key) are uniform, all
// with mean 0 and variance 1. S (from cluster_key) is uniform on [0.5, 1.5].
struct RowRecipe {
  std::uint64_t family_key = 0;
  std::uint64_t cluster_key = 0;
  std::uint64_t noise_key = 0;
  float family_scale = 0;
  float offset_scale = 0;
  float axis_scale = 0;
  float noise_scale = 0;
};

inline constexpr double kMeanSquaredCoordinateScale = 13.0 / 12;  // E[S^2].
inline constexpr std::size_t kSpectrumPadding = 16;

// Writes one row per recipe, bit-identically on every instruction set. `spectrum` has at least
// output.dimension + kSpectrumPadding values. Without cluster terms, O and A are 0 and S is 1.
void expand_recipes(std::span<const RowRecipe> recipes, const float* spectrum, bool has_cluster_terms,
                    MutableMatrixView output);

}  // namespace coreset
