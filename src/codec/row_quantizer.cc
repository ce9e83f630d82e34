#include "codec/row_quantizer.h"

#include "base/error.h"
#include "base/parallel.h"
#include "codec/bit_packing.h"
#include "codec/logarithmic_code.h"
#include "codec/row_lattice.h"
#include "codec/row_tile.h"
#include "codec/trellis_code.h"
#include "codec/trellis_search.h"

namespace coreset {
namespace {

constexpr std::size_t kBlockRowCount = 16 * kTileLaneCount;
// The mean of 4^x for x uniform on [-1/2, 1/2].
constexpr double kMeanSquaredStepRatio = 0.75 / std::numbers::ln2;

constexpr TileColumn<float> make_column(float value) {
  TileColumn<float> column;
  column.fill(value);
  return column;
}

// Holds one thread's buffers for tiles of up to kTileLaneCount rows.
class TileQuantizer {
 public:
  explicit TileQuantizer(const RowQuantizer& quantizer)
      : quantizer_(quantizer),
        search_(quantizer.get_dimension()),
        value_tile_(quantizer.get_dimension()),
        point_tile_(quantizer.get_dimension()),
        values_(kTileLaneCount, quantizer.get_dimension()),
        points_(kTileLaneCount, quantizer.get_dimension()),
        offsets_(kTileLaneCount, quantizer.get_dimension()) {}

  void quantize_tile(MatrixView rows, std::span<const RowPrecision> precisions, QuantizedRows& result) {
    TileColumn<std::uint32_t> dither_keys{};
    TileColumn<const float*> remainders{};
    TileColumn<std::span<const std::int32_t>> offsets{};
    for (std::size_t lane = 0; lane < rows.row_count; ++lane) {
      const float magnitude = find_max_magnitude(rows.get_row(lane));
      check_argument(std::isfinite(magnitude), "cannot quantize a row: value={}, expected a finite value", magnitude);
      check_step_exponent(precisions[lane].step_exponent);
      if (precisions[lane].is_exact()) continue;
      offsets[lane] = split_row(rows.get_row(lane), magnitude, precisions[lane], lane);
      remainders[lane] = values_.get_row(lane).data();
      dither_keys[lane] = compute_dither_key(quantizer_.get_seed(), precisions[lane]);
    }
    load_tile(remainders, value_tile_);
    quantizer_.get_rotation().rotate_tile(value_tile_);
    add_dither(make_column(1), dither_keys, value_tile_);
    search_.find_points(value_tile_, point_tile_);
    store_tile(point_tile_, rows.row_count, points_.get_row(0).data());
    for (std::size_t lane = 0; lane < rows.row_count; ++lane) {
      if (precisions[lane].is_exact() || compute_packed_width(points_.get_row(lane)) > kMaxPointWidth) {
        std::memcpy(offsets_.get_row(lane).data(), rows.get_row(lane).data(), rows.get_row(lane).size_bytes());
        result.append_integers({precisions[lane].dither_seed, kExactStepExponent}, {}, offsets_.get_row(lane));
      } else {
        result.append_integers(precisions[lane], points_.get_row(lane), offsets[lane]);
      }
    }
  }

  void dequantize_tile(const QuantizedRows& rows, std::size_t first_row, MutableMatrixView output) {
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
      join_row(rows, first_row + lane, values_.get_row(lane), output.get_row(lane));
    }
  }

 private:
  // Writes the remainders, in steps, to the lane's row of values_. Returns the offsets, or none near the origin.
  std::span<const std::int32_t> split_row(std::span<const float> row, float magnitude, RowPrecision precision,
                                          std::size_t lane) {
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

  void join_row(const QuantizedRows& rows, std::size_t row, std::span<const float> negated_remainders,
                std::span<float> output) {
    constexpr float kMaxValue = std::numeric_limits<float>::max();
    const RowPrecision precision = rows.get_precision(row);
    const std::span<std::int32_t> offsets = offsets_.get_row(0);
    if (precision.is_exact()) {
      rows.read_offsets(row, offsets);
      std::memcpy(output.data(), offsets.data(), output.size_bytes());
      return;
    }
    const float factor = -compute_step(precision);
    if (!rows.has_offsets(row)) {
      for (std::size_t column = 0; column < output.size(); ++column) {
        output[column] = std::clamp(negated_remainders[column] * factor, -kMaxValue, kMaxValue);
      }
      return;
    }
    rows.read_offsets(row, offsets);
    const OffsetGrid grid(precision);
    for (std::size_t column = 0; column < output.size(); ++column) {
      const double value = grid.decode_offset(offsets[column]) + double{negated_remainders[column]} * factor;
      output[column] = static_cast<float>(std::clamp<double>(value, -kMaxValue, kMaxValue));
    }
  }

  const RowQuantizer& quantizer_;
  TrellisSearch search_;
  RowTile<float> value_tile_;
  RowTile<std::int32_t> point_tile_;
  Matrix values_;
  BasicMatrix<std::int32_t> points_;
  BasicMatrix<std::int32_t> offsets_;
};

}  // namespace

RowQuantizer::RowQuantizer(std::size_t dimension, std::uint64_t seed)
    : dimension_(dimension), seed_(seed), rotation_(std::make_shared<TileRotation>(dimension, seed)) {
  check_argument(dimension > 0, "cannot create a row quantizer: dimension=0, expected at least 1");
}

RowPrecision RowQuantizer::choose_precision(std::uint16_t dither_seed, double noise_cost) const {
  check_argument(noise_cost >= 0, "cannot choose a row's precision: noise_cost={}, expected at least 0", noise_cost);
  const double squared_step = std::abs(noise_cost) / (get_trellis_error(dimension_) * kMeanSquaredStepRatio);
  const double exponent = std::floor(estimate_log2(squared_step) / 2 - get_step_phase(dither_seed) + 0.5);
  if (exponent < kMinStepExponent) return {dither_seed, kExactStepExponent};
  return {dither_seed, static_cast<std::int16_t>(std::min<double>(exponent, kMaxStepExponent))};
}

double RowQuantizer::get_noise_cost(RowPrecision precision) const {
  if (precision.is_exact()) return 0;
  const double step = compute_step(precision);
  return get_trellis_error(dimension_) * step * step;
}

QuantizedRows RowQuantizer::quantize_rows(MatrixView rows, std::span<const RowPrecision> precisions) const {
  check_argument(rows.row_count == precisions.size() && (rows.dimension == dimension_ || rows.row_count == 0),
                 "cannot quantize rows: row_count={} and dimension={}, expected {} and {}", rows.row_count,
                 rows.dimension, precisions.size(), dimension_);
  std::vector blocks((rows.row_count + kBlockRowCount - 1) / kBlockRowCount, QuantizedRows(dimension_, seed_));
  run_parallel_blocks(rows.row_count, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    TileQuantizer tile_quantizer(*this);
    for (std::size_t first = begin; first < end; first += kTileLaneCount) {
      const std::size_t count = std::min(kTileLaneCount, end - first);
      tile_quantizer.quantize_tile(rows.slice_rows(first, count), precisions.subspan(first, count),
                                   blocks[begin / kBlockRowCount]);
    }
  });
  QuantizedRows result(dimension_, seed_);
  result.append_blocks(blocks);
  return result;
}

void RowQuantizer::dequantize_rows(const QuantizedRows& rows, MutableMatrixView output) const {
  rows.check_quantizer(dimension_, seed_);
  check_argument(output.row_count == rows.get_row_count() && (output.dimension == dimension_ || output.row_count == 0),
                 "cannot dequantize rows: the output has row_count={} and dimension={}, expected {} and {}",
                 output.row_count, output.dimension, rows.get_row_count(), dimension_);
  run_parallel_blocks(output.row_count, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    TileQuantizer tile_quantizer(*this);
    for (std::size_t first = begin; first < end; first += kTileLaneCount) {
      tile_quantizer.dequantize_tile(rows, first, output.slice_rows(first, std::min(kTileLaneCount, end - first)));
    }
  });
}

}  // namespace coreset
