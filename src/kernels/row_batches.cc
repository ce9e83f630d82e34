#include "kernels/row_batches.h"

#include <immintrin.h>

#include "kernels/distance_lanes.h"
#include "kernels/instruction_set.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/row_batches.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace coreset::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::ScalableTag<float> kFloats;
constexpr hn::ScalableTag<double> kDoubles;
using FloatVector = hn::Vec<decltype(kFloats)>;
constexpr std::size_t kLanes = hn::MaxLanes(kFloats);
// As in sum_terms(), a sum has this many interleaved parts.
constexpr std::size_t kPartCount = 4 * kLaneCount;
constexpr std::size_t kPartVectorCount = kPartCount / kLanes;
// So many independent accumulators hide the latency of a fused multiply-add.
constexpr std::size_t kAccumulatorCount = 8;

// NOLINTBEGIN(modernize-avoid-c-arrays): std::array drops the attributes of vector types.
template <bool kIsDistance, typename Vector>
HWY_INLINE Vector add_term(Vector first, Vector second, Vector sums) {
  if (!kIsDistance) return hn::MulAdd(first, second, sums);
  const Vector difference = hn::Sub(first, second);
  return hn::MulAdd(difference, difference, sums);
}

// Computes the sums of rows [first_row, first_row + kRowCount) in the order of sum_terms().
template <bool kIsDistance, std::size_t kRowCount, typename GetRow>
HWY_INLINE void sum_row_group(std::span<const float> vector, const GetRow& get_row, std::size_t first_row,
                              float* output) {
  using Lanes = hn::Vec256<float>;
  const float* rows[kRowCount];
  FloatVector parts[kRowCount][kPartVectorCount];
#pragma GCC unroll 4
  for (std::size_t row = 0; row < kRowCount; ++row) {
    rows[row] = get_row(first_row + row);
#pragma GCC unroll 4
    for (FloatVector& part : parts[row]) part = hn::Zero(kFloats);
  }
  std::size_t column = 0;
  for (; column + kPartCount <= vector.size(); column += kPartCount) {
#pragma GCC unroll 4
    for (std::size_t part = 0; part < kPartVectorCount; ++part) {
      const std::size_t first = column + part * kLanes;
      const FloatVector values = hn::LoadU(kFloats, &vector[first]);
#pragma GCC unroll 4
      for (std::size_t row = 0; row < kRowCount; ++row)
        parts[row][part] = add_term<kIsDistance>(values, hn::LoadU(kFloats, rows[row] + first), parts[row][part]);
    }
  }
  Lanes quarters[kRowCount][4];
#pragma GCC unroll 4
  for (std::size_t row = 0; row < kRowCount; ++row) {
#pragma GCC unroll 4
    for (std::size_t part = 0; part < kPartVectorCount; ++part) {
#if HWY_TARGET <= HWY_AVX3_DL
      quarters[row][2 * part] = hn::LowerHalf(parts[row][part]);
      quarters[row][2 * part + 1] = hn::UpperHalf(hn::Full256<float>(), parts[row][part]);
#else
      quarters[row][part] = parts[row][part];
#endif
    }
  }
  for (; column < vector.size(); column += kLaneCount) {
    const std::size_t count = vector.size() - column;
    const Lanes values{load_lanes(&vector[column], count)};
#pragma GCC unroll 4
    for (std::size_t row = 0; row < kRowCount; ++row)
      quarters[row][0] = add_term<kIsDistance>(values, Lanes{load_lanes(rows[row] + column, count)}, quarters[row][0]);
  }
#pragma GCC unroll 4
  for (std::size_t row = 0; row < kRowCount; ++row) {
    const auto& [first, second, third, fourth] = quarters[row];
    output[first_row + row] = sum_lanes((first.raw + second.raw) + (third.raw + fourth.raw));
  }
}

template <bool kIsDistance, typename GetRow>
HWY_INLINE void sum_rows(std::span<const float> vector, const GetRow& get_row, std::span<float> output) {
  constexpr std::size_t kGroupSize = kAccumulatorCount / kPartVectorCount;
  std::size_t row = 0;
  for (; row + kGroupSize <= output.size(); row += kGroupSize)
    sum_row_group<kIsDistance, kGroupSize>(vector, get_row, row, output.data());
  for (; row < output.size(); ++row) sum_row_group<kIsDistance, 1>(vector, get_row, row, output.data());
}

void compute_distance_batch(std::span<const float> vector, const float* rows, const std::uint32_t* indexes,
                            std::span<float> distances) {
  sum_rows<true>(vector, [&](std::size_t row) { return rows + indexes[row] * vector.size(); }, distances);
}

void compute_product_batch(std::span<const float> vector, const float* rows, std::span<float> products) {
  sum_rows<false>(vector, [&](std::size_t row) { return rows + row * vector.size(); }, products);
}

// Calls process<vector_count>(tag, column) for blocks that cover `dimension` columns, the widest first.
template <typename Tag, typename Process>
HWY_INLINE void visit_column_blocks(Tag tag, std::size_t dimension, const Process& process) {
  constexpr std::size_t kSize = hn::MaxLanes(Tag());
  std::size_t column = 0;
  for (; column + kAccumulatorCount * kSize <= dimension; column += kAccumulatorCount * kSize)
    process.template operator()<kAccumulatorCount>(tag, column);
  for (; column + 2 * kSize <= dimension; column += 2 * kSize) process.template operator()<2>(tag, column);
  for (; column + 4 <= dimension; column += 4)
    process.template operator()<1>(hn::CappedTag<hn::TFromD<Tag>, 4>(), column);
  for (; column < dimension; ++column) process.template operator()<1>(hn::CappedTag<hn::TFromD<Tag>, 1>(), column);
}

void sum_weighted_batch(const float* rows, const float* weights, std::span<const std::uint32_t> indexes,
                        std::span<float> sums) {
  visit_column_blocks(kFloats, sums.size(), [&]<std::size_t kVectorCount>(auto tag, std::size_t column) HWY_ATTR {
    hn::Vec<decltype(tag)> totals[kVectorCount];
#pragma GCC unroll 8
    for (auto& total : totals) total = hn::Zero(tag);
    for (const std::uint32_t index : indexes) {
      const float* values = rows + index * sums.size() + column;
#pragma GCC unroll 8
      for (std::size_t part = 0; part < kVectorCount; ++part)
        totals[part] = hn::MulAdd(hn::Set(tag, weights[index]), hn::LoadU(tag, values + part * kLanes), totals[part]);
    }
#pragma GCC unroll 8
    for (std::size_t part = 0; part < kVectorCount; ++part)
      hn::StoreU(totals[part], tag, &sums[column + part * kLanes]);
  });
}

void add_difference_batch(std::span<const float* const> rows, const double* weights, const double* origin,
                          std::span<double> sums) {
  constexpr std::size_t kSize = hn::MaxLanes(kDoubles);
  visit_column_blocks(kDoubles, sums.size(), [&]<std::size_t kVectorCount>(auto tag, std::size_t column) HWY_ATTR {
    hn::Vec<decltype(tag)> totals[kVectorCount];
#pragma GCC unroll 8
    for (std::size_t part = 0; part < kVectorCount; ++part) totals[part] = hn::LoadU(tag, &sums[column + part * kSize]);
    for (std::size_t row = 0; row < rows.size(); ++row) {
#pragma GCC unroll 8
      for (std::size_t part = 0; part < kVectorCount; ++part) {
        const std::size_t first = column + part * kSize;
        const auto values = hn::PromoteTo(tag, hn::LoadU(hn::Rebind<float, decltype(tag)>(), rows[row] + first));
        totals[part] =
            hn::MulAdd(hn::Set(tag, weights[row]), hn::Sub(values, hn::LoadU(tag, origin + first)), totals[part]);
      }
    }
#pragma GCC unroll 8
    for (std::size_t part = 0; part < kVectorCount; ++part) hn::StoreU(totals[part], tag, &sums[column + part * kSize]);
  });
}
// NOLINTEND(modernize-avoid-c-arrays)

}  // namespace
}  // namespace coreset::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace coreset {
namespace {

HWY_EXPORT(compute_distance_batch);
HWY_EXPORT(compute_product_batch);
HWY_EXPORT(sum_weighted_batch);
HWY_EXPORT(add_difference_batch);

}  // namespace

void compute_squared_distances(std::span<const float> vector, MatrixView rows, std::span<const std::uint32_t> indexes,
                               std::span<float> distances) {
  HWY_DYNAMIC_DISPATCH(compute_distance_batch)(vector, rows.data, indexes.data(), distances.first(indexes.size()));
}

void compute_dot_products(std::span<const float> vector, MatrixView rows, std::span<float> products) {
  HWY_DYNAMIC_DISPATCH(compute_product_batch)(vector, rows.data, products.first(rows.row_count));
}

void sum_weighted_rows(MatrixView rows, std::span<const float> weights, std::span<const std::uint32_t> indexes,
                       std::span<float> sums) {
  HWY_DYNAMIC_DISPATCH(sum_weighted_batch)(rows.data, weights.data(), indexes, sums);
}

void add_weighted_differences(std::span<const float* const> rows, std::span<const double> weights,
                              std::span<const double> origin, std::span<double> sums) {
  HWY_DYNAMIC_DISPATCH(add_difference_batch)(rows, weights.data(), origin.data(), sums);
}

}  // namespace coreset
#endif
