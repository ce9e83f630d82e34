#include "kernels/nearest/cost_estimates.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>
#include <type_traits>

#include "base/parallel.h"
#include "kernels/instruction_set.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/nearest/cost_estimates.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace coreset::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::ScalableTag<float> kFloats;
constexpr hn::ScalableTag<std::int32_t> kIntegers;
constexpr hn::ScalableTag<ShortEstimate> kShorts;
constexpr hn::ScalableTag<std::uint8_t> kBytes;
using FloatVector = hn::Vec<decltype(kFloats)>;
using IntegerVector = hn::Vec<decltype(kIntegers)>;
using ByteVector = hn::Vec<decltype(kBytes)>;
constexpr std::size_t kLanes = hn::MaxLanes(kFloats);

// A block's accumulators stay in registers: 24 of 32, or 12 of 16.
constexpr std::size_t kBlockRowCount = 6;
constexpr std::size_t kBlockVectorCount = HWY_TARGET <= HWY_AVX3_DL ? 4 : 2;
constexpr std::size_t kBlockCenterCount = kBlockVectorCount * kLanes;
static_assert(kTileRowCount % kBlockRowCount == 0 && kPanelSize % kBlockCenterCount == 0);

// NOLINTBEGIN(modernize-avoid-c-arrays): std::array drops the attributes of vector types.
using BlockSums = IntegerVector[kBlockRowCount][kBlockVectorCount];
using BlockCodes = const std::uint8_t* [kBlockRowCount];

// Adds four products to each int32 lane with VNNI, and otherwise two to each int16 lane. With intrinsics, GCC copies or
// spills the accumulators in every iteration.
HWY_INLINE void add_products(IntegerVector row, ByteVector centers, IntegerVector& sums) {
#if HWY_TARGET <= HWY_AVX3_DL
  asm("vpdpbusd %2, %1, %0" : "+v"(sums.raw) : "v"(row.raw), "v"(centers.raw));
#else
  IntegerVector pairs;
  asm("vpmaddubsw %3, %2, %1\n\tvpaddw %1, %0, %0" : "+x"(sums.raw), "=&x"(pairs.raw) : "x"(row.raw), "x"(centers.raw));
#endif
}

// Sets each row's `sums` to the vectors at `initial_sums` plus the products on columns [column, end_column).
HWY_INLINE void multiply_columns(const BlockCodes& row_codes, const std::uint8_t* center_codes, std::size_t column,
                                 std::size_t end_column, const void* initial_sums, BlockSums& sums) {
#pragma GCC unroll 8
  for (auto& row_sums : sums) {
#pragma GCC unroll 8
    for (std::size_t vector = 0; vector < kBlockVectorCount; ++vector) {
      row_sums[vector] = hn::Load(kIntegers, static_cast<const std::int32_t*>(initial_sums) + vector * kLanes);
    }
  }
  do {
    ByteVector centers[kBlockVectorCount];
#pragma GCC unroll 8
    for (std::size_t vector = 0; vector < kBlockVectorCount; ++vector) {
      centers[vector] = hn::Load(kBytes, center_codes + column * kPanelSize + 4 * vector * kLanes);
    }
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kBlockRowCount; ++row) {
      std::int32_t four_codes = 0;
      std::memcpy(&four_codes, row_codes[row] + column, sizeof(four_codes));
#pragma GCC unroll 8
      for (std::size_t vector = 0; vector < kBlockVectorCount; ++vector) {
        add_products(hn::Set(kIntegers, four_codes), centers[vector], sums[row][vector]);
      }
    }
    column += 4;
  } while (column < end_column);
}

// Sets `sums` to the products of the codes.
HWY_INLINE void multiply_block(const BlockCodes& row_codes, const Int8Panels& panels, std::size_t first_center,
                               BlockSums& sums) {
  const std::size_t column_count = panels.column_count;
  const std::size_t lane = first_center % kPanelSize;
  const std::uint8_t* center_codes = &panels.codes[(first_center - lane) * column_count + 4 * lane];
#if HWY_TARGET <= HWY_AVX3_DL
  multiply_columns(row_codes, center_codes, 0, column_count, &panels.initial_sums[first_center], sums);
#else
  const std::size_t chunk_count = pad_to_multiple(column_count, kChunkSize) / kChunkSize;
  const std::int16_t* initial_sums = &panels.initial_chunk_sums[2 * ((first_center - lane) * chunk_count + lane)];
  const auto multiply_chunk = [&](std::size_t column, bool is_first) HWY_ATTR __attribute__((always_inline)) {
    BlockSums chunk_sums;
    multiply_columns(row_codes, center_codes, column, std::min(column + kChunkSize, column_count),
                     initial_sums + 2 * (column / kChunkSize) * kPanelSize, chunk_sums);
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kBlockRowCount; ++row) {
#pragma GCC unroll 8
      for (std::size_t vector = 0; vector < kBlockVectorCount; ++vector) {
        const IntegerVector sum{_mm256_madd_epi16(chunk_sums[row][vector].raw, _mm256_set1_epi16(1))};
        sums[row][vector] = is_first ? sum : hn::Add(sums[row][vector], sum);
      }
    }
  };
  multiply_chunk(0, true);
  for (std::size_t column = kChunkSize; column < column_count; column += kChunkSize) multiply_chunk(column, false);
#endif
}

void reset_minima(std::size_t estimate_count, LaneMinima& minima) {
  minima.keys.fill(std::numeric_limits<std::int32_t>::max());
  minima.index_mask = static_cast<std::int32_t>(std::bit_ceil(estimate_count / LaneMinima::kCount) - 1);
}

// `estimates` starts at index `first`. A negative estimate has a negative key.
HWY_INLINE IntegerVector make_keys(FloatVector estimates, std::size_t first, IntegerVector index_mask) {
  return hn::BitwiseIfThenElse(index_mask, hn::Set(kIntegers, static_cast<std::int32_t>(first / LaneMinima::kCount)),
                               hn::BitCast(kIntegers, estimates));
}

HWY_INLINE void lower_minima(IntegerVector keys, std::size_t first, LaneMinima& minima) {
  std::int32_t* lanes = &minima.keys[first % LaneMinima::kCount];
  hn::Store(hn::Min(hn::Load(kIntegers, lanes), keys), kIntegers, lanes);
}

template <typename Estimate>
HWY_INLINE void estimate_int8_block(const Int8Rows& rows, std::size_t first_row, const Int8Panels& panels,
                                    std::size_t first_center, BasicMatrixView<Estimate> output, LaneMinima* minima) {
  BlockCodes row_codes;
#pragma GCC unroll 8
  for (std::size_t row = 0; row < kBlockRowCount; ++row) row_codes[row] = rows.get_codes(first_row + row).data();
  BlockSums sums;
  multiply_block(row_codes, panels, first_center, sums);
  const Int8Terms* terms = &rows.get_terms(first_row);
  const float* scales = &panels.scales[first_center];
  const float* squared_norms = &panels.squared_norms[first_center];
  [[maybe_unused]] const float* row_remainders = &rows.get_remainders()[first_row];
  [[maybe_unused]] const float* remainders = &panels.remainders[first_center];
  const IntegerVector index_mask = hn::Set(kIntegers, minima->index_mask);
  constexpr std::size_t kKeyVectorCount = LaneMinima::kCount / kLanes;
#pragma GCC unroll 8
  for (std::size_t row = 0; row < kBlockRowCount; ++row) {
    const FloatVector factor = hn::Set(kFloats, -2 * terms[row].scale);
    const FloatVector row_norm = hn::Set(kFloats, terms[row].squared_norm);
    [[maybe_unused]] FloatVector previous = hn::Zero(kFloats);
    Estimate* row_output = output.get_row(first_row + row).data() + first_center;
    IntegerVector lowest_keys[kKeyVectorCount];
#pragma GCC unroll 8
    for (std::size_t vector = 0; vector < kBlockVectorCount; ++vector) {
      const std::size_t lane = vector * kLanes;
      const FloatVector products = hn::Mul(hn::ConvertTo(kFloats, sums[row][vector]), hn::Load(kFloats, scales + lane));
      FloatVector estimates = hn::MulAdd(products, factor, hn::Add(hn::Load(kFloats, squared_norms + lane), row_norm));
      if constexpr (std::is_same_v<Estimate, float>) {
        hn::Store(estimates, kFloats, row_output + lane);
      } else {
        if (vector % 2 == 1) {
          hn::Store(hn::ConcatOdd(kShorts, hn::BitCast(kShorts, estimates), hn::BitCast(kShorts, previous)), kShorts,
                    row_output + lane - kLanes);
        }
        previous = estimates;
        estimates = hn::MulAdd(hn::Set(kFloats, row_remainders[row]), hn::Load(kFloats, remainders + lane), estimates);
      }
      const IntegerVector keys = make_keys(estimates, first_center + lane, index_mask);
      IntegerVector& lowest = lowest_keys[vector % kKeyVectorCount];
      lowest = vector < kKeyVectorCount ? keys : hn::Min(lowest, keys);
    }
#pragma GCC unroll 8
    for (std::size_t vector = 0; vector < kKeyVectorCount; ++vector)
      lower_minima(lowest_keys[vector], vector * kLanes, minima[first_row + row]);
  }
}

template <typename Estimate>
HWY_INLINE void estimate_int8_blocks(const Int8Rows& rows, std::size_t row_count, const Int8Panels& panels,
                                     BasicMatrixView<Estimate> output, LaneMinima* minima) {
  const std::size_t center_count = panels.scales.size();
  for (std::size_t row = 0; row < kTileRowCount; ++row) reset_minima(center_count, minima[row]);
  for (std::size_t center = 0; center < center_count; center += kBlockCenterCount) {
    for (std::size_t row = 0; row < row_count; row += kBlockRowCount)
      estimate_int8_block(rows, row, panels, center, output, minima);
  }
}

void estimate_int8_tile(const Int8Rows& rows, std::size_t row_count, const Int8Panels& panels, MutableMatrixView output,
                        LaneMinima* minima) {
  estimate_int8_blocks(rows, row_count, panels, output, minima);
}

void estimate_short_tile(const Int8Rows& rows, std::size_t row_count, const Int8Panels& panels,
                         BasicMatrixView<ShortEstimate> output, LaneMinima* minima) {
  estimate_int8_blocks(rows, row_count, panels, output, minima);
}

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
    for (std::size_t vector = 0; vector < kVectorCount; ++vector)
      vectors[vector] = hn::Load(kFloats, panel_values + column * Float32Panels::kSize + vector * kLanes);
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
  for (std::size_t first = 0; first < panels.vector_count; first += 2 * kLanes) {
    const std::size_t lane = first % Float32Panels::kSize;
    const float* panel_values = &panels.values[(first - lane) * panels.dimension + lane];
    for (std::size_t first_row = 0; first_row < rows.size(); first_row += kBlockRowCount) {
      const float* block_rows[kBlockRowCount];
#pragma GCC unroll 8
      for (std::size_t row = 0; row < kBlockRowCount; ++row)
        block_rows[row] = rows[std::min(first_row + row, rows.size() - 1)];
      float* block_output = &output.get_row(first_row)[first];
      if (first + kLanes < pad_to_multiple(panels.vector_count, LaneMinima::kCount)) {
        compute_float32_block<kIsDistance, 2>(block_rows, panel_values, panels.dimension, block_output,
                                              output.dimension);
      } else {
        compute_float32_block<kIsDistance, 1>(block_rows, panel_values, panels.dimension, block_output,
                                              output.dimension);
      }
    }
  }
}

void estimate_float32_tile(std::span<const float* const> rows, const Float32Panels& panels, MutableMatrixView output) {
  compute_float32_tile<true>(rows, panels, output);
}

void multiply_tile(std::span<const float* const> rows, const Float32Panels& panels, MutableMatrixView output) {
  compute_float32_tile<false>(rows, panels, output);
}

// Returns the sum of each vector's lanes.
HWY_INLINE __m128i sum_four_vectors(const IntegerVector (&sums)[4]) {
  constexpr hn::ScalableTag<std::int64_t> kPairs;
  const auto add_interleaved = [](auto tag, auto first, auto second) HWY_ATTR {
    return hn::Add(hn::BitCast(kIntegers, hn::InterleaveLower(tag, first, second)),
                   hn::BitCast(kIntegers, hn::InterleaveUpper(tag, first, second)));
  };
  const IntegerVector blocks =
      add_interleaved(kPairs, hn::BitCast(kPairs, add_interleaved(kIntegers, sums[0], sums[1])),
                      hn::BitCast(kPairs, add_interleaved(kIntegers, sums[2], sums[3])));
#if HWY_TARGET <= HWY_AVX3_DL
  constexpr hn::Half<decltype(kIntegers)> kHalf;
  const __m256i halves = hn::Add(hn::LowerHalf(kHalf, blocks), hn::UpperHalf(kHalf, blocks)).raw;
#else
  const __m256i halves = blocks.raw;
#endif
  return _mm_add_epi32(_mm256_castsi256_si128(halves), _mm256_extracti128_si256(halves, 1));
}

void estimate_listed_centers(const Int8Rows& rows, std::size_t row, const Int8Rows& centers,
                             std::span<const std::uint32_t> center_indexes, float* estimates, float* margins) {
  const std::span<const std::uint8_t> row_codes = rows.get_codes(row);
  const __m128 factor = _mm_set1_ps(-2 * rows.get_terms(row).scale);
  const __m128 row_norm = _mm_set1_ps(rows.get_terms(row).squared_norm);
  for (std::size_t first = 0; first < center_indexes.size(); first += 4) {
    const std::uint8_t* center_codes[4];
    IntegerVector sums[4];
    __m128 terms[4];
#pragma GCC unroll 4
    for (std::size_t index = 0; index < 4; ++index) {
      center_codes[index] = centers.get_codes(center_indexes[first + index]).data();
      sums[index] = hn::Zero(kIntegers);
      terms[index] = _mm_load_ps(&centers.get_terms(center_indexes[first + index]).scale);
    }
    for (std::size_t column = 0; column < row_codes.size(); column += 4 * kLanes) {
      const ByteVector row_bytes = hn::Load(kBytes, &row_codes[column]);
#pragma GCC unroll 4
      for (std::size_t index = 0; index < 4; ++index) {
        const ByteVector center_bytes = hn::Load(kBytes, center_codes[index] + column);
#if HWY_TARGET <= HWY_AVX3_DL
        add_products(hn::BitCast(kIntegers, row_bytes), center_bytes, sums[index]);
#else
        // A pair of products is at most 2 * 255 * 63, which does not saturate.
        const __m256i pairs = _mm256_maddubs_epi16(row_bytes.raw, center_bytes.raw);
        sums[index].raw = _mm256_add_epi32(sums[index].raw, _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
#endif
      }
    }
    _MM_TRANSPOSE4_PS(terms[0], terms[1], terms[2], terms[3]);
    const auto& [scales, squared_norms, center_margins, initial_sums] = terms;
    const __m128 products = _mm_cvtepi32_ps(_mm_add_epi32(sum_four_vectors(sums), _mm_castps_si128(initial_sums)));
    _mm_storeu_ps(estimates + first, _mm_fmadd_ps(products * scales, factor, squared_norms + row_norm));
    _mm_storeu_ps(margins + first, center_margins);
  }
}
// NOLINTEND(modernize-avoid-c-arrays)

LaneMinima find_minima(std::span<const float> estimates) {
  LaneMinima minima;
  reset_minima(estimates.size(), minima);
  const IntegerVector index_mask = hn::Set(kIntegers, minima.index_mask);
  for (std::size_t first = 0; first < estimates.size(); first += kLanes)
    lower_minima(make_keys(hn::LoadU(kFloats, &estimates[first]), first, index_mask), first, minima);
  return minima;
}

// Writes first + i for each set bit i of `mask`. The first few are written without a branch.
HWY_INLINE void write_set_bits(std::uint64_t mask, std::uint32_t first, std::uint32_t* indexes) {
#if HWY_TARGET <= HWY_AVX3_DL
  if (std::popcount(mask) <= 16) {
    const __m512i lanes = _mm512_maskz_compress_epi8(mask, hn::Iota(kBytes, 0).raw);
    const IntegerVector widened = hn::PromoteTo(kIntegers, hn::LowerHalf(hn::LowerHalf(ByteVector{lanes})));
    _mm512_storeu_si512(indexes, hn::Add(widened, hn::Set(kIntegers, static_cast<std::int32_t>(first))).raw);
    return;
  }
#endif
  do {
#pragma GCC unroll 4
    for (std::size_t index = 0; index < 4; ++index, mask &= mask - 1) *indexes++ = first + std::countr_zero(mask);
  } while (mask != 0);
}

// compare(index) returns the bits of the kStep indexes from `index` on.
template <std::size_t kStep, typename Compare>
HWY_INLINE std::size_t list_indexes(std::size_t index_count, const Compare& compare, std::uint32_t* indexes) {
  std::size_t count = 0;
  std::array<std::uint64_t, 64> masks;
  for (std::size_t begin = 0; begin < index_count; begin += masks.size() * kPanelSize) {
    std::uint64_t occupied_panels = 0;
    for (std::size_t panel = 0, first = begin; panel < masks.size() && first < index_count;
         ++panel, first += kPanelSize) {
      std::uint64_t mask = 0;
#pragma GCC unroll 8
      for (std::size_t lane = 0; lane < kPanelSize; lane += kStep) mask |= compare(first + lane) << lane;
      masks[panel] = mask;
      occupied_panels |= static_cast<std::uint64_t>(mask != 0) << panel;
    }
    for (; occupied_panels != 0; occupied_panels &= occupied_panels - 1) {
      const std::size_t panel = std::countr_zero(occupied_panels);
      const std::size_t first = begin + panel * kPanelSize;
      const std::uint64_t mask = _bzhi_u64(masks[panel], std::min(index_count - first, kPanelSize));
      write_set_bits(mask, static_cast<std::uint32_t>(first), indexes + count);
      count += std::popcount(mask);
    }
  }
  return count;
}

std::size_t list_close_indexes(std::span<const float> estimates, const float* margins, float radius, float max_estimate,
                               std::uint32_t* indexes) {
  const auto compare = [&](std::size_t index) HWY_ATTR {
    const FloatVector radii = hn::Add(hn::Set(kFloats, radius), hn::LoadU(kFloats, margins + index));
    const FloatVector limits = hn::Max(hn::Mul(radii, radii), hn::Set(kFloats, max_estimate));
    return hn::BitsFromMask(kFloats, hn::Le(hn::LoadU(kFloats, estimates.data() + index), limits));
  };
  return list_indexes<kLanes>(estimates.size(), compare, indexes);
}

std::size_t list_short_indexes(std::span<const ShortEstimate> estimates, ShortEstimate limit, std::uint32_t* indexes) {
  const auto compare = [&](std::size_t index) HWY_ATTR {
    return hn::BitsFromMask(kShorts, hn::Le(hn::LoadU(kShorts, estimates.data() + index), hn::Set(kShorts, limit)));
  };
  return list_indexes<2 * kLanes>(estimates.size(), compare, indexes);
}

}  // namespace
}  // namespace coreset::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace coreset {
namespace {

HWY_EXPORT(estimate_int8_tile);
HWY_EXPORT(estimate_float32_tile);
HWY_EXPORT(multiply_tile);
HWY_EXPORT(estimate_listed_centers);
HWY_EXPORT(find_minima);
HWY_EXPORT(list_close_indexes);
HWY_EXPORT(estimate_short_tile);
HWY_EXPORT(list_short_indexes);

void store_initial_chunk_sums(const std::uint8_t* chunk, std::int16_t* initial_sums) {
  const __m256i pairs = _mm256_maddubs_epi16(_mm256_set1_epi8(static_cast<char>(kRowCodeOffset)),
                                             _mm256_load_si256(reinterpret_cast<const __m256i*>(chunk)));
  __m128i sums = _mm_add_epi16(_mm256_castsi256_si128(pairs), _mm256_extracti128_si256(pairs, 1));
  sums = _mm_add_epi16(sums, _mm_unpackhi_epi64(sums, sums));
  sums = _mm_add_epi16(sums, _mm_srli_epi64(sums, 32));
  _mm_storeu_si32(initial_sums, _mm_sub_epi16(_mm_setzero_si128(), sums));
}

__m256i load_keys(const std::int32_t* keys) { return _mm256_load_si256(reinterpret_cast<const __m256i*>(keys)); }

// Returns the lowest of both vectors' lanes in every lane.
__m256i broadcast_minimum(__m256i first, __m256i second) {
  __m256i minima = _mm256_min_epi32(first, second);
  minima = _mm256_min_epi32(minima, _mm256_permute2x128_si256(minima, minima, 1));
  minima = _mm256_min_epi32(minima, _mm256_shuffle_epi32(minima, 0x4e));
  return _mm256_min_epi32(minima, _mm256_shuffle_epi32(minima, 0xb1));
}

}  // namespace

std::uint32_t LaneMinima::find_lowest_index() const {
  const __m256i low = load_keys(keys.data());
  const __m256i high = load_keys(&keys[8]);
  const __m256i minimum = broadcast_minimum(low, high);
  const auto match_lanes = [&](__m256i lanes) {
    return static_cast<unsigned>(_mm256_movemask_ps(_mm256_castsi256_ps(_mm256_cmpeq_epi32(lanes, minimum))));
  };
  return get_index(std::countr_zero(match_lanes(low) | match_lanes(high) << 8));
}

float LaneMinima::bound_lowest_estimates() const {
  // Keeps the keys that at most eight others exceed, and replaces the rest with the largest finite value.
  const __m256i max_key = _mm256_castps_si256(_mm256_set1_ps(std::numeric_limits<float>::max()));
  const auto keep_high_keys = [&](__m256i lanes) {
    __m256i higher_counts = _mm256_setzero_si256();
    for (const std::int32_t key : keys)
      higher_counts = _mm256_sub_epi32(higher_counts, _mm256_cmpgt_epi32(_mm256_set1_epi32(key), lanes));
    return _mm256_blendv_epi8(lanes, max_key, _mm256_cmpgt_epi32(higher_counts, _mm256_set1_epi32(8)));
  };
  const std::int32_t key = _mm256_cvtsi256_si32(
      broadcast_minimum(keep_high_keys(load_keys(keys.data())), keep_high_keys(load_keys(&keys[8]))));
  return std::bit_cast<float>(std::clamp(key | index_mask, 0, _mm256_cvtsi256_si32(max_key)));
}

Int8Panels::Int8Panels(const Int8Rows& centers)
    : column_count(pad_to_multiple(centers.get_dimension(), 4)),
      scales(pad_to_multiple(centers.get_row_count(), kPanelSize), 0),
      squared_norms(scales.size(), std::numeric_limits<float>::infinity()),
      margins(scales.size(), 0),
      initial_sums(scales.size(), 0),
      remainders(scales.size(), 0),
      codes(scales.size() * column_count, 0) {
  const std::size_t chunk_count = pad_to_multiple(column_count, kChunkSize) / kChunkSize;
  std::ranges::copy(centers.get_remainders(), remainders.begin());
  initial_chunk_sums.assign(2 * scales.size() * chunk_count, 0);
  run_parallel_blocks(centers.get_row_count(), 4 * kPanelSize, [&](std::size_t begin, std::size_t end) {
    for (std::size_t center = begin; center < end; ++center) {
      const Int8Terms& terms = centers.get_terms(center);
      scales[center] = terms.scale;
      squared_norms[center] = terms.squared_norm;
      margins[center] = terms.margin;
      initial_sums[center] = terms.initial_sum;
      const std::size_t lane = center % kPanelSize;
      const std::uint8_t* source = centers.get_codes(center).data();
      std::uint8_t* destination = &codes[(center - lane) * column_count + 4 * lane];
      for (std::size_t column = 0; column < column_count; column += 4)
        std::memcpy(destination + column * kPanelSize, source + column, 4);
      for (std::size_t chunk = 0; chunk < chunk_count; ++chunk) {
        store_initial_chunk_sums(source + chunk * kChunkSize,
                                 &initial_chunk_sums[2 * ((center - lane) * chunk_count + chunk * kPanelSize + lane)]);
      }
    }
  });
}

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

void estimate_int8_costs(const Int8Rows& rows, std::size_t row_count, const Int8Panels& panels,
                         MutableMatrixView output, std::span<LaneMinima, kTileRowCount> minima) {
  HWY_DYNAMIC_DISPATCH(estimate_int8_tile)(rows, row_count, panels, output, minima.data());
}

void estimate_int8_costs(const Int8Rows& rows, std::size_t row_count, const Int8Panels& panels,
                         BasicMatrixView<ShortEstimate> output, std::span<LaneMinima, kTileRowCount> minima) {
  HWY_DYNAMIC_DISPATCH(estimate_short_tile)(rows, row_count, panels, output, minima.data());
}

void estimate_float32_costs(std::span<const float* const> rows, const Float32Panels& panels, MutableMatrixView output) {
  HWY_DYNAMIC_DISPATCH(estimate_float32_tile)(rows, panels, output);
}

void multiply_rows(std::span<const float* const> rows, const Float32Panels& panels, MutableMatrixView output) {
  HWY_DYNAMIC_DISPATCH(multiply_tile)(rows, panels, output);
}

void estimate_listed_costs(const Int8Rows& rows, std::size_t row, const Int8Rows& centers,
                           std::span<const std::uint32_t> center_indexes, float* estimates, float* margins) {
  HWY_DYNAMIC_DISPATCH(estimate_listed_centers)(rows, row, centers, center_indexes, estimates, margins);
}

LaneMinima find_lane_minima(std::span<const float> estimates) { return HWY_DYNAMIC_DISPATCH(find_minima)(estimates); }

std::size_t list_close_estimates(std::span<const float> estimates, const float* margins, float radius,
                                 float max_estimate, std::uint32_t* indexes) {
  return HWY_DYNAMIC_DISPATCH(list_close_indexes)(estimates, margins, radius, max_estimate, indexes);
}

std::size_t list_close_estimates(std::span<const ShortEstimate> estimates, float max_estimate, std::uint32_t* indexes) {
  const auto limit = static_cast<ShortEstimate>(std::bit_cast<std::int32_t>(max_estimate) >> 16);
  return HWY_DYNAMIC_DISPATCH(list_short_indexes)(estimates, limit, indexes);
}

}  // namespace coreset
#endif
