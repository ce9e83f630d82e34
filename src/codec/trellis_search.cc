#include "codec/trellis_search.h"

#include <bit>

#include "codec/trellis_code.h"
#include "kernels/instruction_set.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/trellis_search.cc"
#include <hwy/foreach_target.h>  // IWYU pragma: keep
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace coreset::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using FloatTag = hn::ScalableTag<float>;
using ShortTag = hn::ScalableTag<std::int16_t>;
using Shorts = hn::Vec<ShortTag>;

constexpr std::uint32_t kStateCount = 1U << kTrellisMemory;
using PathCosts = std::array<Shorts, kStateCount>;

// The search needs only the inputs modulo 4, which wrap around in 16 bits.
constexpr int kFractionScale = 0x10000 / kTrellisPeriod;
// An edge costs at most 2,048, and any state is 6 edges from the cheapest, so relative path costs fit in 16 bits.
constexpr std::int16_t kUnreachableCost = 16'384;
// Per column, the scratch memory has the fraction, which the chosen residue replaces, and one decision bit per state.
constexpr std::size_t kWordCount = kStateCount / 16;
constexpr std::size_t kScratchStride = 1 + kWordCount;

// An edge is its next state, plus kStateCount if the previous state has its top bit set.
constexpr std::uint32_t get_residue(std::uint32_t edge) {
  return 2 * (std::popcount(edge & kHighBitTaps) % 2) + std::popcount(edge & kLowBitTaps) % 2;
}

HWY_INLINE Shorts compute_parity(Shorts edge, std::uint32_t taps) {
  Shorts parity = hn::Zero(ShortTag());
#pragma GCC unroll 8
  for (std::size_t bit = 0; bit <= kTrellisMemory; ++bit) {
    if ((taps >> bit) % 2 != 0) parity ^= hn::ShiftRightSame(edge, static_cast<int>(bit));
  }
  return parity & hn::Set(ShortTag(), 1);
}

// A decision bit is set if the predecessor with the top bit set is cheaper.
HWY_INLINE void extend_paths(const PathCosts& HWY_RESTRICT paths, PathCosts& HWY_RESTRICT next_paths,
                             TileColumn<std::int16_t>* record, std::size_t lane) {
  const ShortTag tag;
  std::array<Shorts, kTrellisPeriod> costs;
#pragma GCC unroll 4
  for (std::size_t residue = 0; residue < kTrellisPeriod; ++residue) {
    const Shorts error =
        hn::Load(tag, &record[0][lane]) - hn::Set(tag, static_cast<std::int16_t>(residue * kFractionScale));
    costs[residue] = hn::ShiftRight<3>(hn::MulHigh(error, error)) - paths[0];
  }
#pragma GCC unroll 4
  for (std::uint32_t word = 0; word < kWordCount; ++word) {
    Shorts bits = hn::Zero(tag);
#pragma GCC unroll 16
    for (std::uint32_t bit = 0; bit < 16; ++bit) {
      const std::uint32_t state = 16 * word + 15 - bit;
      const Shorts low_cost = paths[state / 2] + costs[get_residue(state)];
      const Shorts high_cost = paths[(state + kStateCount) / 2] + costs[get_residue(state + kStateCount)];
      next_paths[state] = hn::Min(low_cost, high_cost);
#if HWY_TARGET <= HWY_AVX3
      bits = hn::MaskedAddOr(bits, high_cost < low_cost, bits, hn::Set(tag, static_cast<std::int16_t>(0x8000 >> bit)));
#else
      bits = bits + bits - hn::VecFromMask(tag, high_cost < low_cost);
#endif
    }
    hn::Store(bits, tag, &record[1 + word][lane]);
  }
}

HWY_INLINE void find_residues(std::size_t dimension, TileColumn<std::int16_t>* scratch, std::size_t lane) {
  const ShortTag tag;
  std::array<PathCosts, 2> paths;
  paths[0].fill(hn::Set(tag, kUnreachableCost));
  paths[0][0] = hn::Zero(tag);
  for (std::size_t column = 0; column < dimension; ++column) {
    extend_paths(paths[column % 2], paths[1 - column % 2], scratch + column * kScratchStride, lane);
  }
  const PathCosts& costs = paths[dimension % 2];
  Shorts state = hn::Zero(tag);
  Shorts best_cost = costs[0];
  for (std::uint32_t other = 1; other < kStateCount; ++other) {
    state = hn::IfThenElse(costs[other] < best_cost, hn::Set(tag, static_cast<std::int16_t>(other)), state);
    best_cost = hn::Min(best_cost, costs[other]);
  }
  for (std::size_t column = dimension; column-- > 0;) {
    TileColumn<std::int16_t>* const record = scratch + column * kScratchStride;
    Shorts bits = hn::Load(tag, &record[1][lane]);
    for (std::size_t word = 1; word < kWordCount; ++word) {
      bits = hn::IfThenElse(state < hn::Set(tag, static_cast<std::int16_t>(16 * word)), bits,
                            hn::Load(tag, &record[1 + word][lane]));
    }
    const Shorts edge = state | hn::ShiftLeft<kTrellisMemory>((bits >> (state & hn::Set(tag, 15))) & hn::Set(tag, 1));
    const Shorts residue = hn::ShiftLeft<1>(compute_parity(edge, kHighBitTaps)) | compute_parity(edge, kLowBitTaps);
    hn::Store(residue, tag, &record[0][lane]);
    state = hn::ShiftRight<1>(edge);
  }
}

void search_paths(const RowTile<float>& inputs, TileColumn<std::int16_t>* scratch, RowTile<std::int32_t>& points) {
  const FloatTag tag;
  const hn::RebindToSigned<FloatTag> integer_tag;
  const hn::Rebind<std::int16_t, FloatTag> short_tag;
  const auto inverse_period = hn::Set(tag, 1.0F / kTrellisPeriod);
  for (std::size_t column = 0; column < inputs.size(); ++column) {
    for (std::size_t lane = 0; lane < kTileLaneCount; lane += hn::Lanes(tag)) {
      const auto periods = hn::Load(tag, &inputs[column][lane]) * inverse_period;
      const auto fraction = hn::Round((periods - hn::Round(periods)) * hn::Set(tag, kTrellisPeriod * kFractionScale));
      hn::Store(hn::DemoteTo(short_tag, hn::ConvertInRangeTo(integer_tag, fraction)), short_tag,
                &scratch[column * kScratchStride][lane]);
    }
  }
  for (std::size_t lane = 0; lane < kTileLaneCount; lane += hn::Lanes(ShortTag())) {
    find_residues(inputs.size(), scratch, lane);
  }
  for (std::size_t column = 0; column < inputs.size(); ++column) {
    for (std::size_t lane = 0; lane < kTileLaneCount; lane += hn::Lanes(tag)) {
      const auto residue = hn::PromoteTo(integer_tag, hn::Load(short_tag, &scratch[column * kScratchStride][lane]));
      const auto periods = (hn::Load(tag, &inputs[column][lane]) - hn::ConvertTo(tag, residue)) * inverse_period;
      hn::Store(hn::ShiftLeft<2>(hn::ConvertInRangeTo(integer_tag, hn::Round(periods))) + residue, integer_tag,
                &points[column][lane]);
    }
  }
}

}  // namespace
}  // namespace coreset::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace coreset {

HWY_EXPORT(search_paths);

TrellisSearch::TrellisSearch(std::size_t dimension) : scratch_(dimension * HWY_NAMESPACE::kScratchStride) {}

void TrellisSearch::find_points(const RowTile<float>& inputs, RowTile<std::int32_t>& points) {
  HWY_DYNAMIC_DISPATCH(search_paths)(inputs, scratch_.data(), points);
}

// Measured on 10^6 uniform inputs per dimension. The fixed start state adds an error that converges to 0.77.
double get_trellis_error(std::size_t dimension) {
  constexpr double kColumnError = 0.2496;
  constexpr std::array kStartErrors = {0.0837, 0.167, 0.229, 0.274, 0.317, 0.356, 0.394, 0.429, 0.459, 0.487, 0.512,
                                       0.538,  0.562, 0.584, 0.602, 0.617, 0.632, 0.645, 0.658, 0.668, 0.678, 0.687,
                                       0.696,  0.703, 0.709, 0.717, 0.722, 0.726, 0.731, 0.735, 0.740, 0.743, 0.760};
  return kColumnError * static_cast<double>(dimension) + kStartErrors[std::min(dimension, kStartErrors.size()) - 1];
}

}  // namespace coreset
#endif
