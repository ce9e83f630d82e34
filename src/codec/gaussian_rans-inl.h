// The vector rANS coder of point_coder.cc, compiled once per Highway target.
#if defined(CORESET_CODEC_GAUSSIAN_RANS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CORESET_CODEC_GAUSSIAN_RANS_INL_H
#undef CORESET_CODEC_GAUSSIAN_RANS_INL_H
#else
#define CORESET_CODEC_GAUSSIAN_RANS_INL_H
#endif

#include <hwy/highway.h>

#include "codec/point_coder.h"

HWY_BEFORE_NAMESPACE();
namespace coreset::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::ScalableTag<float> kFloatTag;
constexpr hn::ScalableTag<std::int32_t> kIntegerTag;
constexpr hn::ScalableTag<std::uint32_t> kStateTag;
constexpr hn::Rebind<std::uint16_t, hn::ScalableTag<float>> kWordTag;
using Floats = hn::Vec<decltype(kFloatTag)>;
using Integers = hn::Vec<decltype(kIntegerTag)>;
using States = hn::Vec<decltype(kStateTag)>;
using LaneMask = hn::Mask<decltype(kIntegerTag)>;
constexpr std::size_t kVectorSize = hn::MaxLanes(kFloatTag);
constexpr std::size_t kVectorCount = kTileLaneCount / kVectorSize;

constexpr std::uint32_t kMinRansState = 1U << 16;
constexpr int kSlotBits = 15;
constexpr int kSlotCount = 1 << kSlotBits;
constexpr int kEscapeStart = kSlotCount - 4;  // The slots from here stand for any symbol that has none.
constexpr int kMedianSlot = kEscapeStart / 2;
constexpr float kMaxZScore = 4.5F;  // The tail beyond it rounds to no slots.

HWY_INLINE Integers set_integers(std::int32_t value) { return hn::Set(kIntegerTag, value); }
HWY_INLINE Floats set_floats(float value) { return hn::Set(kFloatTag, value); }
HWY_INLINE States cast_to_states(Integers values) { return hn::BitCast(kStateTag, values); }

// Returns about 2 * P(Z > z_score) for a standard normal Z. The fit costs 5e-5 bits a value.
HWY_INLINE Floats compute_tail(Floats z_score) {
  Floats root = hn::MulAdd(z_score, set_floats(0.0054375F), set_floats(-0.041925F));
  root = hn::MulAdd(hn::MulAdd(root, z_score, set_floats(-0.097599F)), z_score, set_floats(1));
  root *= root;
  root *= root;
  return root * root;
}

// Returns the number of slots below `z_score`.
HWY_INLINE Integers count_slots(Floats z_score) {
  const Floats tail = compute_tail(hn::Min(hn::Abs(z_score), set_floats(kMaxZScore)));
  const Integers count = hn::ConvertInRangeTo(kIntegerTag, hn::MulAdd(tail, set_floats(kMedianSlot), set_floats(0.5F)));
  return hn::IfNegativeThenElse(hn::BitCast(kIntegerTag, z_score), count, set_integers(kEscapeStart) - count);
}

// Returns, for each i, the z-score above which the upper tail has at most i slots.
HWY_NOINLINE Buffer<float> invert_tail() {
  Buffer<float> z_scores(kSlotCount / 2);
  for (std::size_t first = 0; first < z_scores.size(); first += kVectorSize) {
    const Floats tail = hn::Iota(kFloatTag, static_cast<float>(first) + 0.5F) / set_floats(kMedianSlot);
    Floats z_score = set_floats(0);
    for (int bit = 1; bit <= 24; ++bit) {
      const Floats next = z_score + set_floats(kMaxZScore / static_cast<float>(1 << bit));
      z_score = hn::IfThenElse(compute_tail(next) > tail, next, z_score);
    }
    hn::Store(z_score, kFloatTag, &z_scores[first]);
  }
  return z_scores;
}

const float* get_tail_z_scores() {
  static const Buffer<float> z_scores = invert_tail();
  return z_scores.data();
}

// A value's distance from its rounded mean is a symbol, followed by `shift` uniformly distributed bits.
struct Spread {
  Integers shift;    // Keeps `deviation` below 16, where every likely symbol has enough slots.
  Floats deviation;  // In symbols.
  Floats inverse_deviation;
  Floats inverse_symbol_size;
  bool has_shift;  // In any lane.
};

HWY_INLINE Spread compute_spread(Floats variance) {
  // Integrating the density over a symbol adds a variance of 1/12. Quantization noise alone has 1/16.
  variance = hn::Clamp(variance, set_floats(1.0F / 16), set_floats(0x1p37F));
  const Floats deviation = hn::Sqrt(hn::Max(variance - set_floats(1.0F / 12), variance * set_floats(0.25F)));
  const Integers exponent = hn::ShiftRight<23>(hn::BitCast(kIntegerTag, deviation));
  const Integers shift = hn::Max(exponent - set_integers(127 + 3), set_integers(0));
  const Floats inverse_size = hn::BitCast(kFloatTag, hn::ShiftLeft<23>(set_integers(127) - shift));
  return {shift, deviation * inverse_size, set_floats(1) / (deviation * inverse_size), inverse_size,
          !hn::AllTrue(kIntegerTag, shift == set_integers(0))};
}

// One vector of Gaussians over the integers.
struct Gaussians {
  HWY_INLINE Gaussians(Floats mean, const Spread& spread) : inverse_deviation(spread.inverse_deviation) {
    mean = hn::Clamp(mean, set_floats(-0x1p23F), set_floats(0x1p23F));
    const Floats rounded = hn::Round(mean);
    rounded_mean = hn::ConvertInRangeTo(kIntegerTag, rounded);
    position = (mean - rounded + set_floats(0.5F)) * spread.inverse_symbol_size;
  }

  [[nodiscard]] HWY_INLINE Integers get_first_slot(Floats symbol) const {
    return count_slots((symbol - position) * inverse_deviation);
  }

  Floats inverse_deviation;
  Integers rounded_mean;
  Floats position;  // Of the mean within symbol 0.
};

// Codes the vector of lanes from `lane`. A vector's words are in lane order, so the stream does not depend on
// kVectorSize if push_values gets ascending lanes and pop_values descending ones.
class GaussianRans {
 public:
  HWY_INLINE GaussianRans(PointStream& stream, std::size_t row_count)
      : stream_(stream), words_(stream.words.data()), word_count_(stream.word_count), row_count_(row_count) {}

  [[nodiscard]] std::size_t get_word_count() const { return word_count_; }

  HWY_INLINE void push_values(std::size_t lane, Integers values, Floats mean, const Spread& spread) {
    const LaneMask is_active = get_active_lanes(lane);
    const Gaussians gaussians(mean, spread);
    const Integers distance = values - gaussians.rounded_mean;
    const Integers symbol = distance >> spread.shift;
    Integers start = gaussians.get_first_slot(hn::ConvertTo(kFloatTag, symbol));
    Integers frequency = gaussians.get_first_slot(hn::ConvertTo(kFloatTag, symbol) + set_floats(1)) - start;
    frequency = hn::IfThenElse(is_active, frequency, set_integers(kSlotCount));
    const LaneMask is_escaped = frequency == set_integers(0);
    if (!hn::AllFalse(kIntegerTag, is_escaped)) [[unlikely]] {
      std::array<std::int32_t, kVectorSize> symbols;
      const std::size_t count = hn::CompressStore(symbol, is_escaped, kIntegerTag, symbols.data());
      stream_.escaped_symbols.append_range(std::span(symbols).first(count));
      start = hn::IfThenElse(is_escaped, set_integers(kEscapeStart), start);
      frequency = hn::IfThenElse(is_escaped, set_integers(kSlotCount - kEscapeStart), frequency);
    }
    if (spread.has_shift) [[unlikely]] {
      push_low_bits(distance, hn::IfThenElseZero(is_active, spread.shift));
    }

    States state = hn::LoadU(kStateTag, &stream_.states[lane]);
    const auto is_full =
        hn::RebindMask(kStateTag, hn::BitCast(kIntegerTag, hn::ShiftRight<32 - kSlotBits>(state)) >= frequency);
    hn::StoreU(hn::TruncateTo(kWordTag, hn::Compress(state, is_full)), kWordTag, words_ + word_count_);
    word_count_ += hn::CountTrue(kStateTag, is_full);
    state = hn::IfThenElse(is_full, hn::ShiftRight<16>(state), state);
    // The quotient is below 2^17, so this estimate is the quotient or one less.
    const Floats half_state = hn::ConvertTo(kFloatTag, hn::BitCast(kIntegerTag, hn::ShiftRight<1>(state)));
    const Floats factor = set_floats(2 - 0x1p-20F) / hn::ConvertTo(kFloatTag, frequency);
    const Floats low_bit = hn::ConvertTo(kFloatTag, hn::BitCast(kIntegerTag, state) & set_integers(1));
    Integers quotient = hn::ConvertInRangeTo(kIntegerTag, hn::MulAdd(low_bit, set_floats(0.5F), half_state) * factor);
    const Integers remainder = hn::BitCast(kIntegerTag, state) - quotient * frequency;
    const Integers correction = hn::IfThenZeroElse(remainder < frequency, set_integers(kSlotCount) - frequency);
    state = cast_to_states(hn::ShiftLeft<kSlotBits>(quotient) + hn::IfThenElseZero(is_active, start) + remainder +
                           correction);
    hn::StoreU(state, kStateTag, &stream_.states[lane]);
  }

  HWY_INLINE Integers pop_values(std::size_t lane, Floats mean, const Spread& spread) {
    const LaneMask is_active = get_active_lanes(lane);
    const Gaussians gaussians(mean, spread);
    const States old_state = hn::LoadU(kStateTag, &stream_.states[lane]);
    const Integers slot = hn::BitCast(kIntegerTag, old_state) & set_integers(kSlotCount - 1);
    const Integers symbol_slot = hn::Min(slot, set_integers(kEscapeStart - 1));
    const Integers tail_slot = hn::Min(symbol_slot, set_integers(kEscapeStart - 1) - symbol_slot);
    const Floats deviation =
        hn::CopySignToAbs(spread.deviation, hn::BitCast(kFloatTag, symbol_slot - set_integers(kMedianSlot)));
    Floats estimate =
        hn::Floor(hn::MulAdd(hn::GatherIndex(kFloatTag, tail_z_scores_, tail_slot), deviation, gaussians.position));
    Integers start = gaussians.get_first_slot(estimate);
    Integers end = gaussians.get_first_slot(estimate + set_floats(1));
    // Rounding makes about one estimate in 10^6 wrong by one.
    while (!hn::AllTrue(kIntegerTag, hn::AndNot(symbol_slot < start, symbol_slot < end))) [[unlikely]] {
      estimate += hn::ConvertTo(kFloatTag, hn::VecFromMask(kIntegerTag, symbol_slot < start) -
                                               hn::VecFromMask(kIntegerTag, symbol_slot >= end));
      start = gaussians.get_first_slot(estimate);
      end = gaussians.get_first_slot(estimate + set_floats(1));
    }
    Integers symbol = hn::ConvertInRangeTo(kIntegerTag, estimate);
    const LaneMask is_escaped = hn::And(is_active, slot > symbol_slot);
    if (!hn::AllFalse(kIntegerTag, is_escaped)) [[unlikely]] {
      symbol = hn::IfThenElse(is_escaped, pop_escaped_symbols(is_escaped), symbol);
      start = hn::IfThenElse(is_escaped, set_integers(kEscapeStart), start);
      end = hn::IfThenElse(is_escaped, set_integers(kSlotCount), end);
    }

    States state = cast_to_states(end - start) * hn::ShiftRight<kSlotBits>(old_state) + cast_to_states(slot - start);
    state = hn::IfThenElse(hn::RebindMask(kStateTag, is_active), state, old_state);
    const auto is_low = hn::ShiftRight<16>(state) == hn::Zero(kStateTag);
    const std::size_t count = hn::CountTrue(kStateTag, is_low);
    check_argument(count <= word_count_, "cannot decode points: the stream has too few words");
    word_count_ -= count;
    const States words = hn::Expand(hn::PromoteTo(kStateTag, hn::LoadU(kWordTag, words_ + word_count_)), is_low);
    hn::StoreU(hn::IfThenElse(is_low, hn::ShiftLeft<16>(state), state) | words, kStateTag, &stream_.states[lane]);

    if (spread.has_shift) [[unlikely]] {
      symbol = (symbol << spread.shift) + pop_low_bits(hn::IfThenElseZero(is_active, spread.shift));
    }
    return gaussians.rounded_mean + symbol;
  }

 private:
  [[nodiscard]] HWY_INLINE LaneMask get_active_lanes(std::size_t lane) const {
    return hn::Iota(kIntegerTag, lane) < set_integers(static_cast<std::int32_t>(row_count_));
  }

  HWY_INLINE void push_low_bits(Integers values, Integers bit_counts) {
    std::array<std::int32_t, kVectorSize> lane_values;
    std::array<std::int32_t, kVectorSize> lane_bit_counts;
    hn::StoreU(values, kIntegerTag, lane_values.data());
    hn::StoreU(bit_counts, kIntegerTag, lane_bit_counts.data());
    for (auto lanes = hn::BitsFromMask(kIntegerTag, bit_counts > set_integers(0)); lanes != 0; lanes &= lanes - 1) {
      stream_.low_bits.push_bits(lane_values[std::countr_zero(lanes)], lane_bit_counts[std::countr_zero(lanes)]);
    }
  }

  HWY_INLINE Integers pop_low_bits(Integers bit_counts) {
    std::array<std::int32_t, kVectorSize> lane_bit_counts;
    hn::StoreU(bit_counts, kIntegerTag, lane_bit_counts.data());
    Integers values = set_integers(0);
    for (auto lanes = hn::BitsFromMask(kIntegerTag, bit_counts > values); lanes != 0; lanes ^= std::bit_floor(lanes)) {
      const int lane = std::bit_width(lanes) - 1;
      values = hn::IfThenElse(hn::Iota(kIntegerTag, 0) == set_integers(lane),
                              set_integers(stream_.low_bits.pop_bits(lane_bit_counts[lane])), values);
    }
    return values;
  }

  HWY_INLINE Integers pop_escaped_symbols(LaneMask is_escaped) {
    std::vector<std::int32_t>& stack = stream_.escaped_symbols;
    const std::size_t count = hn::CountTrue(kIntegerTag, is_escaped);
    check_argument(count <= stack.size(), "cannot decode points: the stream has too few escaped symbols");
    const Integers symbols = hn::Expand(hn::LoadN(kIntegerTag, &stack[stack.size() - count], count), is_escaped);
    stack.resize(stack.size() - count);
    return symbols;
  }

  PointStream& stream_;
  std::uint16_t* words_;
  std::size_t word_count_;
  std::size_t row_count_;
  const float* tail_z_scores_ = get_tail_z_scores();
};

}  // namespace
}  // namespace coreset::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
