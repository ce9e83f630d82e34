#include "kernels/nearest/isolated_centers.h"

#include <algorithm>
#include <array>
#include <limits>

#include "kernels/distance_lanes.h"
#include "kernels/instruction_set.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/nearest/isolated_centers.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace coreset::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::ScalableTag<float> kFloats;
constexpr hn::ScalableTag<std::uint32_t> kLabels;
using FloatVector = hn::Vec<decltype(kFloats)>;
constexpr std::size_t kLanes = hn::MaxLanes(kFloats);
constexpr std::size_t kVectorCount = kTransposedRowCount / kLanes;
// Eight accumulators hide the latency of a multiply-add.
constexpr std::size_t kBlockCenterCount = 8 / kVectorCount;

// NOLINTBEGIN(modernize-avoid-c-arrays): std::array drops the attributes of vector types.
struct LowestCosts {
  FloatVector first[kVectorCount];
  FloatVector second[kVectorCount];
  hn::Vec<decltype(kLabels)> labels[kVectorCount];
};

template <std::size_t kCenterCount>
HWY_INLINE void scan_centers(const float* columns, MatrixView centers, std::size_t first_center, LowestCosts& lowest) {
  FloatVector sums[kCenterCount][kVectorCount];
#pragma GCC unroll 8
  for (auto& center_sums : sums) {
#pragma GCC unroll 8
    for (FloatVector& sum : center_sums) sum = hn::Zero(kFloats);
  }
  const float* values = centers.get_row(first_center).data();
#pragma GCC unroll 2
  for (std::size_t column = 0; column < centers.dimension; ++column) {
#pragma GCC unroll 8
    for (std::size_t center = 0; center < kCenterCount; ++center) {
      const FloatVector value = hn::Set(kFloats, values[center * centers.dimension + column]);
#pragma GCC unroll 8
      for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
        const FloatVector difference =
            hn::Sub(value, hn::Load(kFloats, columns + column * kTransposedRowCount + vector * kLanes));
        sums[center][vector] = hn::MulAdd(difference, difference, sums[center][vector]);
      }
    }
  }
#pragma GCC unroll 8
  for (std::size_t center = 0; center < kCenterCount; ++center) {
#pragma GCC unroll 8
    for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
      const FloatVector costs = sums[center][vector];
      lowest.labels[vector] = hn::IfThenElse(hn::RebindMask(kLabels, hn::Lt(costs, lowest.first[vector])),
                                             hn::Set(kLabels, first_center + center), lowest.labels[vector]);
      lowest.second[vector] = hn::Min(lowest.second[vector], hn::Max(lowest.first[vector], costs));
      lowest.first[vector] = hn::Min(lowest.first[vector], costs);
    }
  }
}

// Reads `count` columns of kLanes rows from `first_column` on, and writes kLaneCount columns.
HWY_INLINE void transpose_block(const std::array<const float*, kLanes>& rows, std::size_t first_column,
                                std::size_t count, float* columns) {
  constexpr hn::ScalableTag<double> kPairs;
  const auto load_row = [&](std::size_t row) HWY_ATTR __attribute__((always_inline)) {
#if HWY_TARGET <= HWY_AVX3_DL
    const std::size_t first_row = row / 4 * 8 + row % 4;
    return hn::Combine(kFloats, hn::Vec256<float>{load_lanes(rows[first_row + 4] + first_column, count)},
                       hn::Vec256<float>{load_lanes(rows[first_row] + first_column, count)});
#else
    return FloatVector{load_lanes(rows[row] + first_column, count)};
#endif
  };
  // Each 128-bit block holds one column of four rows.
  FloatVector quads[2][4];
#pragma GCC unroll 2
  for (std::size_t half = 0; half < 2; ++half) {
    hn::Vec<decltype(kPairs)> pairs[2][2];
#pragma GCC unroll 2
    for (std::size_t pair = 0; pair < 2; ++pair) {
      const FloatVector first = load_row(4 * half + 2 * pair);
      const FloatVector second = load_row(4 * half + 2 * pair + 1);
      pairs[0][pair] = hn::BitCast(kPairs, hn::InterleaveLower(kFloats, first, second));
      pairs[1][pair] = hn::BitCast(kPairs, hn::InterleaveUpper(kFloats, first, second));
    }
#pragma GCC unroll 2
    for (std::size_t pair = 0; pair < 2; ++pair) {
      quads[half][2 * pair] = hn::BitCast(kFloats, hn::InterleaveLower(kPairs, pairs[pair][0], pairs[pair][1]));
      quads[half][2 * pair + 1] = hn::BitCast(kFloats, hn::InterleaveUpper(kPairs, pairs[pair][0], pairs[pair][1]));
    }
  }
#pragma GCC unroll 4
  for (std::size_t column = 0; column < 4; ++column) {
    float* output = columns + (first_column + column) * kTransposedRowCount;
#if HWY_TARGET <= HWY_AVX3_DL
    _mm512_store_ps(output, _mm512_maskz_shuffle_f32x4(0xffff, quads[0][column].raw, quads[1][column].raw, 0x88));
    _mm512_store_ps(output + 4 * kTransposedRowCount,
                    _mm512_maskz_shuffle_f32x4(0xffff, quads[0][column].raw, quads[1][column].raw, 0xdd));
#else
    hn::Store(hn::ConcatLowerLower(kFloats, quads[1][column], quads[0][column]), kFloats, output);
    hn::Store(hn::ConcatUpperUpper(kFloats, quads[1][column], quads[0][column]), kFloats,
              output + 4 * kTransposedRowCount);
#endif
  }
}
// NOLINTEND(modernize-avoid-c-arrays)

void transpose_rows(std::span<const float* const> rows, std::size_t dimension, float* columns) {
  for (std::size_t first_row = 0; first_row < kTransposedRowCount; first_row += kLanes) {
    std::array<const float*, kLanes> block{};
    for (std::size_t row = 0; row < kLanes; ++row) block[row] = rows[std::min(first_row + row, rows.size() - 1)];
    std::size_t column = 0;
    for (; column + kLaneCount <= dimension; column += kLaneCount)
      transpose_block(block, column, kLaneCount, columns + first_row);
    if (column < dimension) transpose_block(block, column, dimension % kLaneCount, columns + first_row);
  }
}

void scan_tile(std::span<const float* const> rows, float* columns, MatrixView centers, float factor, float margin,
               std::uint32_t* labels) {
  transpose_rows(rows, centers.dimension, columns);
  LowestCosts lowest;
#pragma GCC unroll 8
  for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
    lowest.first[vector] = lowest.second[vector] = hn::Set(kFloats, std::numeric_limits<float>::infinity());
    lowest.labels[vector] = hn::Zero(kLabels);
  }
  std::size_t center = 0;
  for (; center + kBlockCenterCount <= centers.row_count; center += kBlockCenterCount)
    scan_centers<kBlockCenterCount>(columns, centers, center, lowest);
  if (center + 2 <= centers.row_count) scan_centers<2>(columns, centers, center, lowest);
  if (centers.row_count % 2 == 1) scan_centers<1>(columns, centers, centers.row_count - 1, lowest);
#pragma GCC unroll 8
  for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
    const FloatVector radii =
        hn::Mul(hn::Add(hn::Sqrt(lowest.first[vector]), hn::Set(kFloats, margin)), hn::Set(kFloats, factor));
    const auto is_isolated = hn::RebindMask(kLabels, hn::Gt(lowest.second[vector], hn::Mul(radii, radii)));
    hn::StoreU(hn::IfThenElse(is_isolated, lowest.labels[vector], hn::Set(kLabels, centers.row_count)), kLabels,
               labels + vector * kLanes);
  }
}

}  // namespace
}  // namespace coreset::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace coreset {
namespace {

HWY_EXPORT(scan_tile);

}  // namespace

IsolatedCenterScan::IsolatedCenterScan(MatrixView centers, float factor, float margin)
    : centers_(centers),
      factor_(factor),
      margin_(margin),
      columns_((centers.dimension + kLaneCount) * kTransposedRowCount) {}

void IsolatedCenterScan::find_centers(std::span<const float* const> rows,
                                      std::span<std::uint32_t, kTransposedRowCount> labels) {
  HWY_DYNAMIC_DISPATCH(scan_tile)(rows, columns_.data(), centers_, factor_, margin_, labels.data());
}

}  // namespace coreset
#endif
