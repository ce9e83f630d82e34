// The functions of cost_estimates.h that select the lowest estimates.
#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <limits>

#include "kernels/instruction_set.h"
#include "kernels/nearest/cost_estimates.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/nearest/close_estimates.cc"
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

// Writes first + i for each set bit i of `mask`. The first few are written without a branch.
HWY_INLINE void write_set_bits(std::uint64_t mask, std::uint32_t first, std::uint32_t* indexes) {
#if HWY_TARGET <= HWY_AVX3_DL
  __m512i lanes = _mm512_maskz_compress_epi8(mask, hn::Iota(kBytes, 0).raw);
  const std::uint32_t* end = indexes + std::popcount(mask);
  do {
    const IntegerVector widened = hn::PromoteTo(kIntegers, hn::LowerHalf(hn::LowerHalf(ByteVector{lanes})));
    _mm512_storeu_si512(indexes, hn::Add(widened, hn::Set(kIntegers, static_cast<std::int32_t>(first))).raw);
    lanes = _mm512_maskz_alignr_epi32(0x0fff, lanes, lanes, 4);
    indexes += kLanes;
  } while (indexes < end);
#else
  do {
#pragma GCC unroll 4
    for (std::size_t index = 0; index < 4; ++index, mask &= mask - 1) *indexes++ = first + std::countr_zero(mask);
  } while (mask != 0);
#endif
}

constexpr std::size_t kBatchPanelCount = 64;

// start_batch(index) precedes each batch of panels. compare(index, panel) returns the bits of the kStep indexes from
// `index` on, which are in that panel of the batch.
template <std::size_t kStep, typename StartBatch, typename Compare>
HWY_INLINE std::size_t list_indexes(std::size_t index_count, const StartBatch& start_batch, const Compare& compare,
                                    std::uint32_t* indexes) {
  std::size_t count = 0;
  std::array<std::uint64_t, kBatchPanelCount> masks;
  for (std::size_t begin = 0; begin < index_count; begin += kBatchPanelCount * kPanelSize) {
    start_batch(begin);
    std::uint64_t occupied_panels = 0;
    const std::size_t panel_count = std::min(kBatchPanelCount, (index_count - begin + kPanelSize - 1) / kPanelSize);
#pragma GCC unroll 2
    for (std::size_t panel = 0; panel < panel_count; ++panel) {
      std::uint64_t mask = 0;
#pragma GCC unroll 8
      for (std::size_t lane = 0; lane < kPanelSize; lane += kStep)
        mask |= compare(begin + panel * kPanelSize + lane, panel) << lane;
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
  const auto compare = [&](std::size_t index, std::size_t /*panel*/) HWY_ATTR {
    const FloatVector radii = hn::Add(hn::Set(kFloats, radius), hn::LoadU(kFloats, margins + index));
    const FloatVector limits = hn::Max(hn::Mul(radii, radii), hn::Set(kFloats, max_estimate));
    return hn::BitsFromMask(kFloats, hn::Le(hn::LoadU(kFloats, estimates.data() + index), limits));
  };
  return list_indexes<kLanes>(estimates.size(), [](std::size_t /*index*/) {}, compare, indexes);
}

std::size_t list_short_indexes(std::span<const ShortEstimate> estimates, const float* panel_margins, float radius,
                               std::uint32_t* indexes) {
  HWY_ALIGN std::array<std::int32_t, kBatchPanelCount> limit_pairs;
  const auto start_batch = [&](std::size_t index) HWY_ATTR {
    for (std::size_t panel = 0; panel < kBatchPanelCount; panel += kLanes) {
      const FloatVector radii =
          hn::Add(hn::Set(kFloats, radius), hn::LoadU(kFloats, panel_margins + index / kPanelSize + panel));
      const IntegerVector limits = hn::ShiftRight<16>(hn::BitCast(kIntegers, hn::Mul(radii, radii)));
      hn::Store(hn::Or(limits, hn::ShiftLeft<16>(limits)), kIntegers, &limit_pairs[panel]);
    }
  };
  const auto compare = [&](std::size_t index, std::size_t panel) HWY_ATTR {
    const auto limits = hn::BitCast(kShorts, hn::Set(kIntegers, limit_pairs[panel]));
    return hn::BitsFromMask(kShorts, hn::Le(hn::LoadU(kShorts, estimates.data() + index), limits));
  };
  return list_indexes<2 * kLanes>(estimates.size(), start_batch, compare, indexes);
}

}  // namespace
}  // namespace coreset::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace coreset {
namespace {

HWY_EXPORT(list_close_indexes);
HWY_EXPORT(list_short_indexes);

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

std::size_t list_close_estimates(std::span<const float> estimates, const float* margins, float radius,
                                 float max_estimate, std::uint32_t* indexes) {
  return HWY_DYNAMIC_DISPATCH(list_close_indexes)(estimates, margins, radius, max_estimate, indexes);
}

std::size_t list_close_estimates(std::span<float> output_row, float squared_norm, const Int8Panels& panels,
                                 PositionRange range, float radius, float max_estimate, std::uint32_t* indexes) {
  constexpr std::size_t kBatchSize = 1024;
  std::array<std::uint32_t, kBatchSize + kPanelSize> groups;
  const std::size_t end_group = pad_to_multiple(range.end, kPanelSize) / kEstimateGroupSize;
  std::size_t count = 0;
  for (std::size_t first = range.begin / kEstimateGroupSize; first < end_group; first += kBatchSize) {
    const std::size_t group_count =
        list_close_estimates(output_row.subspan(panels.scales.size() + first, std::min(kBatchSize, end_group - first)),
                             &panels.group_margins[first], radius, max_estimate, groups.data());
    for (const std::uint32_t group : std::span(groups).first(group_count)) {
      std::size_t position = (first + group) / LaneMinima::kCount * kPanelSize + group % LaneMinima::kCount;
      for (std::size_t member = 0; member < kEstimateGroupSize; ++member, position += LaneMinima::kCount) {
        const float max_distance = radius + panels.margins[position];
        indexes[count] = position;
        output_row[position] += squared_norm;
        count += static_cast<std::size_t>(position < range.end) &
                 static_cast<std::size_t>(output_row[position] <= std::max(max_distance * max_distance, max_estimate));
      }
    }
  }
  return count;
}

std::size_t list_close_estimates(std::span<const ShortEstimate> estimates, const Int8Panels& panels, float radius,
                                 std::uint32_t* indexes) {
  return HWY_DYNAMIC_DISPATCH(list_short_indexes)(estimates, panels.panel_margins.data(), radius, indexes);
}

}  // namespace coreset
#endif
