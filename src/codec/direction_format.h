#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "codec/logarithmic_code.h"
#include "codec/tile.h"

// Constants that the direction encoder and decoder share. docs/encodings.md specifies the format.

namespace coreset {

// Coordinates of one class share a pair of entropy tables, one per quantizer.
inline constexpr std::int32_t kMaxClassCount = 48;

// Gains and noise amplitudes are sent relative to this code. Code 0 means zero.
using AmplitudeCode = LogarithmicCode<7>;
inline constexpr std::int32_t kAmplitudeOrigin = AmplitudeCode::encode_nearest(0x1p-24);
inline constexpr std::int32_t kMaxAmplitudeCode = AmplitudeCode::encode_nearest(0x1p16) - kAmplitudeOrigin;

// Each block of rows is one entropy-coded stream.
constexpr std::size_t get_block_row_count(std::size_t dimension) {
  return std::max<std::size_t>(8192 / dimension, 4) * kTileRowCount;
}

}  // namespace coreset
