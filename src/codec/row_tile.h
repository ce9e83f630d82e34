#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"

// The row codec's kernels work on tiles: kTileLaneCount rows, transposed, so that each SIMD lane holds one row and no
// result depends on the vector width or on the other rows. tile[column][lane].
namespace coreset {

inline constexpr std::size_t kTileLaneCount = 32;

template <typename T>
using TileColumn = std::array<T, kTileLaneCount>;
template <typename T>
using RowTile = Buffer<TileColumn<T>>;

// T is float or std::int32_t, and each row has tile.size() values. A null pointer loads zeros.
template <typename T>
void load_tile(const TileColumn<const T*>& rows, RowTile<T>& tile);
// These two take `row_count` consecutive rows.
template <typename T>
void load_tile(const T* rows, std::size_t row_count, RowTile<T>& tile);
template <typename T>
void store_tile(const RowTile<T>& tile, std::size_t row_count, T* rows);

// Sets each value to value * factors[lane] + dither, where the dither is uniform on [-2, 2): one period of the trellis.
void add_dither(const TileColumn<float>& factors, const TileColumn<std::uint32_t>& dither_keys, RowTile<float>& tile);

// A seeded orthogonal transform. With b = 2^floor(log2(dimension)), each of three rounds applies sign flips and a
// Walsh-Hadamard transform to the first b columns and then, unless b == dimension, to the last b. Thread-safe.
class TileRotation {
 public:
  TileRotation(std::size_t dimension, std::uint64_t seed);

  void rotate_tile(RowTile<float>& tile) const;
  void rotate_tile_back(RowTile<float>& tile) const;

 private:
  std::vector<std::vector<float>> pass_factors_;  // +-1/sqrt(b).
};

}  // namespace coreset
