#include "kernels/nearest/cost_estimates.h"

#include <immintrin.h>

#include <algorithm>
#include <cstring>
#include <limits>
#include <type_traits>

#include "base/parallel.h"
#include "kernels/instruction_set.h"
#include "kernels/nearest/amx_tiles.h"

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

// `estimates` starts at index `first`. A negative estimate has a negative key.
HWY_INLINE IntegerVector make_keys(FloatVector estimates, std::size_t first, IntegerVector index_mask) {
  return hn::BitwiseIfThenElse(index_mask, hn::Set(kIntegers, static_cast<std::int32_t>(first / LaneMinima::kCount)),
                               hn::BitCast(kIntegers, estimates));
}

HWY_INLINE void lower_minima(IntegerVector keys, std::size_t first, LaneMinima& minima) {
  std::int32_t* lanes = &minima.keys[first % LaneMinima::kCount];
  hn::Store(hn::Min(hn::Load(kIntegers, lanes), keys), kIntegers, lanes);
}

constexpr std::size_t kKeyVectorCount = LaneMinima::kCount / kLanes;
using BlockScores = FloatVector[kBlockVectorCount];

struct NoEstimate {};

struct RowTerms {
  float factor;
  float squared_norm;
  float remainder;
};

HWY_INLINE void store_scores(const BlockScores& scores, const RowTerms& terms, std::size_t first_center, float* output,
                             std::size_t first_group, IntegerVector index_mask, LaneMinima& minima) {
#pragma GCC unroll 8
  for (std::size_t vector = 0; vector < kBlockVectorCount; ++vector)
    hn::Store(scores[vector], kFloats, output + first_center + vector * kLanes);
#pragma GCC unroll 8
  for (std::size_t vector = 0; vector < kKeyVectorCount; ++vector) {
    FloatVector lowest = scores[vector];
#pragma GCC unroll 8
    for (std::size_t other = vector + kKeyVectorCount; other < kBlockVectorCount; other += kKeyVectorCount)
      lowest = hn::Min(lowest, scores[other]);
    lowest = hn::Add(lowest, hn::Set(kFloats, terms.squared_norm));
    float* group_estimates = output + first_group + vector * kLanes;
    constexpr bool kIsWholePanel = kBlockCenterCount == kPanelSize;
    if (!kIsWholePanel && first_center % kPanelSize != 0) lowest = hn::Min(lowest, hn::Load(kFloats, group_estimates));
    hn::Store(lowest, kFloats, group_estimates);
    const std::size_t end_center = first_center + kBlockCenterCount;
    if (kIsWholePanel || end_center % kPanelSize == 0)
      lower_minima(make_keys(lowest, end_center - kPanelSize, index_mask), vector * kLanes, minima);
  }
}

// Stores nothing but the minima if Estimate is NoEstimate.
template <typename Estimate>
HWY_INLINE void store_short_estimates(const BlockScores& scores, const RowTerms terms, std::size_t first_center,
                                      Estimate* output, const float* remainders, IntegerVector index_mask,
                                      LaneMinima& minima) {
  [[maybe_unused]] FloatVector previous = hn::Zero(kFloats);
  IntegerVector lowest_keys[kKeyVectorCount];
#pragma GCC unroll 8
  for (std::size_t vector = 0; vector < kBlockVectorCount; ++vector) {
    const std::size_t first = first_center + vector * kLanes;
    const FloatVector estimates = hn::Add(scores[vector], hn::Set(kFloats, terms.squared_norm));
    if constexpr (std::is_same_v<Estimate, ShortEstimate>) {
      if (vector % 2 == 1) {
        hn::Store(hn::ConcatOdd(kShorts, hn::BitCast(kShorts, estimates), hn::BitCast(kShorts, previous)), kShorts,
                  output + first - kLanes);
      }
    }
    previous = estimates;
    const IntegerVector keys =
        make_keys(hn::MulAdd(hn::Set(kFloats, terms.remainder), hn::Load(kFloats, remainders + first), estimates),
                  first, index_mask);
    IntegerVector& lowest = lowest_keys[vector % kKeyVectorCount];
    lowest = vector < kKeyVectorCount ? keys : hn::Min(lowest, keys);
  }
#pragma GCC unroll 8
  for (std::size_t vector = 0; vector < kKeyVectorCount; ++vector)
    lower_minima(lowest_keys[vector], vector * kLanes, minima);
}

// Turns the products of a tile's rows into estimates and minima.
template <typename Estimate>
class EstimateWriter {
 public:
  HWY_INLINE EstimateWriter(const RowTerms* terms, std::size_t row_count, const Int8Panels& panels,
                            BasicMatrixView<Estimate> output, LaneMinima* minima)
      : terms_(terms),
        scales_(panels.scales.data()),
        squared_norms_(panels.squared_norms.data()),
        remainders_(panels.remainders.data()),
        center_count_(panels.scales.size()),
        codes_(panels.codes.data()),
        column_count_(panels.column_count),
        prefetch_size_bytes_(panels.is_large() ? pad_to_multiple(kBlockCenterCount * column_count_ / row_count + 1, 64)
                                               : 0),
        output_(output),
        minima_(minima),
        index_mask_(minima->index_mask) {}

  // `sums` has the products with kBlockCenterCount centers.
  HWY_INLINE void write_row(std::size_t row, std::size_t first_center,
                            const IntegerVector (&sums)[kBlockVectorCount]) const {
    BlockScores scores;
#pragma GCC unroll 8
    for (std::size_t vector = 0; vector < kBlockVectorCount; ++vector) {
      const std::size_t center = first_center + vector * kLanes;
      const FloatVector products = hn::Mul(hn::ConvertTo(kFloats, sums[vector]), hn::Load(kFloats, scales_ + center));
      scores[vector] =
          hn::MulAdd(products, hn::Set(kFloats, terms_[row].factor), hn::Load(kFloats, squared_norms_ + center));
    }
    Estimate* output = output_.get_row(row).data();
    const IntegerVector index_mask = hn::Set(kIntegers, index_mask_);
    if constexpr (std::is_same_v<Estimate, float>) {
      store_scores(scores, terms_[row], first_center, output,
                   center_count_ + first_center / kPanelSize * LaneMinima::kCount, index_mask, minima_[row]);
    } else {
      store_short_estimates(scores, terms_[row], first_center, output, remainders_, index_mask, minima_[row]);
    }
  }

  // Fetches the row's share of the next panel's codes, and its output for that panel, into the L2 cache.
  HWY_INLINE void prefetch_row(std::size_t row, std::size_t first_center) const {
    const std::size_t center = first_center + kPanelSize;
    if (prefetch_size_bytes_ == 0 || center + 2 * kPanelSize > center_count_) return;
    const std::uint8_t* codes = codes_ + center * column_count_ + row * prefetch_size_bytes_;
    for (std::size_t offset = 0; offset < prefetch_size_bytes_; offset += 64) __builtin_prefetch(codes + offset, 0, 2);
    if (std::is_same_v<Estimate, NoEstimate>) return;
    for (std::size_t offset = 0; offset < kBlockCenterCount; offset += 64 / sizeof(Estimate))
      __builtin_prefetch(&output_.get_row(row)[center + offset], 0, 2);
  }

 private:
  const RowTerms* terms_;
  const float* scales_;
  const float* squared_norms_;
  const float* remainders_;
  std::size_t center_count_;
  const std::uint8_t* codes_;
  std::size_t column_count_;
  std::size_t prefetch_size_bytes_;
  BasicMatrixView<Estimate> output_;
  LaneMinima* minima_;
  std::int32_t index_mask_;
};

template <typename Estimate>
HWY_INLINE void estimate_with_vectors(const Int8Rows& rows, std::size_t row_count, const Int8Panels& panels,
                                      PositionRange range, const EstimateWriter<Estimate> writer) {
  const bool is_large = panels.is_large();
  BlockCodes row_codes[kMaxTileRowCount / kBlockRowCount];
  for (std::size_t row = 0; row < pad_to_multiple(row_count, kBlockRowCount); ++row)
    row_codes[row / kBlockRowCount][row % kBlockRowCount] = rows.get_codes(row).data();
  for (std::size_t center = range.begin; center < pad_to_multiple(range.end, kPanelSize); center += kBlockCenterCount) {
    for (std::size_t block = 0, first = 0; first < row_count; ++block, first += kBlockRowCount) {
      for (std::size_t row = first; is_large && row < std::min(first + kBlockRowCount, row_count); ++row)
        writer.prefetch_row(row, center);
      BlockSums sums;
      multiply_block(row_codes[block], panels, center, sums);
#pragma GCC unroll 8
      for (std::size_t row = 0; row < kBlockRowCount; ++row) writer.write_row(first + row, center, sums[row]);
    }
  }
}

#if HWY_TARGET <= HWY_AVX3_DL
// The last columns may be those of the next panel, and are multiplied by the zeros that pad the rows.
template <typename Estimate>
HWY_INLINE void estimate_with_amx(const Int8Rows& rows, std::size_t row_count, const Int8Panels& panels,
                                  PositionRange range, const EstimateWriter<Estimate> writer) {
  const std::size_t block_size =
      rows.get_row_count() % AmxTiles::kMaxRowCount == 0 ? AmxTiles::kMaxRowCount : kTileRowCount;
  HWY_ALIGN std::int32_t products[AmxTiles::kMaxRowCount][kPanelSize];
  const std::size_t column_count = panels.column_count;
  const std::size_t step_count = 2 * pad_to_multiple(column_count, AmxTiles::kColumnCount) / AmxTiles::kColumnCount;
  const std::size_t step_row_count = (block_size + step_count - 1) / step_count;
  const AmxTiles tiles(block_size);
  for (std::size_t center = range.begin; center < range.end; center += kPanelSize) {
    for (std::size_t first = 0; first < row_count; first += block_size) {
      const std::size_t end_row = std::min(first + block_size, row_count);
      const std::span<const std::uint8_t> row_codes = rows.get_codes(first);
      std::size_t prefetched_row = first;
      for (std::size_t lane = 0; lane < kPanelSize; lane += kPanelSize / 2) {
        const std::uint8_t* center_codes = &panels.codes[center * column_count + 4 * lane];
        AmxTiles::reset_sums();
        for (std::size_t column = 0; column < column_count; column += AmxTiles::kColumnCount) {
          tiles.add_products(&row_codes[column], row_codes.size(), center_codes + column * kPanelSize, 4 * kPanelSize);
          for (const std::size_t end = std::min(prefetched_row + step_row_count, end_row); prefetched_row < end;)
            writer.prefetch_row(prefetched_row++, center);
        }
        tiles.store_sums(&products[0][lane], kPanelSize);
      }
      const std::int32_t* initial_sums = &panels.initial_sums[center];
      for (std::size_t row = first; row < end_row; ++row) {
        IntegerVector sums[kBlockVectorCount];
#pragma GCC unroll 8
        for (std::size_t vector = 0; vector < kBlockVectorCount; ++vector) {
          sums[vector] = hn::Add(hn::Load(kIntegers, &products[row - first][vector * kLanes]),
                                 hn::Load(kIntegers, initial_sums + vector * kLanes));
        }
        writer.write_row(row, center, sums);
      }
    }
  }
}
#endif

template <typename Estimate>
HWY_INLINE void estimate_int8_blocks(const Int8Rows& rows, std::size_t row_count, const Int8Panels& panels,
                                     PositionRange range, BasicMatrixView<Estimate> output, LaneMinima* minima) {
  std::array<RowTerms, kMaxTileRowCount> terms;
  for (std::size_t row = 0; row < pad_to_multiple(row_count, kBlockRowCount); ++row)
    terms[row] = {-2 * rows.get_terms(row).scale, rows.get_terms(row).squared_norm, rows.get_remainders()[row]};
  const EstimateWriter writer(terms.data(), row_count, panels, output, minima);
#if HWY_TARGET <= HWY_AVX3_DL
  if (is_amx_enabled() && panels.column_count >= kMinAmxColumnCount) {
    estimate_with_amx(rows, row_count, panels, range, writer);
    return;
  }
#endif
  estimate_with_vectors(rows, row_count, panels, range, writer);
}

void estimate_int8_tile(const Int8Rows& rows, std::size_t row_count, const Int8Panels& panels, PositionRange range,
                        MutableMatrixView output, LaneMinima* minima) {
  estimate_int8_blocks(rows, row_count, panels, range, output, minima);
}

void estimate_short_tile(const Int8Rows& rows, std::size_t row_count, const Int8Panels& panels, PositionRange range,
                         BasicMatrixView<ShortEstimate> output, LaneMinima* minima) {
  estimate_int8_blocks(rows, row_count, panels, range, output, minima);
}

void rank_tile(const Int8Rows& rows, std::size_t row_count, const Int8Panels& panels, PositionRange range,
               LaneMinima* minima) {
  estimate_int8_blocks(rows, row_count, panels, range, BasicMatrixView<NoEstimate>(), minima);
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
  minima.reset_keys(estimates.size());
  const IntegerVector index_mask = hn::Set(kIntegers, minima.index_mask);
  for (std::size_t first = 0; first < estimates.size(); first += kLanes)
    lower_minima(make_keys(hn::LoadU(kFloats, &estimates[first]), first, index_mask), first, minima);
  return minima;
}

}  // namespace
}  // namespace coreset::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace coreset {
namespace {

HWY_EXPORT(estimate_int8_tile);
HWY_EXPORT(estimate_listed_centers);
HWY_EXPORT(find_minima);
HWY_EXPORT(estimate_short_tile);
HWY_EXPORT(rank_tile);

void store_initial_chunk_sums(const std::uint8_t* chunk, std::int16_t* initial_sums) {
  const __m256i pairs = _mm256_maddubs_epi16(_mm256_set1_epi8(static_cast<char>(kRowCodeOffset)),
                                             _mm256_load_si256(reinterpret_cast<const __m256i*>(chunk)));
  __m128i sums = _mm_add_epi16(_mm256_castsi256_si128(pairs), _mm256_extracti128_si256(pairs, 1));
  sums = _mm_add_epi16(sums, _mm_unpackhi_epi64(sums, sums));
  sums = _mm_add_epi16(sums, _mm_srli_epi64(sums, 32));
  _mm_storeu_si32(initial_sums, _mm_sub_epi16(_mm_setzero_si128(), sums));
}

}  // namespace

Int8Panels::Int8Panels(const Int8Rows& centers)
    : column_count(pad_to_multiple(centers.get_dimension(), 4)),
      scales(pad_to_multiple(centers.get_row_count(), kPanelSize), 0),
      squared_norms(scales.size(), std::numeric_limits<float>::infinity()),
      margins(scales.size(), 0),
      initial_sums(scales.size(), 0),
      remainders(scales.size(), 0),
      group_margins(scales.size() / kEstimateGroupSize + kPanelSize, 0),
      panel_margins(scales.size() / kPanelSize + kPanelSize, 0),
      codes(scales.size() * column_count + AmxTiles::kColumnCount * kPanelSize, 0) {
  const std::size_t chunk_count = pad_to_multiple(column_count, kChunkSize) / kChunkSize;
  initial_chunk_sums.assign(2 * scales.size() * chunk_count, 0);
  run_parallel_blocks(centers.get_row_count(), 4 * kPanelSize, [&](std::size_t begin, std::size_t end) {
    for (std::size_t center = begin; center < end; ++center) {
      const Int8Terms& terms = centers.get_terms(center);
      remainders[center] = centers.get_remainders()[center];
      scales[center] = terms.scale;
      squared_norms[center] = terms.squared_norm;
      margins[center] = terms.margin;
      float& group_margin = group_margins[center / kPanelSize * LaneMinima::kCount + center % LaneMinima::kCount];
      group_margin = std::max(group_margin, terms.margin);
      panel_margins[center / kPanelSize] = std::max(panel_margins[center / kPanelSize], terms.margin);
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

void estimate_int8_costs(const Int8Rows& rows, std::size_t row_count, const Int8Panels& panels, PositionRange range,
                         MutableMatrixView output, std::span<LaneMinima> minima) {
  HWY_DYNAMIC_DISPATCH(estimate_int8_tile)(rows, row_count, panels, range, output, minima.data());
}

void estimate_int8_costs(const Int8Rows& rows, std::size_t row_count, const Int8Panels& panels, PositionRange range,
                         BasicMatrixView<ShortEstimate> output, std::span<LaneMinima> minima) {
  HWY_DYNAMIC_DISPATCH(estimate_short_tile)(rows, row_count, panels, range, output, minima.data());
}

void rank_int8_costs(const Int8Rows& rows, std::size_t row_count, const Int8Panels& panels, PositionRange range,
                     std::span<LaneMinima> minima) {
  HWY_DYNAMIC_DISPATCH(rank_tile)(rows, row_count, panels, range, minima.data());
}

void estimate_listed_costs(const Int8Rows& rows, std::size_t row, const Int8Rows& centers,
                           std::span<const std::uint32_t> center_indexes, float* estimates, float* margins) {
  HWY_DYNAMIC_DISPATCH(estimate_listed_centers)(rows, row, centers, center_indexes, estimates, margins);
}

LaneMinima find_lane_minima(std::span<const float> estimates) { return HWY_DYNAMIC_DISPATCH(find_minima)(estimates); }

}  // namespace coreset
#endif
