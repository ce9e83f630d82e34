#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>

#include "base/matrix.h"
#include "codec/quantized_rows.h"

namespace coreset {

class TileRotation;

// Reads or changes a decoded row before it is rounded to float32. It is called concurrently for different rows.
using UnroundedRowVisitor = std::function<void(std::size_t row, std::span<double> values)>;

// Quantizes rows with subtractive dither: over dither seeds, the error has zero mean and is independent of the row.
// A decoded row depends on the row, `seed` and the precision alone. docs/encodings.md has the method.
// Immutable, cheap to copy and thread-safe; quantize_rows and dequantize_rows are parallel.
class RowQuantizer {
 public:
  RowQuantizer(std::size_t dimension, std::uint64_t seed);

  [[nodiscard]] std::size_t get_dimension() const { return dimension_; }
  [[nodiscard]] std::uint64_t get_seed() const { return seed_; }
  [[nodiscard]] const TileRotation& get_rotation() const { return *rotation_; }

  // Over any aligned range of 256 dither seeds, the mean of get_noise_cost is `noise_cost` within 0.5%; one row's is
  // 0.46 to 1.85 times that. Returns an exact precision if `noise_cost` is 0 or needs less than kMinStepExponent.
  [[nodiscard]] RowPrecision choose_precision(std::uint16_t dither_seed, double noise_cost) const;

  // Returns a row's expected squared error, before the decoded values are rounded to float32.
  [[nodiscard]] double get_noise_cost(RowPrecision precision) const;

  // Never coarsens, but keeps a row exact if a rotated value exceeds 2^23 steps. Throws kInvalidArgument for a value
  // that is not finite or an invalid precision.
  [[nodiscard]] QuantizedRows quantize_rows(MatrixView rows, std::span<const RowPrecision> precisions) const;

  // Writes finite values. `output` must have the shape of `rows`.
  void dequantize_rows(const QuantizedRows& rows, MutableMatrixView output,
                       const UnroundedRowVisitor& visit_row = {}) const;
  // The same for as many rows from `first_row` on as `output` has. `visit_row` gets their indexes in `rows`.
  void dequantize_range(const QuantizedRows& rows, std::size_t first_row, MutableMatrixView output,
                        const UnroundedRowVisitor& visit_row = {}) const;

 private:
  std::size_t dimension_;
  std::uint64_t seed_;
  std::shared_ptr<const TileRotation> rotation_;
};

}  // namespace coreset
