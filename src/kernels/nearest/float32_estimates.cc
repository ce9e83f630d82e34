// The float32 kernels of cost_estimates.h.
#include <algorithm>

#include "base/parallel.h"
#include "kernels/instruction_set.h"
#include "kernels/nearest/cost_estimates.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/nearest/float32_estimates.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace coreset::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::ScalableTag<float> kFloats;
using FloatVector = hn::Vec<decltype(kFloats)>;
constexpr std::size_t kLanes = hn::MaxLanes(kFloats);
// A block's accumulators stay in registers.
constexpr std::size_t kBlockRowCount = 6;

// NOLINTBEGIN(modernize-avoid-c-arrays): std::array drops the attributes of vector types.
template <bool kIsDistance, std::size_t kVectorCount>
HWY_INLINE void compute_float32_block(const float* const (&rows)[kBlockRowCount], const float* panel_values,
                                      std::size_t dimension, float* output, std::size_t output_stride) {
  FloatVector sums[kBlockRowCount][kVectorCount];
#pragma GCC unroll 8
  for (auto& row_sums : sums) {
#pragma GCC unroll 8
    for (FloatVector& sum : row_sums) sum = hn::Zero(kFloats);
  }
  std::size_t column = 0;
  do {
    FloatVector vectors[kVectorCount];
#pragma GCC unroll 8
    for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
      const std::size_t lane = vector * kLanes % Float32Panels::kSize;
      vectors[vector] =
          hn::Load(kFloats, panel_values + (vector * kLanes - lane) * dimension + column * Float32Panels::kSize + lane);
    }
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kBlockRowCount; ++row) {
      const FloatVector value = hn::Set(kFloats, rows[row][column]);
#pragma GCC unroll 8
      for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
        const FloatVector difference = hn::Sub(value, vectors[vector]);
        sums[row][vector] = kIsDistance ? hn::MulAdd(difference, difference, sums[row][vector])
                                        : hn::MulAdd(value, vectors[vector], sums[row][vector]);
      }
    }
  } while (++column < dimension);
#pragma GCC unroll 8
  for (std::size_t row = 0; row < kBlockRowCount; ++row) {
#pragma GCC unroll 8
    for (std::size_t vector = 0; vector < kVectorCount; ++vector)
      hn::StoreU(sums[row][vector], kFloats, output + row * output_stride + vector * kLanes);
  }
}

template <bool kIsDistance>
HWY_INLINE void compute_float32_tile(std::span<const float* const> rows, const Float32Panels& panels,
                                     MutableMatrixView output) {
  const std::size_t vector_count = pad_to_multiple(panels.vector_count, LaneMinima::kCount);
  std::size_t first = 0;
  const auto compute_blocks = [&]<std::size_t kVectorCount>() HWY_ATTR __attribute__((always_inline)) {
    for (; first + kVectorCount * kLanes <= vector_count; first += kVectorCount * kLanes) {
      const std::size_t lane = first % Float32Panels::kSize;
      const float* panel_values = &panels.values[(first - lane) * panels.dimension + lane];
      for (std::size_t first_row = 0; first_row < rows.size(); first_row += kBlockRowCount) {
        const float* block_rows[kBlockRowCount];
#pragma GCC unroll 8
        for (std::size_t row = 0; row < kBlockRowCount; ++row)
          block_rows[row] = rows[std::min(first_row + row, rows.size() - 1)];
        compute_float32_block<kIsDistance, kVectorCount>(block_rows, panel_values, panels.dimension,
                                                         &output.get_row(first_row)[first], output.dimension);
      }
    }
  };
  if constexpr (HWY_TARGET <= HWY_AVX3_DL && !kIsDistance) compute_blocks.template operator()<4>();
  compute_blocks.template operator()<2>();
  compute_blocks.template operator()<1>();
}

void estimate_float32_tile(std::span<const float* const> rows, const Float32Panels& panels, MutableMatrixView output) {
  compute_float32_tile<true>(rows, panels, output);
}

void multiply_tile(std::span<const float* const> rows, const Float32Panels& panels, MutableMatrixView output) {
  compute_float32_tile<false>(rows, panels, output);
}

// NOLINTEND(modernize-avoid-c-arrays)

}  // namespace
}  // namespace coreset::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace coreset {
namespace {

HWY_EXPORT(estimate_float32_tile);
HWY_EXPORT(multiply_tile);

}  // namespace

Float32Panels::Float32Panels(MatrixView vectors, float padding)
    : vector_count(vectors.row_count),
      dimension(vectors.dimension),
      values(pad_to_multiple(vectors.row_count, kSize) * vectors.dimension) {
  run_parallel_blocks(pad_to_multiple(vector_count, kSize), 8 * kSize, [&](std::size_t begin, std::size_t end) {
    for (std::size_t index = begin; index < end; ++index) {
      float* destination = &values[(index - index % kSize) * dimension + index % kSize];
      for (std::size_t column = 0; column < dimension; ++column)
        destination[column * kSize] = index < vector_count ? vectors.get_row(index)[column] : padding;
    }
  });
}

void estimate_float32_costs(std::span<const float* const> rows, const Float32Panels& panels, MutableMatrixView output) {
  HWY_DYNAMIC_DISPATCH(estimate_float32_tile)(rows, panels, output);
}

void multiply_rows(std::span<const float* const> rows, const Float32Panels& panels, MutableMatrixView output) {
  HWY_DYNAMIC_DISPATCH(multiply_tile)(rows, panels, output);
}

}  // namespace coreset
#endif
