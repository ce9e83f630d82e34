#pragma once

#include <array>
#include <cstddef>

#include "base/buffer.h"

namespace coreset::version1 {

// The residual kernels work on tiles: kTileRowCount rows, transposed, so that each SIMD lane holds one row and no
// result depends on the vector width. tile[coordinate][lane].
inline constexpr std::size_t kTileRowCount = 16;

template <typename T>
using Lanes = std::array<T, kTileRowCount>;

using Tile = Buffer<Lanes<float>>;

}  // namespace coreset::version1
