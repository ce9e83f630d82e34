// The kernels that score a tile of rows against groups of seeds. Highway includes this file once per target.
#if defined(CORESET_KERNELS_SKETCH_SCORES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CORESET_KERNELS_SKETCH_SCORES_INL_H
#undef CORESET_KERNELS_SKETCH_SCORES_INL_H
#else
#define CORESET_KERNELS_SKETCH_SCORES_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <atomic>
#include <cmath>
#include <limits>

#include "kernels/sketch/sketch_simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace coreset::HWY_NAMESPACE::sketch_simd {

inline constexpr std::size_t kGroupSize = 16;  // Seeds that share one stored score per row.

// The maxima of compute_scores for one tile. Both arrays are aligned to a vector.
struct GroupScores {
  std::int32_t* by_group;  // Element group * kSketchTileSize + row.
  std::int32_t* best;      // By row, over all groups.
};

// Returns the largest squared norm.
template <typename Coordinate>
HWY_INLINE std::int32_t find_max_norm(const QuantizedArrays<Coordinate> sketches) {
  IntVector norms = hn::Zero(kIntTag);
  for (std::size_t first = 0; first < sketches.size; first += kLaneCount)
    norms = hn::Max(norms, sketches.load_vector(QuantizedSketches::kNormArray, first));
  return hn::ReduceMax(kIntTag, norms);
}

// `seeds` must be padded to whole groups with kPaddingBias.
template <typename Coordinate>
HWY_NOINLINE void score_groups_in_int32(const QuantizedArrays<Coordinate> rows, const QuantizedArrays<Coordinate> seeds,
                                        const GroupScores output) {
  constexpr std::size_t kPartCount = GridTraits<Coordinate>::kResidentVectorCount;
  for (std::size_t first = 0; first < kSketchTileSize; first += kPartCount * kLaneCount) {
    Words<Coordinate> row_words[kPartCount];
    IntVector best_scores[kPartCount];
    for (std::size_t part = 0; part < kPartCount; ++part) {
      row_words[part] = add_row_offset(rows.load_words(first + part * kLaneCount));
      best_scores[part] = hn::Set(kIntTag, kPaddingBias);
    }
    std::int32_t* group_output = output.by_group + first;
    for (std::size_t first_seed = 0; first_seed < seeds.size; first_seed += kGroupSize) {
      IntVector group_scores[kPartCount];
      for (auto& scores : group_scores) scores = hn::Set(kIntTag, kPaddingBias);
      HWY_UNROLL(2)
      for (std::size_t seed = first_seed; seed < first_seed + kGroupSize; ++seed) {
        const Words<Coordinate> seed_words = seeds.broadcast_words(seed);
        const IntVector bias = seeds.broadcast_value(QuantizedSketches::kBiasArray, seed);
        for (std::size_t part = 0; part < kPartCount; ++part)
          group_scores[part] = hn::Max(group_scores[part], compute_scores(row_words[part], seed_words, bias));
      }
      for (std::size_t part = 0; part < kPartCount; ++part) {
        hn::Store(group_scores[part], kIntTag, group_output + part * kLaneCount);
        best_scores[part] = hn::Max(best_scores[part], group_scores[part]);
      }
      group_output += kSketchTileSize;
    }
    for (std::size_t part = 0; part < kPartCount; ++part)
      hn::Store(best_scores[part], kIntTag, output.best + first + part * kLaneCount);
  }
}

// Without VNNI, scores are summed in int16, two coordinates at a time. The two halves of an int32 lane hold one row's
// scores for two seeds. Sums may wrap, so a score is right only modulo 2^16, which suffices if its range is known.
inline constexpr hn::ScalableTag<std::int16_t> kShortTag;
inline constexpr std::size_t kCoordinatePairCount = kSketchDimension / 2;
inline constexpr std::size_t kSeedPairCount = kGroupSize / 2;

using ShortVector = hn::Vec<decltype(kShortTag)>;

// One group. Each int32 holds 16 bits of one seed and the same 16 bits of another.
struct PairedSeeds {
  HWY_ALIGN std::int32_t coordinates[kCoordinatePairCount][kSeedPairCount];
  HWY_ALIGN std::int32_t biases[kSeedPairCount];
};

// `shift` is subtracted from every score. Padding gets the lowest int16 score.
HWY_INLINE void pair_seeds(const QuantizedArrays<std::int8_t>& seeds, std::size_t first_seed, std::int32_t shift,
                           PairedSeeds& output) {
  const hn::FixedTag<std::int32_t, kSeedPairCount> tag;
  const hn::Repartition<std::int16_t, decltype(tag)> short_tag;
  const auto load_half = [&](std::size_t array, std::size_t half) HWY_ATTR {
    return hn::Load(tag, seeds.values + array * seeds.stride + first_seed + half * kSeedPairCount);
  };
  const auto is_padding = [&](std::size_t half) HWY_ATTR {
    return hn::Eq(load_half(QuantizedSketches::kBiasArray, half), hn::Set(tag, kPaddingBias));
  };
  const auto load_biases = [&](std::size_t half) HWY_ATTR {
    return hn::BitCast(short_tag,
                       hn::IfThenElse(is_padding(half), hn::Set(tag, std::numeric_limits<std::int16_t>::min()),
                                      hn::Sub(load_half(QuantizedSketches::kBiasArray, half), hn::Set(tag, shift))));
  };
  const auto biases = hn::InterleaveEven(short_tag, load_biases(0), load_biases(1));
  for (std::size_t word = 0; word < kCoordinatePairCount / 2; ++word) {
    const auto load_words = [&](std::size_t half) HWY_ATTR {
      return hn::BitCast(
          short_tag, hn::IfThenZeroElse(is_padding(half), load_half(QuantizedSketches::kFirstWordArray + word, half)));
    };
    const auto lower = load_words(0);
    const auto upper = load_words(1);
    hn::Store(hn::BitCast(tag, hn::InterleaveEven(short_tag, lower, upper)), tag, output.coordinates[2 * word]);
    hn::Store(hn::BitCast(tag, hn::InterleaveOdd(short_tag, lower, upper)), tag, output.coordinates[2 * word + 1]);
  }
  hn::Store(hn::BitCast(tag, biases), tag, output.biases);
}

// kLaneCount offset rows, with each pair of coordinates in both halves of the row's lane.
using DuplicatedRows = std::array<ShortVector, kCoordinatePairCount>;

// Keeps the compiler from reloading `vector`, and from reordering the additions around it, which spills registers.
template <typename Vector>
HWY_INLINE void pin_to_register(Vector& vector) {
  asm volatile("" : "+x"(vector.raw));
}

// Returns the best int16 score of each of `rows` among `seeds`.
template <std::size_t kPartCount>
HWY_INLINE std::array<IntVector, kPartCount> score_paired_seeds(const DuplicatedRows* rows, const PairedSeeds& seeds) {
  constexpr std::size_t kStep = 8 / kPartCount;  // Eight sums stay in registers.
  std::array<ShortVector, kPartCount> best;
  best.fill(hn::Set(kShortTag, std::numeric_limits<std::int16_t>::min()));
  HWY_UNROLL(1)
  for (std::size_t first = 0; first < kSeedPairCount; first += kStep) {
    ShortVector sums[kPartCount][kStep];
    for (std::size_t seed = 0; seed < kStep; ++seed) {
      for (auto& part_sums : sums)
        part_sums[seed] = hn::BitCast(kShortTag, hn::Set(kIntTag, seeds.biases[first + seed]));
    }
    std::atomic_signal_fence(std::memory_order_seq_cst);  // Keeps the rows in memory.
    HWY_UNROLL(8)
    for (std::size_t pair = 0; pair < kCoordinatePairCount; ++pair) {
      for (std::size_t part = 0; part < kPartCount; ++part) {
        auto row_values = hn::BitCast(hn::ScalableTag<std::uint8_t>(), rows[part][pair]);
        pin_to_register(row_values);
        for (std::size_t seed = 0; seed < kStep; ++seed) {
          const auto seed_values =
              hn::BitCast(hn::ScalableTag<std::int8_t>(), hn::Set(kIntTag, seeds.coordinates[pair][first + seed]));
          sums[part][seed] = hn::Add(sums[part][seed], hn::SatWidenMulPairwiseAdd(kShortTag, row_values, seed_values));
          pin_to_register(sums[part][seed]);
        }
      }
    }
    for (std::size_t part = 0; part < kPartCount; ++part) {
      for (const ShortVector& scores : sums[part]) best[part] = hn::Max(best[part], scores);
    }
  }
  std::array<IntVector, kPartCount> scores;
  for (std::size_t part = 0; part < kPartCount; ++part) {
    const auto swapped = hn::BitCast(kShortTag, hn::ShiftLeft<16>(hn::BitCast(kIntTag, best[part])));
    scores[part] = hn::ShiftRight<16>(hn::BitCast(kIntTag, hn::Max(best[part], swapped)));
  }
  return scores;
}

// Has the effect of score_groups_in_int32, or returns false if the scores may span more than int16 does.
// `max_seed_norm` bounds the seeds' squared norms.
HWY_MAYBE_UNUSED HWY_NOINLINE static bool try_score_groups_in_int16(const QuantizedArrays<std::int8_t> rows,
                                                                    const QuantizedArrays<std::int8_t> seeds,
                                                                    std::int32_t max_seed_norm,
                                                                    const GroupScores output) {
  // For a row norm of at most r and a seed norm of at most s, scores are in [r^2 - (r + s)^2, r^2 + 1] / 2.
  constexpr double kMaxNormSum = 361;
  const std::int32_t max_row_norm = find_max_norm(rows);
  if (std::sqrt(max_row_norm) + std::sqrt(max_seed_norm) > kMaxNormSum) return false;
  const std::int32_t shift = max_row_norm / 2 + 1 - std::numeric_limits<std::int16_t>::max();

  DuplicatedRows duplicated_rows[kSketchTileSize / kLaneCount];
  for (std::size_t first = 0; first < kSketchTileSize; first += kLaneCount) {
    const auto words = add_row_offset(rows.load_words(first));
    for (std::size_t word = 0; word < std::size(words.vectors); ++word) {
      const ShortVector pairs = hn::BitCast(kShortTag, words.vectors[word]);
      duplicated_rows[first / kLaneCount][2 * word] = hn::DupEven(pairs);
      duplicated_rows[first / kLaneCount][2 * word + 1] = hn::DupOdd(pairs);
    }
    hn::Store(hn::Set(kIntTag, kPaddingBias), kIntTag, output.best + first);
  }
  constexpr std::size_t kPartCount = 2;
  std::int32_t* group_output = output.by_group;
  for (std::size_t first_seed = 0; first_seed < seeds.size; first_seed += kGroupSize) {
    PairedSeeds paired_seeds;
    pair_seeds(seeds, first_seed, shift, paired_seeds);
    HWY_UNROLL(1)
    for (std::size_t first = 0; first < kSketchTileSize; first += kPartCount * kLaneCount) {
      const auto shifted_scores = score_paired_seeds<kPartCount>(duplicated_rows + first / kLaneCount, paired_seeds);
      for (std::size_t part = 0; part < kPartCount; ++part) {
        const std::size_t row = first + part * kLaneCount;
        const IntVector scores = hn::Add(shifted_scores[part], hn::Set(kIntTag, shift));
        hn::Store(scores, kIntTag, group_output + row);
        hn::Store(hn::Max(scores, hn::Load(kIntTag, output.best + row)), kIntTag, output.best + row);
      }
    }
    group_output += kSketchTileSize;
  }
  return true;
}

}  // namespace coreset::HWY_NAMESPACE::sketch_simd
HWY_AFTER_NAMESPACE();
#endif
