#pragma once

#include <cstdint>
#include <span>

// A row as anchor + scale * codes. The results are the same on every instruction set.
namespace coreset {

// Returns the scale, which is finite and not negative. Decoding may still overflow.
float encode_residual(std::span<const float> row, std::span<const float> anchor, std::int8_t* codes);

void decode_residual(const std::int8_t* codes, float scale, const float* anchor, std::span<float> row);

}  // namespace coreset
