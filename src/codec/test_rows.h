#pragma once

#include <array>
#include <bit>
#include <cmath>
#include <cstdint>

#include <span>

#include "base/matrix.h"
#include "base/random.h"
#include "codec/row_quantizer.h"

// Row generators for the codec tests and fuzz seeds.

namespace coreset {

enum class RowKind : std::uint8_t { kGaussian, kCorrelated, kSparse, kSigns, kHeavyTailed, kTimestamp, kAnyFinite };

inline constexpr std::array kRowKinds = {RowKind::kGaussian, RowKind::kCorrelated,  RowKind::kSparse,
                                         RowKind::kSigns,    RowKind::kHeavyTailed, RowKind::kTimestamp,
                                         RowKind::kAnyFinite};

inline float draw_value(RowKind kind, std::size_t column, float previous, RandomStream& random) {
  const auto normal = static_cast<float>(random.draw_normal());
  switch (kind) {
    case RowKind::kGaussian:
      return normal;
    case RowKind::kCorrelated:
      return 0.95F * previous + normal;
    case RowKind::kSparse:
      return random.draw_index(20) == 0 ? std::round(3 * normal * normal) : 0;
    case RowKind::kSigns:
      return normal > 0 ? 1 : -1;
    case RowKind::kHeavyTailed:
      return normal / static_cast<float>(random.draw_uniform() + 1e-9);
    case RowKind::kTimestamp:
      return column == 0 ? 1.7e9F + 1e6F * normal : 1e-3F * normal;
    case RowKind::kAnyFinite:
      break;
  }
  const auto magnitude = std::bit_cast<float>(static_cast<std::uint32_t>(random.draw_index(0x7f800000)));
  return normal > 0 ? magnitude : -magnitude;
}

inline Matrix generate_rows(RowKind kind, std::size_t row_count, std::size_t dimension, std::uint64_t seed) {
  RandomStream random({seed, row_count, dimension});
  Matrix rows(row_count, dimension);
  for (std::size_t row = 0; row < row_count; ++row) {
    float previous = 0;
    for (std::size_t column = 0; column < dimension; ++column) {
      rows.get_row(row)[column] = previous = draw_value(kind, column, previous, random);
    }
  }
  return rows;
}

inline double measure_squared_error(std::span<const float> left, std::span<const float> right) {
  double sum = 0;
  for (std::size_t index = 0; index < left.size(); ++index) {
    const double difference = double{left[index]} - right[index];
    sum += difference * difference;
  }
  return sum;
}

// Row i gets the dither seed i modulo `seed_count`.
inline QuantizedRows quantize_evenly(const RowQuantizer& quantizer, MatrixView rows, double noise_cost,
                                     std::size_t seed_count = 0x10000) {
  std::vector<RowPrecision> precisions(rows.row_count);
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    precisions[row] = quantizer.choose_precision(static_cast<std::uint16_t>(row % seed_count), noise_cost);
  }
  return quantizer.quantize_rows(rows, precisions);
}

inline Matrix dequantize_all(const RowQuantizer& quantizer, const QuantizedRows& rows) {
  Matrix values(rows.get_row_count(), quantizer.get_dimension());
  quantizer.dequantize_rows(rows, values.get_mutable_view());
  return values;
}

inline bool are_values_finite(MatrixView rows) {
  return std::ranges::all_of(rows.get_values(), [](float value) { return std::isfinite(value); });
}

}  // namespace coreset
