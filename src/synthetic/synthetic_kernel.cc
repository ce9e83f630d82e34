#include "synthetic/synthetic_kernel.h"

#include "base/random.h"
#include "kernels/instruction_set.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "synthetic/synthetic_kernel.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace coreset::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::ScalableTag<float> kFloats;
constexpr hn::ScalableTag<std::int32_t> kWords;
constexpr hn::ScalableTag<std::int16_t> kShorts;
constexpr hn::ScalableTag<std::uint8_t> kBytes;
constexpr hn::ScalableTag<std::int8_t> kSignedBytes;
constexpr hn::ScalableTag<std::uint64_t> kLongs;
using Words = hn::Vec<decltype(kWords)>;
using Floats = hn::Vec<decltype(kFloats)>;

// Four AES rounds on each 128-bit block.
template <typename Bytes>
HWY_INLINE Bytes encrypt_blocks(Bytes state) {
  constexpr RandomStream kRoundKeys{0};
  constexpr hn::DFromV<Bytes> kTag;
  constexpr hn::Repartition<std::uint64_t, decltype(kTag)> kKeyTag;
  HWY_UNROLL(4)
  for (std::uint64_t round = 0; round < 4; ++round) {
    state = hn::AESRound(state, hn::BitCast(kTag, hn::Set(kKeyTag, kRoundKeys.get_bits_at(round))));
  }
  return state;
}

// Encrypts the blocks (key, counter). That is a bijection, so no two blocks repeat, and the value of a coordinate does
// not depend on the vector width.
HWY_INLINE Words generate_words(Words key, Words counter) {
  const auto input = hn::BitCast(kBytes, hn::Xor(key, counter));
#if HWY_TARGET == HWY_AVX2
  // AVX2 has only 128-bit AES. Splitting the vector once is faster than AESRound's split in every round.
  constexpr hn::Half<decltype(kBytes)> kHalf;
  return hn::BitCast(kWords, hn::Combine(kBytes, encrypt_blocks(hn::UpperHalf(kHalf, input)),
                                         encrypt_blocks(hn::LowerHalf(kHalf, input))));
#else
  return hn::BitCast(kWords, encrypt_blocks(input));
#endif
}

// A weighted sum of each word's four bytes, with mean near 0. The weights are nearly equal, so the sum is bell-shaped,
// and coprime, so it takes millions of values. No intermediate value saturates.
HWY_INLINE Floats convert_to_normal(Words words) {
  const auto byte_weights = hn::BitCast(kSignedBytes, hn::Set(kShorts, static_cast<std::int16_t>(63 + (-59 * 256))));
  const auto pair_weights = hn::BitCast(kShorts, hn::Set(kWords, 1021 + (-1019 * 65536)));
  const auto pairs = hn::SatWidenMulPairwiseAdd(kShorts, hn::BitCast(kBytes, words), byte_weights);
  return hn::ConvertTo(kFloats, hn::WidenMulPairwiseAdd(kWords, pairs, pair_weights));
}

// The reciprocal standard deviations of convert_to_normal and of a uniform signed word.
constexpr float kNormalScale = 1.0F / 9'201'096;
constexpr float kUniformScale = 1.7320508F * 0x1p-31F;

}  // namespace

void expand_recipes(std::span<const RowRecipe> recipes, const float* spectrum, bool has_cluster_terms,
                    MutableMatrixView output) {
  const std::size_t lane_count = hn::Lanes(kFloats);
  const Words counter_mask = hn::Dup128VecFromValues(kWords, 0, 0, 0, -1);
  const Words first_counter = hn::And(hn::Iota(kWords, 0), counter_mask);
  const Words counter_step = hn::And(hn::Set(kWords, static_cast<std::int32_t>(lane_count)), counter_mask);
  for (std::size_t index = 0; index < recipes.size(); ++index) {
    const RowRecipe& recipe = recipes[index];
    const Words family_key = hn::BitCast(kWords, hn::Dup128VecFromValues(kLongs, recipe.family_key, 1));
    const Words cluster_key = hn::BitCast(kWords, hn::Dup128VecFromValues(kLongs, recipe.cluster_key, 2));
    const Words noise_key = hn::BitCast(kWords, hn::Dup128VecFromValues(kLongs, recipe.noise_key, 3));
    const Floats family_scale = hn::Set(kFloats, recipe.family_scale * kNormalScale);
    const Floats offset_scale = hn::Set(kFloats, recipe.offset_scale * kUniformScale);
    const Floats axis_scale = hn::Set(kFloats, recipe.axis_scale * kUniformScale);
    const Floats noise_scale = hn::Set(kFloats, recipe.noise_scale * kNormalScale);
    const Floats noise_scale_slope = hn::Mul(noise_scale, hn::Set(kFloats, 0x1p-32F));
    float* const row = output.get_row(index).data();
    Words counter = first_counter;
    for (std::size_t column = 0; column < output.dimension; column += lane_count) {
      Floats value = hn::Mul(convert_to_normal(generate_words(family_key, counter)), family_scale);
      Floats scale = noise_scale;
      if (has_cluster_terms) {
        // S, A and O take their leading bits from different parts of one word.
        const Words cluster = generate_words(cluster_key, counter);
        scale = hn::MulAdd(hn::ConvertTo(kFloats, cluster), noise_scale_slope, noise_scale);
        value = hn::MulAdd(hn::ConvertTo(kFloats, hn::ShiftLeft<20>(cluster)), offset_scale, value);
        value = hn::MulAdd(hn::ConvertTo(kFloats, hn::ShiftLeft<10>(cluster)), axis_scale, value);
      }
      value = hn::MulAdd(convert_to_normal(generate_words(noise_key, counter)), scale, value);
      value = hn::Mul(value, hn::LoadU(kFloats, spectrum + column));
      if (column + lane_count <= output.dimension) [[likely]] {
        hn::StoreU(value, kFloats, row + column);
      } else {
        hn::StoreN(value, kFloats, row + column, output.dimension - column);
      }
      counter = hn::Add(counter, counter_step);
    }
  }
}

}  // namespace coreset::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace coreset {

HWY_EXPORT(expand_recipes);

void expand_recipes(std::span<const RowRecipe> recipes, const float* spectrum, bool has_cluster_terms,
                    MutableMatrixView output) {
  HWY_DYNAMIC_DISPATCH(expand_recipes)(recipes, spectrum, has_cluster_terms, output);
}

}  // namespace coreset
#endif
