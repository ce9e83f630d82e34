#pragma once

#include <bit>
#include <cstdint>

namespace coreset {

// The upper half of a float32: its full range at a relative precision of 2^-8.
enum class Bfloat16 : std::uint16_t {};

inline Bfloat16 round_to_bfloat16(double value) {
  return static_cast<Bfloat16>((std::bit_cast<std::uint32_t>(static_cast<float>(value)) + 0x8000) >> 16);
}

inline float widen_bfloat16(Bfloat16 value) { return std::bit_cast<float>(static_cast<std::uint32_t>(value) << 16); }

}  // namespace coreset
