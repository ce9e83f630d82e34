#pragma once

#include <cstddef>
#include <cstdint>

// A trellis path is a sequence of integers, its points, whose bits 1 and 0 are the outputs of Ungerboeck's 64-state
// rate-1/2 convolutional code, started in state 0. The paths form a lattice that contains all multiples of 4.
namespace coreset {

inline constexpr std::size_t kTrellisMemory = 6;
inline constexpr std::uint32_t kHighBitTaps = 0b1000011;
inline constexpr std::uint32_t kLowBitTaps = 0b0010100;
inline constexpr int kTrellisPeriod = 4;

// Every point fits in a signed integer of this width, so float32 holds it exactly.
inline constexpr int kMaxPointWidth = 24;

// The code's parity check. Returns bit 0 of a point. get_point(lag) returns the point that is `lag` positions before
// it, from 1 to kTrellisMemory, or 0 before the path's start.
template <typename GetPoint>
std::int32_t predict_parity(const GetPoint& get_point) {
  return (get_point(1) ^ get_point(6) ^ ((get_point(2) ^ get_point(4)) >> 1)) & 1;
}

}  // namespace coreset
