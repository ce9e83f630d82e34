#include "kernels/rotation.h"

#include <hwy/highway.h>

#include <bit>
#include <cmath>

#include "base/error.h"
#include "base/random.h"

namespace coreset {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

void transform_radix2(double* values, std::size_t size, std::size_t stride) {
  for (std::size_t first = 0; first < size; first += 2 * stride) {
    for (std::size_t index = first; index < first + stride; ++index) {
      const double left = values[index];
      const double right = values[index + stride];
      values[index] = left + right;
      values[index + stride] = left - right;
    }
  }
}

// Applies the unnormalized Walsh-Hadamard transform. The baseline instruction set suffices: this takes less time than
// reading the row from memory.
void transform_block(std::span<double> block) {
  constexpr std::size_t kLaneCount = 4;
  const hn::FixedTag<double, kLaneCount> tag;
  double* const values = block.data();
  const std::size_t size = block.size();
  std::size_t stride = 1;
  if (size >= kLaneCount) {
    const auto odd_signs = hn::Dup128VecFromValues(tag, 1.0, -1.0);
    const auto upper_signs = hn::ConcatUpperLower(tag, hn::Set(tag, -1.0), hn::Set(tag, 1.0));
    for (std::size_t index = 0; index < size; index += kLaneCount) {
      const auto input = hn::LoadU(tag, values + index);
      const auto pairs = hn::MulAdd(input, odd_signs, hn::Reverse2(tag, input));
      hn::StoreU(hn::MulAdd(pairs, upper_signs, hn::SwapAdjacentBlocks(pairs)), tag, values + index);
    }
    for (stride = kLaneCount; 4 * stride <= size; stride *= 4) {
      for (std::size_t first = 0; first < size; first += 4 * stride) {
        for (double* group = values + first; group < values + first + stride; group += kLaneCount) {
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

void multiply_values(std::span<double> values, std::span<const double> factors) {
  for (std::size_t index = 0; index < values.size(); ++index) values[index] *= factors[index];
}

Buffer<double> draw_factors(std::size_t count, RandomStream& random) {
  const double magnitude = 1 / std::sqrt(static_cast<double>(count));
  Buffer<double> factors(count);
  for (double& factor : factors) factor = (random.draw_bits() & 1) != 0 ? magnitude : -magnitude;
  return factors;
}

}  // namespace

Rotation::Rotation(std::size_t dimension, std::uint64_t seed) : block_size_(std::bit_floor(dimension)) {
  check_argument(dimension > 0, "cannot create rotation: dimension=0, expected at least 1");
  RandomStream random({seed, dimension});
  first_factors_ = draw_factors(block_size_, random);
  if (block_size_ < dimension) last_factors_ = draw_factors(block_size_, random);
}

void Rotation::rotate(std::span<double> values) const {
  multiply_values(values.first(block_size_), first_factors_);
  transform_block(values.first(block_size_));
  if (last_factors_.empty()) return;
  multiply_values(values.last(block_size_), last_factors_);
  transform_block(values.last(block_size_));
}

void Rotation::rotate_back(std::span<double> values) const {
  if (!last_factors_.empty()) {
    transform_block(values.last(block_size_));
    multiply_values(values.last(block_size_), last_factors_);
  }
  transform_block(values.first(block_size_));
  multiply_values(values.first(block_size_), first_factors_);
}

}  // namespace coreset
