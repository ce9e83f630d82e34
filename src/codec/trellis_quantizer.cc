#include "codec/trellis_quantizer.h"

#include <utility>

#include "kernels/instruction_set.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/trellis_quantizer.cc"
#include <hwy/foreach_target.h>  // IWYU pragma: keep
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace coreset::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using FloatTag = hn::CappedTag<float, kTileRowCount>;
using IntegerTag = hn::RebindToSigned<FloatTag>;
using Floats = hn::Vec<FloatTag>;
using Integers = hn::Vec<IntegerTag>;
using PathCosts = std::array<Floats, kTrellisStateCount>;

// A subset is the levels of one quantizer with one index parity: subset = 2 * parity + quantizer.
constexpr std::size_t kSubsetCount = 4;
// Per coordinate, the scratch memory has each subset's nearest symbol, then one decision bit per state.
constexpr std::size_t kWordCount = (kTrellisStateCount + 31) / 32;
constexpr std::size_t kScratchStride = kSubsetCount + kWordCount;

// Stores the nearest symbol in each subset and returns the costs.
HWY_INLINE std::array<Floats, kSubsetCount> find_candidates(Floats value, const IndexPenalties& penalties,
                                                            Lanes<std::int32_t>* symbols) {
  const FloatTag tag;
  const IntegerTag integer_tag;
  const Floats magnitude = hn::Abs(value);
  const Integers sign_mask = hn::BroadcastSignBit(hn::BitCast(integer_tag, value));
  std::array<Floats, kSubsetCount> costs;
#pragma GCC unroll 4
  for (std::size_t subset = 0; subset < kSubsetCount; ++subset) {
    // The levels are 4 * multiple + offset, except that index 0 has level 0.
    const auto quantizer = static_cast<int>(subset % 2);
    const auto parity = static_cast<int>(subset / 2);
    const auto offset = static_cast<float>(2 * parity - quantizer);
    const Floats shifted = hn::MulAdd(magnitude, hn::Set(tag, 0.25F), hn::Set(tag, offset < 0 ? 0.125F : -offset / 4));
    const Floats multiple = hn::Round(shifted);
    const Floats error = magnitude - hn::ZeroIfNegative(hn::MulAdd(multiple, hn::Set(tag, 4), hn::Set(tag, offset)));
    const Integers index = hn::ShiftLeft<1>(hn::ConvertInRangeTo(integer_tag, multiple)) + hn::Set(integer_tag, parity);
    const auto position = hn::IndicesFromVec(tag, hn::Min(index, hn::Set(integer_tag, kPenaltyCount - 1)));
    const Floats penalty = hn::TableLookupLanes(hn::LoadN(tag, penalties[subset % 2].data(), kPenaltyCount), position);
    costs[subset] = hn::MulAdd(error, error, penalty);
    const Integers signed_index = hn::Xor(index, sign_mask) - sign_mask;
    hn::Store(hn::ShiftLeft<1>(signed_index) + hn::Set(integer_tag, quantizer), integer_tag, symbols[subset].data());
  }
  return costs;
}

// One step of the Viterbi algorithm. A decision bit is set if the predecessor with the top bit set is cheaper.
HWY_INLINE void extend_paths(const PathCosts& HWY_RESTRICT paths, const std::array<Floats, kSubsetCount>& costs,
                             PathCosts& HWY_RESTRICT next_paths, Lanes<std::int32_t>* decisions) {
  const IntegerTag integer_tag;
#pragma GCC unroll 8
  for (std::uint32_t word = 0; word < kWordCount; ++word) {
    // Two accumulators halve the dependency chain.
    std::array<Integers, 2> bits = {hn::Zero(integer_tag), hn::Zero(integer_tag)};
#pragma GCC unroll 32
    for (std::uint32_t bit = 0; bit < std::min(32U, kTrellisStateCount); ++bit) {
      const std::uint32_t state = 32 * word + bit;
      const std::uint32_t subset = 2 * get_index_parity(state / 2, state % 2) + get_quantizer(state / 2);
      const Floats low_cost = paths[state / 2] + costs[subset];
      const Floats high_cost = paths[state / 2 + kTrellisStateCount / 2] + costs[subset ^ 2];
      next_paths[state] = hn::Min(low_cost, high_cost);
      const auto is_high = hn::RebindMask(integer_tag, high_cost < low_cost);
      const Integers mask = hn::Set(integer_tag, static_cast<std::int32_t>(1U << bit));
#if HWY_TARGET <= HWY_AVX3
      bits[bit % 2] = hn::MaskedAddOr(bits[bit % 2], is_high, bits[bit % 2], mask);
#else
      bits[bit % 2] |= hn::IfThenElseZero(is_high, mask);
#endif
    }
    hn::Store(bits[0] | bits[1], integer_tag, decisions[word].data());
  }
}

HWY_INLINE Integers find_cheapest_state(const PathCosts& paths) {
  const IntegerTag tag;
  Integers best_state = hn::Zero(tag);
  Floats best_cost = paths[0];
  for (std::uint32_t state = 1; state < kTrellisStateCount; ++state) {
    const auto is_cheaper = hn::RebindMask(tag, paths[state] < best_cost);
    best_state = hn::IfThenElse(is_cheaper, hn::Set(tag, static_cast<std::int32_t>(state)), best_state);
    best_cost = hn::Min(best_cost, paths[state]);
  }
  return best_state;
}

HWY_INLINE Integers compute_parity(Integers bits, std::uint32_t taps) {
  const IntegerTag tag;
  Integers parity = hn::Zero(tag);
#pragma GCC unroll 16
  for (int position = 0; position < std::bit_width(kTrellisStateCount); ++position) {
    if ((taps >> position) % 2 != 0) parity ^= hn::ShiftRightSame(bits, position);
  }
  return parity & hn::Set(tag, 1);
}

// Returns, in each lane, that lane of options[index].
HWY_INLINE Integers select_option(const Lanes<std::int32_t>* options, std::size_t option_count, Integers index) {
  const IntegerTag tag;
  Integers result = hn::Load(tag, options[0].data());
  for (std::size_t option = 1; option < option_count; ++option) {
    const auto is_selected = index == hn::Set(tag, static_cast<std::int32_t>(option));
    result = hn::IfThenElse(is_selected, hn::Load(tag, options[option].data()), result);
  }
  return result;
}

void search_trellis(const Tile& tile, float inverse_step, std::span<const std::int32_t> classes,
                    std::span<const IndexPenalties> penalties, Lanes<std::int32_t>* scratch,
                    std::span<Lanes<std::int16_t>> symbols) {
  const FloatTag tag;
  const IntegerTag integer_tag;
  const hn::Rebind<std::int16_t, FloatTag> symbol_tag;
  for (std::size_t lane = 0; lane < kTileRowCount; lane += hn::Lanes(tag)) {
    std::array<PathCosts, 2> paths;
    paths[0].fill(hn::Set(tag, 1e30F));
    paths[0][0] = hn::Zero(tag);
    for (std::size_t index = 0; index < tile.size(); ++index) {
      Lanes<std::int32_t>* const record = scratch + index * kScratchStride;
      const Floats value = hn::Load(tag, &tile[index][lane]) * hn::Set(tag, inverse_step);
      const auto costs = find_candidates(value, penalties[static_cast<std::size_t>(classes[index])], record);
      extend_paths(paths[index % 2], costs, paths[1 - index % 2], record + kSubsetCount);
    }
    Integers state = find_cheapest_state(paths[tile.size() % 2]);
    for (std::size_t index = tile.size(); index-- > 0;) {
      const Lanes<std::int32_t>* const record = scratch + index * kScratchStride;
      const Integers word = select_option(record + kSubsetCount, kWordCount, hn::ShiftRight<5>(state));
      const Integers top_bit = (word >> (state & hn::Set(integer_tag, 31))) & hn::Set(integer_tag, 1);
      const Integers transition = state | hn::ShiftLeft<std::countr_zero(kTrellisStateCount)>(top_bit);
      const Integers subset =
          hn::ShiftLeft<1>(compute_parity(transition, kParityTaps)) | compute_parity(transition, kQuantizerTaps);
      hn::StoreU(hn::DemoteTo(symbol_tag, select_option(record, kSubsetCount, subset)), symbol_tag,
                 &symbols[index][lane]);
      state = hn::ShiftRight<1>(transition);
    }
  }
}

}  // namespace
}  // namespace coreset::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace coreset {

HWY_EXPORT(search_trellis);

TrellisQuantizer::TrellisQuantizer(std::size_t dimension) : scratch_(dimension * HWY_NAMESPACE::kScratchStride) {}

void TrellisQuantizer::quantize_tile(const Tile& tile, float step, std::span<const std::int32_t> classes,
                                     std::span<const IndexPenalties> penalties,
                                     std::span<Lanes<std::int16_t>> symbols) {
  HWY_DYNAMIC_DISPATCH(search_trellis)(tile, 1 / step, classes, penalties, scratch_.data(), symbols);
}

}  // namespace coreset
#endif
