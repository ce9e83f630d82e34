#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "kernels/rotation.h"

namespace coreset {

// Encodes a row for a receiver that holds a nearby reference row which the sender lacks. The sender rotates and
// quantizes the row and keeps the low 6 bits of each value; the receiver restores the high bits from its reference.
// Immutable and thread-safe. No method except prepare_reference allocates per call.
class ModuloCodec {
 public:
  ModuloCodec(std::size_t dimension, std::uint64_t seed);

  static std::size_t get_row_size_bytes(std::size_t dimension);

  // Fills `output`, of get_row_size_bytes. `sketch_cost` estimates the squared distance from the finite `row` to the
  // reference; the squared error is near sketch_cost / 48. Any sketch_cost is safe: a poor one fails in decode_row.
  // Rows with different random `dither_key`s have independent errors, however close they are.
  void encode_row(std::span<const float> row, double sketch_cost, std::uint32_t dither_key,
                  std::span<char> output) const;

  [[nodiscard]] std::vector<double> prepare_reference(std::span<const float> reference) const;

  // Writes the row to `output` and returns its expected squared quantization error. Returns nothing, with unspecified
  // `output`, if the reference is too distant or `bytes` is damaged; the caller then requests the exact row.
  // `prepared` is prepare_reference(reference). Throws kInvalidArgument if `bytes` has the wrong size.
  [[nodiscard]] std::optional<float> decode_row(std::string_view bytes, std::uint32_t dither_key,
                                                std::span<const float> reference, std::span<const double> prepared,
                                                std::span<float> output) const;

 private:
  std::size_t dimension_;
  Rotation rotation_;
};

}  // namespace coreset
