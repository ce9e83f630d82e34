#include "codec/row_quantizer.h"

#include "base/error.h"
#include "base/parallel.h"
#include "codec/logarithmic_code.h"
#include "codec/row_lattice.h"
#include "codec/tile_quantizer.h"
#include "codec/trellis_search.h"

namespace coreset {
namespace {

constexpr std::size_t kBlockRowCount = 16 * kTileLaneCount;
// The mean of 4^x for x uniform on [-1/2, 1/2].
constexpr double kMeanSquaredStepRatio = 0.75 / std::numbers::ln2;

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

void RowQuantizer::dequantize_rows(const QuantizedRows& rows, MutableMatrixView output,
                                   const UnroundedRowVisitor& visit_row) const {
  check_argument(output.row_count == rows.get_row_count(),
                 "cannot dequantize rows: the output has row_count={}, expected {}", output.row_count,
                 rows.get_row_count());
  dequantize_range(rows, 0, output, visit_row);
}

void RowQuantizer::dequantize_range(const QuantizedRows& rows, std::size_t first_row, MutableMatrixView output,
                                    const UnroundedRowVisitor& visit_row) const {
  rows.check_quantizer(dimension_, seed_);
  check_argument(
      first_row + output.row_count <= rows.get_row_count() && (output.dimension == dimension_ || output.row_count == 0),
      "cannot dequantize rows: the output has end_row={} and dimension={}, expected at most {} and {}",
      first_row + output.row_count, output.dimension, rows.get_row_count(), dimension_);
  run_parallel_blocks(output.row_count, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    TileQuantizer tile_quantizer(*this);
    for (std::size_t first = begin; first < end; first += kTileLaneCount) {
      tile_quantizer.dequantize_tile(rows, first_row + first,
                                     output.slice_rows(first, std::min(kTileLaneCount, end - first)), visit_row);
    }
  });
}

}  // namespace coreset
