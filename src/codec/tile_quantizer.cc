#include "codec/tile_quantizer.h"

#include <cstring>

#include "base/error.h"
#include "codec/bit_packing.h"
#include "codec/row_lattice.h"
#include "codec/trellis_code.h"

namespace coreset {
namespace {

constexpr TileColumn<float> make_column(float value) {
  TileColumn<float> column;
  column.fill(value);
  return column;
}

void round_to_finite(std::span<const double> values, std::span<float> output) {
  constexpr float kMaxValue = std::numeric_limits<float>::max();
  for (std::size_t column = 0; column < output.size(); ++column)
    output[column] = std::clamp(static_cast<float>(values[column]), -kMaxValue, kMaxValue);
}

}  // namespace

TileQuantizer::TileQuantizer(const RowQuantizer& quantizer)
    : quantizer_(quantizer),
      search_(quantizer.get_dimension()),
      value_tile_(quantizer.get_dimension()),
      point_tile_(quantizer.get_dimension()),
      values_(kTileLaneCount, quantizer.get_dimension()),
      unrounded_row_(quantizer.get_dimension()),
      points_(kTileLaneCount, quantizer.get_dimension()),
      offsets_(kTileLaneCount, quantizer.get_dimension()) {}

const RowTile<float>& TileQuantizer::compute_inputs(std::span<const float* const> rows,
                                                    std::span<const RowPrecision> precisions) {
  TileColumn<std::uint32_t> dither_keys{};
  TileColumn<const float*> remainders{};
  lane_offsets_ = {};
  for (std::size_t lane = 0; lane < rows.size(); ++lane) {
    const std::span row(rows[lane], quantizer_.get_dimension());
    const float magnitude = find_max_magnitude(row);
    check_argument(std::isfinite(magnitude), "cannot quantize a row: value={}, expected a finite value", magnitude);
    check_step_exponent(precisions[lane].step_exponent);
    if (precisions[lane].is_exact()) continue;
    lane_offsets_[lane] = split_row(row, magnitude, precisions[lane], lane);
    remainders[lane] = values_.get_row(lane).data();
    dither_keys[lane] = compute_dither_key(quantizer_.get_seed(), precisions[lane]);
  }
  load_tile(remainders, value_tile_);
  quantizer_.get_rotation().rotate_tile(value_tile_);
  add_dither(make_column(1), dither_keys, value_tile_);
  return value_tile_;
}

void TileQuantizer::quantize_tile(MatrixView rows, std::span<const RowPrecision> precisions, QuantizedRows& result) {
  TileColumn<const float*> pointers{};
  for (std::size_t lane = 0; lane < rows.row_count; ++lane) pointers[lane] = rows.get_row(lane).data();
  search_.find_points(compute_inputs(std::span(pointers).first(rows.row_count), precisions), point_tile_);
  store_tile(point_tile_, rows.row_count, points_.get_row(0).data());
  for (std::size_t lane = 0; lane < rows.row_count; ++lane) {
    if (precisions[lane].is_exact() || compute_packed_width(points_.get_row(lane)) > kMaxPointWidth) {
      std::memcpy(offsets_.get_row(lane).data(), rows.get_row(lane).data(), rows.get_row(lane).size_bytes());
      result.append_integers({precisions[lane].dither_seed, kExactStepExponent}, {}, offsets_.get_row(lane));
    } else {
      result.append_integers(precisions[lane], points_.get_row(lane), get_offsets(lane));
    }
  }
}

void TileQuantizer::dequantize_tile(const QuantizedRows& rows, std::size_t first_row, MutableMatrixView output,
                                    const UnroundedRowVisitor& visit_row) {
  TileColumn<std::uint32_t> dither_keys{};
  for (std::size_t lane = 0; lane < output.row_count; ++lane) {
    rows.read_points(first_row + lane, points_.get_row(0));
    std::ranges::copy(points_.get_row(0), values_.get_row(lane).begin());
    dither_keys[lane] = compute_dither_key(quantizer_.get_seed(), rows.get_precision(first_row + lane));
  }
  load_tile(values_.get_row(0).data(), output.row_count, value_tile_);
  add_dither(make_column(-1), dither_keys, value_tile_);
  quantizer_.get_rotation().rotate_tile_back(value_tile_);
  store_tile(value_tile_, output.row_count, values_.get_row(0).data());
  for (std::size_t lane = 0; lane < output.row_count; ++lane) {
    join_row(rows, first_row + lane, values_.get_row(lane), unrounded_row_);
    if (visit_row) visit_row(first_row + lane, unrounded_row_);
    round_to_finite(unrounded_row_, output.get_row(lane));
  }
}

std::span<const std::int32_t> TileQuantizer::split_row(std::span<const float> row, float magnitude,
                                                       RowPrecision precision, std::size_t lane) {
  const OffsetGrid grid(precision);
  const float inverse_step = 1 / compute_step(precision);
  const std::span<float> remainders = values_.get_row(lane);
  if (grid.is_near_origin(magnitude)) {
    for (std::size_t column = 0; column < row.size(); ++column) remainders[column] = row[column] * inverse_step;
    return {};
  }
  const std::span<std::int32_t> offsets = offsets_.get_row(lane);
  for (std::size_t column = 0; column < row.size(); ++column) {
    offsets[column] = grid.encode_offset(row[column]);
    remainders[column] = static_cast<float>((row[column] - grid.decode_offset(offsets[column])) * inverse_step);
  }
  return offsets;
}

void TileQuantizer::join_row(const QuantizedRows& rows, std::size_t row, std::span<const float> negated_remainders,
                             std::span<double> output) {
  const RowPrecision precision = rows.get_precision(row);
  const std::span<std::int32_t> offsets = offsets_.get_row(0);
  if (precision.is_exact()) {
    rows.read_offsets(row, offsets);
    for (std::size_t column = 0; column < output.size(); ++column)
      output[column] = std::bit_cast<float>(offsets[column]);
    return;
  }
  const double factor = -compute_step(precision);
  if (!rows.has_offsets(row)) {
    for (std::size_t column = 0; column < output.size(); ++column) output[column] = negated_remainders[column] * factor;
    return;
  }
  rows.read_offsets(row, offsets);
  const OffsetGrid grid(precision);
  for (std::size_t column = 0; column < output.size(); ++column)
    output[column] = grid.decode_offset(offsets[column]) + negated_remainders[column] * factor;
}

}  // namespace coreset
