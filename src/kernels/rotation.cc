#include "kernels/rotation.h"

#include <hwy/highway.h>

#include <bit>
#include <cmath>

#include "base/error.h"
#include "base/random.h"

namespace coreset {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

template <typename T>
void transform_radix2(T* values, std::size_t size, std::size_t stride) {
  for (std::size_t first = 0; first < size; first += 2 * stride) {
    for (std::size_t index = first; index < first + stride; ++index) {
      const T left = values[index];
      const T right = values[index + stride];
      values[index] = left + right;
      values[index + stride] = left - right;
    }
  }
}

// Applies the unnormalized Walsh-Hadamard transform. The baseline instruction set suffices: this takes less time than
// reading the row from memory.
template <typename T>
void transform_block(std::span<T> block) {
  constexpr std::size_t kLaneCount = 32 / sizeof(T);
  const hn::FixedTag<T, kLaneCount> tag;
  T* const values = block.data();
  const std::size_t size = block.size();
  std::size_t stride = 1;
  if (size >= kLaneCount) {
    const auto odd_signs = hn::OddEven(hn::Set(tag, -1.0), hn::Set(tag, 1.0));
    const auto upper_signs = hn::ConcatUpperLower(tag, hn::Set(tag, -1.0), hn::Set(tag, 1.0));
    for (std::size_t index = 0; index < size; index += kLaneCount) {
      const auto input = hn::LoadU(tag, values + index);
      auto sums = hn::MulAdd(input, odd_signs, hn::Reverse2(tag, input));
      if constexpr (kLaneCount == 8) {
        sums = hn::MulAdd(sums, hn::Dup128VecFromValues(tag, 1, 1, -1, -1), hn::Shuffle1032(sums));
      }
      hn::StoreU(hn::MulAdd(sums, upper_signs, hn::SwapAdjacentBlocks(sums)), tag, values + index);
    }
    for (stride = kLaneCount; 4 * stride <= size; stride *= 4) {
      for (std::size_t first = 0; first < size; first += 4 * stride) {
        for (T* group = values + first; group < values + first + stride; group += kLaneCount) {
          const auto input0 = hn::LoadU(tag, group);
          const auto input1 = hn::LoadU(tag, group + stride);
          const auto input2 = hn::LoadU(tag, group + 2 * stride);
          const auto input3 = hn::LoadU(tag, group + 3 * stride);
          hn::StoreU((input0 + input1) + (input2 + input3), tag, group);
          hn::StoreU((input0 - input1) + (input2 - input3), tag, group + stride);
          hn::StoreU((input0 + input1) - (input2 + input3), tag, group + 2 * stride);
          hn::StoreU((input0 - input1) - (input2 - input3), tag, group + 3 * stride);
        }
      }
    }
  }
  if (stride < size) transform_radix2(values, size, stride);
}

template <typename T>
void multiply_values(std::span<T> values, std::span<const T> factors) {
  for (std::size_t index = 0; index < values.size(); ++index) values[index] *= factors[index];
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
  multiply_values<T>(values.first(block_size_), first_factors_);
  transform_block(values.first(block_size_));
  if (last_factors_.empty()) return;
  multiply_values<T>(values.last(block_size_), last_factors_);
  transform_block(values.last(block_size_));
}

template <typename T>
void BasicRotation<T>::rotate_back(std::span<T> values) const {
  if (!last_factors_.empty()) {
    transform_block(values.last(block_size_));
    multiply_values<T>(values.last(block_size_), last_factors_);
  }
  transform_block(values.first(block_size_));
  multiply_values<T>(values.first(block_size_), first_factors_);
}

template class BasicRotation<float>;
template class BasicRotation<double>;

}  // namespace coreset
