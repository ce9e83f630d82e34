#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "codec/row_quantizer.h"

// Sends quantized rows to a receiver that has an estimate of each, which the sender lacks. A row is 32 bits of its hash
// and the low bits of each point / 2. The trellis determines bit 0, and the estimate the high bits and the offsets.
// Every function runs on the calling thread.
namespace coreset {

// Returns the bits per value for an estimate with the expected squared error `estimate_noise_cost`, at which a value
// fails with a probability of at most 2e-6. Returns nothing if the row must be sent whole.
std::optional<std::uint8_t> choose_low_bit_count(const RowQuantizer& quantizer, RowPrecision precision,
                                                 double estimate_noise_cost);

// Throws kInvalidArgument if a bit count is out of range.
std::size_t get_low_bits_size(std::size_t dimension, std::span<const std::uint8_t> bit_counts);

std::string encode_low_bits(const QuantizedRows& rows, std::span<const std::uint8_t> bit_counts);

// Appends the rows whose hashes match to `rows`, which must be of `quantizer`, and returns which those are. The three
// spans have one entry per row. Throws kInvalidArgument if `bytes` has the wrong size.
std::vector<bool> decode_low_bits(const RowQuantizer& quantizer, std::string_view bytes,
                                  std::span<const float* const> estimates, std::span<const RowPrecision> precisions,
                                  std::span<const std::uint8_t> bit_counts, QuantizedRows& rows);

}  // namespace coreset
