#include "kernels/outer_products.h"

#include <immintrin.h>

#include <algorithm>
#include <array>

namespace coreset {
namespace {

// A tile's sums stay in registers.
constexpr std::size_t kTileHeight = 4;
constexpr std::size_t kTileWidth = kOuterProductPadding;
constexpr std::size_t kVectorSize = kTileWidth / 2;

using Tile = std::array<std::array<float, kTileWidth>, kTileHeight>;

// Returns the dot products of the columns from `first` with those from `second`.
Tile multiply_columns(MatrixView rows, std::size_t first, std::size_t second) {
  __m256 sums[kTileHeight][2] = {};  // NOLINT(modernize-avoid-c-arrays): std::array drops the type's attributes.
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    const float* values = rows.data + row * rows.dimension;
    const __m256 low = _mm256_loadu_ps(values + second);
    const __m256 high = _mm256_loadu_ps(values + second + kVectorSize);
#pragma GCC unroll 4
    for (std::size_t index = 0; index < kTileHeight; ++index) {
      const __m256 value = _mm256_set1_ps(values[first + index]);
      sums[index][0] = _mm256_fmadd_ps(value, low, sums[index][0]);
      sums[index][1] = _mm256_fmadd_ps(value, high, sums[index][1]);
    }
  }
  Tile tile{};
#pragma GCC unroll 4
  for (std::size_t index = 0; index < kTileHeight; ++index) {
    _mm256_storeu_ps(tile[index].data(), sums[index][0]);
    _mm256_storeu_ps(tile[index].data() + kVectorSize, sums[index][1]);
  }
  return tile;
}

}  // namespace

void add_outer_products(MatrixView rows, std::size_t first_column, std::size_t width, std::span<double> sums) {
  for (std::size_t left = 0; left < width; left += kTileWidth) {
    const std::size_t right = std::min(left + kTileWidth, width);
    for (std::size_t top = 0; top < right; top += kTileHeight) {
      const Tile tile = multiply_columns(rows, first_column + top, first_column + left);
      for (std::size_t first = top; first < std::min(top + kTileHeight, right); ++first) {
        const std::size_t offset = first * width - count_triangle_entries(first);
        for (std::size_t second = std::max(first, left); second < right; ++second)
          sums[offset + second] += tile[first - top][second - left];
      }
    }
  }
}

}  // namespace coreset
