#include "kernels/rotation.h"

#include <bit>
#include <cmath>

#include "base/error.h"
#include "base/random.h"
#include "kernels/instruction_set.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/rotation.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace coreset::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// Applies the butterflies of all strides below the lane count.
template <typename Tag>
HWY_INLINE hn::Vec<Tag> transform_lanes(Tag tag, hn::Vec<Tag> values) {
  const hn::RebindToUnsigned<Tag> index_tag;
  HWY_UNROLL(4)
  for (std::size_t level = 0; level < hwy::CeilLog2(hn::MaxLanes(tag)); ++level) {
    const auto stride = hn::Set(index_tag, 1U << level);
    const auto is_upper = hn::RebindMask(tag, hn::TestBit(hn::Iota(index_tag, 0), stride));
    const auto partners = hn::IndicesFromVec(tag, hn::Xor(hn::Iota(index_tag, 0), stride));
    values = hn::MulAdd(values, hn::IfThenElse(is_upper, hn::Set(tag, -1), hn::Set(tag, 1)),
                        hn::TableLookupLanes(values, partners));
  }
  return values;
}

// Applies the butterflies of kLevelCount strides from `stride`.
template <std::size_t kLevelCount, typename Tag>
HWY_INLINE void transform_vectors(Tag tag, hn::TFromD<Tag>* values, std::size_t size, std::size_t stride) {
  constexpr std::size_t kRadix = 1 << kLevelCount;
  for (std::size_t first = 0; first < size; first += kRadix * stride) {
    for (auto* group = values + first; group < values + first + stride; group += hn::MaxLanes(tag)) {
      hn::Vec<Tag> vectors[kRadix];
      HWY_UNROLL(8)
      for (std::size_t index = 0; index < kRadix; ++index) vectors[index] = hn::LoadU(tag, group + index * stride);
      HWY_UNROLL(24)
      for (std::size_t step = 0; step < kLevelCount * kRadix; ++step) {
        const std::size_t lower = step % kRadix;
        const std::size_t upper = lower | 1U << (step / kRadix);
        if (lower == upper) continue;
        const auto sum = vectors[lower] + vectors[upper];
        vectors[upper] = vectors[lower] - vectors[upper];
        vectors[lower] = sum;
      }
      HWY_UNROLL(8)
      for (std::size_t index = 0; index < kRadix; ++index) hn::StoreU(vectors[index], tag, group + index * stride);
    }
  }
}

// Applies the unnormalized Walsh-Hadamard transform, and multiplies by `factors` before it, or after it if
// `is_inverse`. Strides ascend, so the vector width has no effect on the result.
template <typename Tag>
HWY_INLINE void transform_block(Tag tag, std::span<hn::TFromD<Tag>> block, const hn::TFromD<Tag>* factors,
                                bool is_inverse) {
  constexpr std::size_t kLaneCount = hn::MaxLanes(Tag());
  auto* const values = block.data();
  const std::size_t size = block.size();
  if constexpr (kLaneCount > 1) {
    if (size < kLaneCount) {
      transform_block(hn::CappedTag<hn::TFromD<Tag>, 1>(), block, factors, is_inverse);
      return;
    }
  }
  for (std::size_t index = 0; index < size; index += kLaneCount) {
    auto input = hn::LoadU(tag, values + index);
    if (!is_inverse) input *= hn::LoadU(tag, factors + index);
    hn::StoreU(transform_lanes(tag, input), tag, values + index);
  }
  std::size_t stride = kLaneCount;
  for (; 8 * stride <= size; stride *= 8) transform_vectors<3>(tag, values, size, stride);
  if (4 * stride == size) transform_vectors<2>(tag, values, size, stride);
  if (2 * stride == size) transform_vectors<1>(tag, values, size, stride);
  for (std::size_t index = 0; is_inverse && index < size; index += kLaneCount) {
    hn::StoreU(hn::LoadU(tag, values + index) * hn::LoadU(tag, factors + index), tag, values + index);
  }
}

void transform_float32_block(std::span<float> block, const float* factors, bool is_inverse) {
  transform_block(hn::ScalableTag<float>(), block, factors, is_inverse);
}

void transform_float64_block(std::span<double> block, const double* factors, bool is_inverse) {
  transform_block(hn::ScalableTag<double>(), block, factors, is_inverse);
}

}  // namespace
}  // namespace coreset::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace coreset {
namespace {

HWY_EXPORT(transform_float32_block);
HWY_EXPORT(transform_float64_block);

void transform_block(std::span<float> block, const Buffer<float>& factors, bool is_inverse) {
  HWY_DYNAMIC_DISPATCH(transform_float32_block)(block, factors.data(), is_inverse);
}

void transform_block(std::span<double> block, const Buffer<double>& factors, bool is_inverse) {
  HWY_DYNAMIC_DISPATCH(transform_float64_block)(block, factors.data(), is_inverse);
}

template <typename T>
Buffer<T> draw_factors(std::size_t count, RandomStream& random) {
  const auto magnitude = static_cast<T>(1 / std::sqrt(static_cast<double>(count)));
  Buffer<T> factors(count);
  for (T& factor : factors) factor = (random.draw_bits() & 1) != 0 ? magnitude : -magnitude;
  return factors;
}

}  // namespace

template <typename T>
BasicRotation<T>::BasicRotation(std::size_t dimension, std::uint64_t seed) : block_size_(std::bit_floor(dimension)) {
  check_argument(dimension > 0, "cannot create rotation: dimension=0, expected at least 1");
  RandomStream random({seed, dimension});
  first_factors_ = draw_factors<T>(block_size_, random);
  if (block_size_ < dimension) last_factors_ = draw_factors<T>(block_size_, random);
}

template <typename T>
void BasicRotation<T>::rotate(std::span<T> values) const {
  transform_block(values.first(block_size_), first_factors_, /*is_inverse=*/false);
  if (!last_factors_.empty()) transform_block(values.last(block_size_), last_factors_, /*is_inverse=*/false);
}

template <typename T>
void BasicRotation<T>::rotate_back(std::span<T> values) const {
  if (!last_factors_.empty()) transform_block(values.last(block_size_), last_factors_, /*is_inverse=*/true);
  transform_block(values.first(block_size_), first_factors_, /*is_inverse=*/true);
}

template class BasicRotation<float>;
template class BasicRotation<double>;

}  // namespace coreset
#endif
