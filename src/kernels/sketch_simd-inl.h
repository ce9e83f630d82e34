// Helpers that the sketch kernels share. Highway includes this file once per target.
#if defined(CORESET_KERNELS_SKETCH_SIMD_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CORESET_KERNELS_SKETCH_SIMD_INL_H
#undef CORESET_KERNELS_SKETCH_SIMD_INL_H
#else
#define CORESET_KERNELS_SKETCH_SIMD_INL_H
#endif

#include <hwy/highway.h>

#include "kernels/sketch_grid.h"

HWY_BEFORE_NAMESPACE();
namespace coreset::HWY_NAMESPACE::sketch_simd {

namespace hn = hwy::HWY_NAMESPACE;

inline constexpr hn::ScalableTag<std::int32_t> kIntTag;
inline constexpr hn::ScalableTag<float> kFloatTag;
inline constexpr std::size_t kLaneCount = hn::MaxLanes(kIntTag);
inline constexpr std::size_t kQuadCount = QuantizedSketches::kQuadCount;
// The bias of padding, whose score is below every threshold.
inline constexpr std::int32_t kPaddingBias = -(1 << 30);
// The number of row vectors that stay in registers while seeds stream past.
inline constexpr std::size_t kResidentVectorCount = kLaneCount == 16 ? 4 : 1;

using IntVector = hn::Vec<decltype(kIntTag)>;

// One quantized sketch per lane.
struct Quads {
  IntVector vectors[kQuadCount];
};

HWY_INLINE Quads load_quads(const QuantizedSketches& sketches, std::size_t first) {
  Quads quads;
  for (std::size_t quad = 0; quad < kQuadCount; ++quad)
    quads.vectors[quad] = hn::LoadU(kIntTag, sketches.get_array(quad) + first);
  return quads;
}

HWY_INLINE Quads broadcast_quads(const QuantizedSketches& sketches, std::size_t index) {
  Quads quads;
  for (std::size_t quad = 0; quad < kQuadCount; ++quad)
    quads.vectors[quad] = hn::Set(kIntTag, sketches.get_array(quad)[index]);
  return quads;
}

// Adds 128 to each coordinate.
HWY_INLINE Quads make_unsigned(Quads quads) {
  for (auto& vector : quads.vectors) vector = hn::Xor(vector, hn::Set(kIntTag, static_cast<std::int32_t>(0x80808080U)));
  return quads;
}

// Returns bias + (unsigned row . seed). With the seed's bias this is the score row . seed - floor(|seed|^2 / 2), so
// |row|^2 - 2 * score is the squared distance or 1 less.
HWY_INLINE IntVector compute_scores(const Quads& unsigned_rows, const Quads& seeds, IntVector bias) {
  for (std::size_t quad = 0; quad < kQuadCount; ++quad) {
    bias =
        hn::SumOfMulQuadAccumulate(kIntTag, hn::BitCast(hn::ScalableTag<std::uint8_t>(), unsigned_rows.vectors[quad]),
                                   hn::BitCast(hn::ScalableTag<std::int8_t>(), seeds.vectors[quad]), bias);
  }
  return bias;
}

template <typename Tag, typename Value>
HWY_INLINE hn::Vec<Tag> load_doubles(Tag tag, const Value* values) {
  if constexpr (std::is_same_v<Value, double>) {
    return hn::LoadU(tag, values);
  } else {
    return hn::PromoteTo(tag, hn::LoadU(hn::Rebind<float, Tag>(), values));
  }
}

// Calls body(pointer to the first sketch), with the sketches' own type.
template <typename Body>
HWY_INLINE auto visit_sketches(SketchSpan sketches, const Body& body) {
  return sketches.is_float32() ? body(sketches.get_float32_sketches().data())
                               : body(sketches.get_float64_sketches().data());
}

}  // namespace coreset::HWY_NAMESPACE::sketch_simd
HWY_AFTER_NAMESPACE();
#endif
