#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "kernels/rotation.h"

namespace coreset {

// Encodes a row for a receiver that holds a nearby reference row which the sender lacks. The sender rotates and
// quantizes the row and keeps the low bits of each value; the receiver restores the high bits from its reference.
// Immutable and thread-safe. No method except prepare_reference allocates per call.
class ModuloCodec {
 public:
  static constexpr int kMinBitCount = 6;
  static constexpr int kMaxBitCount = 12;

  // Each of `bit_count` bits per value beyond the minimum halves the step. Throws kInvalidArgument if out of range.
  ModuloCodec(std::size_t dimension, int bit_count, std::uint64_t seed);

  static std::size_t get_row_size_bytes(std::size_t dimension, int bit_count);

  // Fills `output`, of get_row_size_bytes. `sketch_cost` estimates the squared distance from the finite `row` to the
  // reference; at kMinBitCount the squared error is near sketch_cost / 48. Any sketch_cost is safe: a poor one fails in
  // decode_row. Rows with different random `dither_key`s have independent errors, however close they are.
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
  int bit_count_;
  Rotation rotation_;
  Buffer<std::uint32_t> dither_factors_;  // Odd, one per coordinate.
};

}  // namespace coreset
