#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "codec/row_quantizer.h"
#include "codec/trellis_search.h"

namespace coreset {

// RowQuantizer's work on up to kTileLaneCount rows at a time, with one thread's buffers.
class TileQuantizer {
 public:
  // `quantizer` must outlive the object.
  explicit TileQuantizer(const RowQuantizer& quantizer);

  // Returns the inputs of the trellis search: the rows' remainders in steps, rotated and dithered. They and get_offsets
  // are valid until the next call of another method.
  const RowTile<float>& compute_inputs(std::span<const float* const> rows, std::span<const RowPrecision> precisions);
  [[nodiscard]] std::span<const std::int32_t> get_offsets(std::size_t lane) const { return lane_offsets_[lane]; }

  void quantize_tile(MatrixView rows, std::span<const RowPrecision> precisions, QuantizedRows& result);
  void dequantize_tile(const QuantizedRows& rows, std::size_t first_row, MutableMatrixView output,
                       const UnroundedRowVisitor& visit_row);

 private:
  // Writes the remainders, in steps, to the lane's row of values_. Returns the offsets, or none near the origin.
  std::span<const std::int32_t> split_row(std::span<const float> row, float magnitude, RowPrecision precision,
                                          std::size_t lane);
  void join_row(const QuantizedRows& rows, std::size_t row, std::span<const float> negated_remainders,
                std::span<double> output);

  const RowQuantizer& quantizer_;
  TrellisSearch search_;
  RowTile<float> value_tile_;
  RowTile<std::int32_t> point_tile_;
  Matrix values_;
  Buffer<double> unrounded_row_;
  BasicMatrix<std::int32_t> points_;
  BasicMatrix<std::int32_t> offsets_;
  TileColumn<std::span<const std::int32_t>> lane_offsets_;
};

}  // namespace coreset
