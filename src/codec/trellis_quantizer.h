#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "codec/tile.h"

// Trellis-coded quantization. Each coordinate has an integer index, and the parities of a row's earlier indexes drive
// a state machine that selects one of two quantizers for it. In units of the step, quantizer 0 has the even levels,
// and quantizer 1 has the odd levels and zero. The encoder searches all index sequences for the cheapest.

namespace coreset {

// Ungerboeck's code for one-dimensional signals.
inline constexpr std::uint32_t kTrellisStateCount = 64;
inline constexpr std::uint32_t kParityTaps = 0103;
inline constexpr std::uint32_t kQuantizerTaps = 0024;

// Unlike std::popcount, this vectorizes.
template <std::uint32_t kTaps>
constexpr std::uint32_t get_tap_parity(std::uint32_t bits) {
  if constexpr (kTaps == 0) {
    return 0;
  } else {
    return ((bits >> std::countr_zero(kTaps)) & 1) ^ get_tap_parity<kTaps&(kTaps - 1)>(bits);
  }
}

// A row starts in state 0. The next state is 2 * state + input bit, modulo the state count.
constexpr std::uint32_t get_quantizer(std::uint32_t state) { return get_tap_parity<kQuantizerTaps>(2 * state); }
constexpr std::uint32_t get_index_parity(std::uint32_t state, std::uint32_t input_bit) {
  return get_tap_parity<kParityTaps>(2 * state + input_bit);
}
constexpr std::uint32_t get_next_state(std::uint32_t state, std::int32_t index) {
  return (2 * state + (get_index_parity(state, 0) ^ (static_cast<std::uint32_t>(index) & 1))) % kTrellisStateCount;
}

// A symbol is 2 * index + quantizer.
constexpr std::int32_t get_level(std::int32_t symbol) {
  const std::int32_t doubled_index = symbol & ~1;
  return doubled_index - (symbol & 1) * ((doubled_index > 0 ? 1 : 0) - (doubled_index < 0 ? 1 : 0));
}

// The cost of each index's code length, in squared steps: penalties[quantizer][min(|index|, 7)].
inline constexpr std::size_t kPenaltyCount = 8;
using IndexPenalties = std::array<std::array<float, kPenaltyCount>, 2>;

// Holds the search's scratch memory. Not thread-safe.
class TrellisQuantizer {
 public:
  explicit TrellisQuantizer(std::size_t dimension);

  // Writes the symbols that minimize each row's squared error plus penalties. Coordinate i uses
  // penalties[classes[i]]. Requires |value| / step <= 32,000.
  void quantize_tile(const Tile& tile, float step, std::span<const std::int32_t> classes,
                     std::span<const IndexPenalties> penalties, std::span<Lanes<std::int16_t>> symbols);

 private:
  Buffer<Lanes<std::int32_t>> scratch_;
};

}  // namespace coreset
