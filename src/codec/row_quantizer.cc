#include "codec/row_quantizer.h"

#include <cstring>

#include "codec/logarithmic_code.h"
#include "codec/row_lattice.h"

namespace coreset {

RowQuantizer::RowQuantizer(std::size_t dimension, std::uint64_t seed) : dimension_(dimension), seed_(seed) {}

RowPrecision RowQuantizer::choose_precision(std::uint16_t dither_seed, double noise_cost) const {
  const double squared_step = noise_cost / (0.25 * dimension_ * 0.75 / std::numbers::ln2);
  const double exponent = std::floor(estimate_log2(squared_step) / 2 - get_step_phase(dither_seed) + 0.5);
  if (exponent < kMinStepExponent) return {dither_seed, kExactStepExponent};
  return {dither_seed, static_cast<std::int16_t>(std::min<double>(exponent, kMaxStepExponent))};
}

double RowQuantizer::get_noise_cost(RowPrecision precision) const {
  return precision.is_exact() ? 0 : 0.25 * dimension_ * compute_step(precision) * compute_step(precision);
}

QuantizedRows RowQuantizer::quantize_rows(MatrixView rows, std::span<const RowPrecision> precisions) const {
  QuantizedRows result(dimension_, seed_);
  std::vector<std::int32_t> bits(dimension_);
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    std::memcpy(bits.data(), rows.get_row(row).data(), sizeof(float) * dimension_);
    result.append_integers({precisions[row].dither_seed, kExactStepExponent}, {}, bits);
  }
  return result;
}

void RowQuantizer::dequantize_rows(const QuantizedRows& rows, MutableMatrixView output) const {
  std::vector<std::int32_t> bits(dimension_);
  for (std::size_t row = 0; row < output.row_count; ++row) {
    rows.read_offsets(row, bits);
    std::memcpy(output.get_row(row).data(), bits.data(), sizeof(float) * dimension_);
  }
}

}  // namespace coreset
