#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>

#include "base/buffer.h"
#include "base/matrix.h"
#include "kernels/nearest/int8_rows.h"

// The tiled kernels of nearest-center search. SIMD lanes run across centers, so that the results are the same on every
// instruction set.
namespace coreset {

// The centers of one pass over a row's codes. Arrays of estimates and margins are padded to a multiple of this.
inline constexpr std::size_t kPanelSize = 64;
// The most rows of one call of a float32 kernel.
inline constexpr std::size_t kTileRowCount = 24;
inline constexpr std::size_t kMaxTileRowCount = 8 * kTileRowCount;

// The upper half of a float32 estimate, which is a lower bound on it or negative.
using ShortEstimate = std::int16_t;

// The lowest estimate of each residue class of indexes, to a precision of about 2^-10.
struct LaneMinima {
  static constexpr std::size_t kCount = 16;

  // The estimates' bits, of which those in index_mask are replaced by index / kCount.
  alignas(64) std::array<std::int32_t, kCount> keys;
  std::int32_t index_mask;

  // Removes all estimates. Their indexes will be below `estimate_count`, a multiple of kCount.
  void reset_keys(std::size_t estimate_count) {
    keys.fill(std::numeric_limits<std::int32_t>::max());
    index_mask = static_cast<std::int32_t>(std::bit_ceil(estimate_count / kCount) - 1);
  }

  [[nodiscard]] std::uint32_t get_index(std::size_t lane) const { return (keys[lane] & index_mask) * kCount + lane; }
  [[nodiscard]] std::uint32_t find_lowest_index() const;
  // Returns the index of the lowest estimate in the other lanes.
  [[nodiscard]] std::uint32_t find_second_index() const {
    LaneMinima others = *this;
    others.keys[find_lowest_index() % kCount] = std::numeric_limits<std::int32_t>::max();
    return others.find_lowest_index();
  }
  // Returns a finite upper bound on the eight lowest finite estimates.
  [[nodiscard]] float bound_lowest_estimates() const;
};

// A group is the positions of one panel that are congruent modulo LaneMinima::kCount.
inline constexpr std::size_t kEstimateGroupSize = kPanelSize / LaneMinima::kCount;

// Positions in Int8Panels. `begin` is a multiple of kPanelSize, and so is `end` unless it is the center count.
struct PositionRange {
  std::size_t begin;
  std::size_t end;
};

// Quantized centers, transposed for estimate_int8_costs().
struct Int8Panels {
  explicit Int8Panels(const Int8Rows& centers);

  // Returns the row size of a float32 output of estimate_int8_costs().
  [[nodiscard]] std::size_t get_output_size() const { return scales.size() + group_margins.size(); }

  // The same for short estimates. The odd number of cache lines spreads the rows over a cache's sets.
  [[nodiscard]] std::size_t get_short_output_size() const { return scales.size() + kPanelSize / 2; }
  // Returns whether the codes exceed an L2 cache, so that every tile of rows reads them from farther away.
  [[nodiscard]] bool is_large() const { return codes.size() > std::size_t{2} << 20; }
  // The estimates of a small table fit the L2 cache beside it. For a large one, more rows share the cost of reading it.
  [[nodiscard]] std::size_t get_tile_row_count() const { return is_large() ? kMaxTileRowCount : kTileRowCount; }

  std::size_t column_count;  // A multiple of 4.
  // The centers' Int8Terms. The missing centers of the last panel are infinitely far.
  Buffer<float> scales;
  Buffer<float> squared_norms;
  Buffer<float> margins;
  Buffer<std::int32_t> initial_sums;
  Buffer<float> remainders;
  // The highest margin of each group and of each panel, and kPanelSize values of padding.
  Buffer<float> group_margins;
  Buffer<float> panel_margins;
  Buffer<std::uint8_t> codes;               // Indexed by [panel][column / 4][center][column % 4]. Padded for AMX.
  Buffer<std::int16_t> initial_chunk_sums;  // Indexed by [panel][chunk][center][half], modulo 2^16.
};

// Vectors, transposed for the float32 kernels.
struct Float32Panels {
  static constexpr std::size_t kSize = 32;

  // The missing vectors of the last panel consist of `padding`.
  Float32Panels(MatrixView vectors, float padding);

  std::size_t vector_count;
  std::size_t dimension;
  Buffer<float> values;  // Indexed by [panel][column][vector].
};

// In these, the rows of `output` have a padded size. It has a multiple of kTileRowCount, like the Int8Rows and the
// minima, and those beyond the input's are unspecified.

// Computes the estimates of Int8Terms for the first `row_count` `rows`, at most kMaxTileRowCount, and the positions in
// `range`, and adds them to `minima`. A row of `output` has the padded scores, which are the estimates minus the
// row's squared_norm, and then the lowest estimate of each group. The index of a minimum is the first of its group.
void estimate_int8_costs(const Int8Rows& rows, std::size_t row_count, const Int8Panels& panels, PositionRange range,
                         MutableMatrixView output, std::span<LaneMinima> minima);
// The same for reduced vectors, with half the cache footprint. The estimates take a row's and a center's remainders as
// parallel. The minima take their cosine as 1/2, which predicts the nearest center far better.
void estimate_int8_costs(const Int8Rows& rows, std::size_t row_count, const Int8Panels& panels, PositionRange range,
                         BasicMatrixView<ShortEstimate> output, std::span<LaneMinima> minima);
// Computes only those minima.
void rank_int8_costs(const Int8Rows& rows, std::size_t row_count, const Int8Panels& panels, PositionRange range,
                     std::span<LaneMinima> minima);
// Computes squared distances from differences. Eight times slower.
void estimate_float32_costs(std::span<const float* const> rows, const Float32Panels& panels, MutableMatrixView output);
// Computes dot products.
void multiply_rows(std::span<const float* const> rows, const Float32Panels& panels, MutableMatrixView output);

// Computes one row's estimates for the listed centers, and copies their margins. The count is a multiple of 4.
void estimate_listed_costs(const Int8Rows& rows, std::size_t row, const Int8Rows& centers,
                           std::span<const std::uint32_t> center_indexes, float* estimates, float* margins);

// The count of `estimates` is a positive multiple of LaneMinima::kCount.
LaneMinima find_lane_minima(std::span<const float> estimates);

// Lists, in ascending order, each index i for which estimates[i] is at most (radius + margins[i])^2 or `max_estimate`,
// and returns their count. Reads padded arrays, and may write kPanelSize more indexes.
std::size_t list_close_estimates(std::span<const float> estimates, const float* margins, float radius,
                                 float max_estimate, std::uint32_t* indexes);
// The same, in any order, for the positions in `range` of one row of estimate_int8_costs(). Adds the
// row's `squared_norm` to the listed scores.
std::size_t list_close_estimates(std::span<float> output_row, float squared_norm, const Int8Panels& panels,
                                 PositionRange range, float radius, float max_estimate, std::uint32_t* indexes);
// The same for short estimates from position 0 on, with the highest margin of each panel.
std::size_t list_close_estimates(std::span<const ShortEstimate> estimates, const Int8Panels& panels, float radius,
                                 std::uint32_t* indexes);

}  // namespace coreset
