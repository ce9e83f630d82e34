// Helpers that the sketch kernels share. Highway includes this file once per target.
#if defined(CORESET_KERNELS_SKETCH_SIMD_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CORESET_KERNELS_SKETCH_SIMD_INL_H
#undef CORESET_KERNELS_SKETCH_SIMD_INL_H
#else
#define CORESET_KERNELS_SKETCH_SIMD_INL_H
#endif

#include <hwy/highway.h>

#include <type_traits>

#include "kernels/sketch/sketch_grid.h"

HWY_BEFORE_NAMESPACE();
namespace coreset::HWY_NAMESPACE::sketch_simd {

namespace hn = hwy::HWY_NAMESPACE;

inline constexpr hn::ScalableTag<std::int32_t> kIntTag;
inline constexpr hn::ScalableTag<float> kFloatTag;
inline constexpr std::size_t kLaneCount = hn::MaxLanes(kIntTag);
inline constexpr bool kHasVnni = HWY_TARGET == HWY_AVX3_DL;
// The bias of padding, whose score is below every threshold.
inline constexpr std::int32_t kPaddingBias = -(1 << 30);

using IntVector = hn::Vec<decltype(kIntTag)>;

// Coordinate is std::int8_t or std::int16_t.
template <typename Coordinate>
struct GridTraits {
  static constexpr bool kIsInt8 = sizeof(Coordinate) == 1;
  static constexpr std::size_t kWordCount = kSketchDimension * sizeof(Coordinate) / sizeof(std::int32_t);
  static constexpr int kMaxCoordinate = !kIsInt8   ? kMaxInt16Coordinate
                                        : kHasVnni ? kMaxInt8Coordinate
                                                   : kMaxPortableInt8Coordinate;
  // The int8 instructions need one unsigned operand.
  static constexpr int kRowOffset = kIsInt8 ? kMaxCoordinate + 1 : 0;
  // The number of row vectors that stay in registers while seeds stream past.
  static constexpr std::size_t kResidentVectorCount = (kHasVnni ? 16 : 8) / kWordCount;
};

// One quantized sketch per lane.
template <typename Coordinate>
struct Words {
  IntVector vectors[GridTraits<Coordinate>::kWordCount];
};

// The arrays of a QuantizedSketches. A local copy stays in registers, although vector stores may alias anything.
template <typename Coordinate>
struct QuantizedArrays {
  explicit QuantizedArrays(const QuantizedSketches& sketches)
      : values(sketches.get_array(0)), stride(sketches.get_array(1) - values), size(sketches.get_size()) {}

  [[nodiscard]] HWY_INLINE IntVector load_vector(std::size_t array, std::size_t first) const {
    return hn::Load(kIntTag, values + array * stride + first);
  }
  [[nodiscard]] HWY_INLINE IntVector broadcast_value(std::size_t array, std::size_t index) const {
    return hn::Set(kIntTag, values[array * stride + index]);
  }
  [[nodiscard]] HWY_INLINE Words<Coordinate> load_words(std::size_t first) const {
    Words<Coordinate> words;
    for (std::size_t word = 0; word < std::size(words.vectors); ++word)
      words.vectors[word] = load_vector(QuantizedSketches::kFirstWordArray + word, first);
    return words;
  }
  [[nodiscard]] HWY_INLINE Words<Coordinate> broadcast_words(std::size_t index) const {
    Words<Coordinate> words;
    for (std::size_t word = 0; word < std::size(words.vectors); ++word)
      words.vectors[word] = broadcast_value(QuantizedSketches::kFirstWordArray + word, index);
    return words;
  }

  const std::int32_t* values;
  std::size_t stride;
  std::size_t size;
};

template <typename Coordinate>
HWY_INLINE Words<Coordinate> add_row_offset(Words<Coordinate> words) {
  const hn::ScalableTag<std::make_unsigned_t<Coordinate>> tag;
  for (auto& vector : words.vectors)
    vector = hn::BitCast(kIntTag, hn::Add(hn::BitCast(tag, vector), hn::Set(tag, GridTraits<Coordinate>::kRowOffset)));
  return words;
}

// Returns bias + (offset row . seed). A seed's bias is -kRowOffset * (sum of its coordinates) - floor(|seed|^2 / 2),
// so |row|^2 - 2 * score is the squared distance or 1 less.
template <typename Coordinate>
HWY_INLINE IntVector compute_scores(const Words<Coordinate>& offset_rows, const Words<Coordinate>& seeds,
                                    IntVector bias) {
  using Traits = GridTraits<Coordinate>;
  const hn::ScalableTag<std::conditional_t<Traits::kIsInt8, std::uint8_t, std::int16_t>> row_tag;
  const auto get_row = [&](std::size_t word) HWY_ATTR { return hn::BitCast(row_tag, offset_rows.vectors[word]); };
  const auto get_seed = [&](std::size_t word)
                            HWY_ATTR { return hn::BitCast(hn::ScalableTag<Coordinate>(), seeds.vectors[word]); };
  for (std::size_t word = 0; word < Traits::kWordCount; word += 2) {
    if constexpr (!Traits::kIsInt8) {
      IntVector unused_sums = hn::Zero(kIntTag);
      bias = hn::ReorderWidenMulAccumulate(kIntTag, get_row(word), get_seed(word), bias, unused_sums);
      bias = hn::ReorderWidenMulAccumulate(kIntTag, get_row(word + 1), get_seed(word + 1), bias, unused_sums);
      bias = hn::RearrangeToOddPlusEven(bias, unused_sums);
    } else if constexpr (kHasVnni) {
      bias = hn::SumOfMulQuadAccumulate(kIntTag, get_row(word), get_seed(word), bias);
      bias = hn::SumOfMulQuadAccumulate(kIntTag, get_row(word + 1), get_seed(word + 1), bias);
    } else {
      const hn::ScalableTag<std::int16_t> tag;
      const auto sums = hn::Add(hn::SatWidenMulPairwiseAdd(tag, get_row(word), get_seed(word)),
                                hn::SatWidenMulPairwiseAdd(tag, get_row(word + 1), get_seed(word + 1)));
      bias = hn::Add(bias, hn::WidenMulPairwiseAdd(kIntTag, sums, hn::Set(tag, 1)));
    }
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

// With kCount equal to the lane count, returns the vector whose lane i is the sum of the lanes of get_vector(first +
// i). This takes 3 operations per vector, and has a shorter dependency chain than reducing each vector.
template <std::size_t kCount, typename Tag, typename GetVector>
HWY_INLINE hn::Vec<Tag> sum_each_vector(Tag tag, std::size_t first, const GetVector& get_vector) {
  if constexpr (kCount == 1) {
    return get_vector(first);
  } else {
    const auto lower = sum_each_vector<kCount / 2>(tag, first, get_vector);
    const auto upper = sum_each_vector<kCount / 2>(tag, first + kCount / 2, get_vector);
    return hn::Add(hn::ConcatEven(tag, upper, lower), hn::ConcatOdd(tag, upper, lower));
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
