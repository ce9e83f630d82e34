#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "codec/bit_stack.h"
#include "codec/row_model.h"
#include "codec/row_tile.h"

// Entropy-codes tiles of trellis points with rANS, one state per lane. A point's distribution is a Gaussian around its
// origin plus its predicted residual, restricted to the parity that the trellis allows. The kernels compute it from a
// polynomial, so any mean and scale cost the same.
namespace coreset {

// A row's scale is 4 * log2 of its cost, rounded; see PredictorChoices.
inline constexpr int kMinRowScale = -16;
inline constexpr int kMaxRowScale = 176;

// Up to kTileLaneCount rows, in steps and rotated. A point minus its origin is the row's residual.
struct PointTile {
  explicit PointTile(std::size_t dimension) : origins(dimension), points(dimension), residuals(dimension) {}

  // Sets `residuals` from `points` and `origins`.
  void compute_residuals();

  std::size_t row_count = 0;
  RowTile<float> origins;  // The anchor plus the dither.
  RowTile<std::int32_t> points;
  RowTile<float> residuals;
};

// Each lane's best predictor, and its cost: the mean over the columns of squared innovation over variance. A row takes
// about dimension / 2 * log2(cost) bits plus a constant.
struct PredictorChoices {
  TileColumn<std::uint8_t> predictors{};
  TileColumn<float> costs{};
};
PredictorChoices choose_predictors(std::span<const RowPredictor> predictors, const RowTile<float>& residuals);

// A stack of tiles: pop_tile returns them in the reverse order of push_tile. Not thread-safe.
struct PointStream {
  // Creates an empty stream for tiles of at most `lane_count` rows.
  explicit PointStream(std::size_t lane_count);
  // Reads what append_to wrote for `value_count` points.
  PointStream(std::size_t lane_count, std::size_t value_count, ByteReader& reader);

  // Reads all members of `tile`, and overwrites its origins.
  void push_tile(const RowPredictor& predictor, const TileColumn<std::int32_t>& scales, PointTile& tile);
  // Reads the row count and the origins of `tile`, and writes its points. Throws kInvalidArgument if the stream ends.
  void pop_tile(const RowPredictor& predictor, const TileColumn<std::int32_t>& scales, PointTile& tile);

  void append_to(std::string& bytes) const;
  // Throws kInvalidArgument unless the stream is empty.
  void check_end() const;

  std::size_t state_count;
  TileColumn<std::uint32_t> states{};
  Buffer<std::uint16_t> words;  // Has at least kTileLaneCount words beyond word_count.
  std::size_t word_count = 0;
  std::vector<std::int32_t> escaped_symbols;  // Those whose probability rounds to zero.
  BitStack low_bits;                          // Of points with a large deviation.
};

}  // namespace coreset
