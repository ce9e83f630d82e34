#include "kernels/sketch_filter.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "kernels/instruction_set.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/sketch_filter.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "kernels/sketch_simd-inl.h"

// Distances here are in steps of the grid. The distance between a quantized row and seed differs from the true one by
// at most kMaxError. So a seed can win a row only if its quantized distance is at most the row's current distance plus
// that error, and at most the smallest quantized distance plus twice that error.
//
// The seeds of a section form a table, and a row keeps its best score in each line and each column. A seed that can win
// lies where a line and a column that pass cross. For most rows there is one such seed or none.
HWY_BEFORE_NAMESPACE();
namespace coreset::HWY_NAMESPACE {
namespace {

using namespace sketch_simd;

using Arrays = QuantizedArrays<std::int16_t>;

constexpr float kMaxError = 4.05F;      // Half a step on 16 axes, for both points, and the floating-point error.
constexpr float kMaxDistance = 40'000;  // Exceeds the diameter of the grid, and its square fits in int32.
constexpr std::size_t kColumnCount = 16;
constexpr std::size_t kMaxLineCount = 32;  // The bits of a mask.
constexpr std::size_t kSectionSize = kColumnCount * kMaxLineCount;
constexpr std::size_t kPartCount = 2;  // Vectors of rows that are scored together.

// Returns the same bits as compute_sketch_distance.
template <typename StoredSketch>
HWY_INLINE double compute_distance(const StoredSketch& row, const Sketch& seed) {
  const hn::FixedTag<double, 4> tag;
  const hn::Half<decltype(tag)> half_tag;
  const auto square_difference = [&](std::size_t first) HWY_ATTR {
    const auto difference = hn::Sub(load_doubles(tag, &row[first]), hn::LoadU(tag, &seed[first]));
    return hn::Mul(difference, difference);
  };
  auto sums = square_difference(0);
  for (std::size_t first = 4; first < kSketchDimension; first += 4) sums = hn::Add(sums, square_difference(first));
  return hn::ReduceSum(half_tag, hn::Add(hn::LowerHalf(half_tag, sums), hn::UpperHalf(half_tag, sums)));
}

// A key orders by cost, then by cell.
HWY_INLINE std::uint64_t make_key(float cost, std::uint32_t cell) {
  return std::uint64_t{std::bit_cast<std::uint32_t>(cost)} << 32 | cell;
}

template <typename StoredSketch>
HWY_INLINE std::uint64_t compute_key(const SeedUpdate& update, const StoredSketch& row, std::uint32_t seed) {
  return make_key(static_cast<float>(compute_distance(row, update.seeds[seed]) * update.cost_scale),
                  update.first_cell + seed);
}

HWY_INLINE void store_key(const SeedUpdate& update, std::uint32_t row, std::uint64_t key) {
  update.costs[row] = std::bit_cast<float>(static_cast<std::uint32_t>(key >> 32));
  update.cells[row] = static_cast<std::uint32_t>(key);
}

void apply_directly(const SeedUpdate& update, std::span<const std::uint32_t> row_indexes,
                    std::span<const std::uint32_t> seed_indexes) {
  visit_sketches(update.rows, [&](const auto* rows) HWY_ATTR {
    for (const std::uint32_t row : row_indexes) {
      std::uint64_t key = make_key(update.costs[row], update.cells[row]);
      for (const std::uint32_t seed : seed_indexes) key = std::min(key, compute_key(update, rows[row], seed));
      store_key(update, row, key);
    }
  });
}

// The best scores of kPartCount vectors of rows.
struct SectionScores {
  IntVector lines[kPartCount][kMaxLineCount];
  IntVector columns[kPartCount][kColumnCount];
};

// Keeps the compiler from reloading `vector`, and from reordering the additions around it, which spills registers.
HWY_INLINE void pin_to_register(IntVector& vector) { asm volatile("" : "+v"(vector.raw)); }

HWY_NOINLINE void score_section(const Arrays rows, std::size_t first_row, const Arrays seeds, std::size_t first_seed,
                                std::size_t line_count, SectionScores& output) {
  constexpr std::size_t kStep = kLaneCount / 2;  // The sums take half of the registers.
  const IntVector lowest = hn::Set(kIntTag, kPaddingBias);
  for (auto& columns : output.columns) std::ranges::fill(columns, lowest);
  IntVector row_words[Arrays::kWordCount][kPartCount];
  for (std::size_t word = 0; word < Arrays::kWordCount; ++word) {
    for (std::size_t part = 0; part < kPartCount; ++part)
      row_words[word][part] =
          rows.load_vector(QuantizedSketches::kFirstWordArray + word, first_row + part * kLaneCount);
  }
  for (std::size_t line = 0; line < line_count; ++line) {
    IntVector line_scores[kPartCount] = {lowest, lowest};
    HWY_UNROLL(1)
    for (std::size_t column = 0; column < kColumnCount; column += kStep, first_seed += kStep) {
      IntVector sums[kStep][kPartCount];
      for (std::size_t seed = 0; seed < kStep; ++seed)
        sums[seed][0] = sums[seed][1] = seeds.broadcast_value(QuantizedSketches::kBiasArray, first_seed + seed);
      HWY_UNROLL(8)
      for (std::size_t word = 0; word < Arrays::kWordCount; ++word) {
        IntVector values[kPartCount] = {row_words[word][0], row_words[word][1]};
        for (IntVector& value : values) pin_to_register(value);
        for (std::size_t seed = 0; seed < kStep; ++seed) {
          const IntVector seed_word =
              seeds.broadcast_value(QuantizedSketches::kFirstWordArray + word, first_seed + seed);
          for (std::size_t part = 0; part < kPartCount; ++part) {
            sums[seed][part] = add_int16_products(values[part], seed_word, sums[seed][part]);
            pin_to_register(sums[seed][part]);
          }
        }
      }
      HWY_UNROLL(8)
      for (std::size_t seed = 0; seed < kStep; ++seed) {
        for (std::size_t part = 0; part < kPartCount; ++part) {
          line_scores[part] = hn::Max(line_scores[part], sums[seed][part]);
          output.columns[part][column + seed] = hn::Max(output.columns[part][column + seed], sums[seed][part]);
        }
      }
    }
    for (std::size_t part = 0; part < kPartCount; ++part) output.lines[part][line] = line_scores[part];
  }
}

// Sets bit i of each lane if scores[i] exceeds the lane's threshold.
HWY_INLINE IntVector mark_passing(std::span<const IntVector> scores, IntVector thresholds) {
  IntVector masks = hn::Zero(kIntTag);
  for (std::size_t index = scores.size(); index-- > 0;)
    masks = hn::Sub(hn::Add(masks, masks), hn::VecFromMask(kIntTag, hn::Gt(scores[index], thresholds)));
  return masks;
}

// Applies quantized seeds to one tile of rows at a time.
class TileFilter {
 public:
  TileFilter(const SeedUpdate& update, std::span<const std::uint32_t> seed_indexes, const SketchGrid& grid,
             FilterWorkspace& workspace)
      : update_(update), seed_indexes_(seed_indexes), grid_(grid), workspace_(workspace) {
    quantize_sketches(SketchSpan(update.seeds), seed_indexes, grid, workspace.seeds);
    // At either limit, the distance of any positive finite cost is overestimated or exceeds kMaxDistance.
    steps_per_root_cost_ =
        static_cast<float>(std::clamp(grid.inverse_step / std::sqrt(update.cost_scale), 0x1p-100, 0x1p100));
  }

  void apply_to_tile(std::span<const std::uint32_t> row_indexes) {
    quantize_sketches(update_.rows, row_indexes, grid_, workspace_.rows);
    const Arrays rows(workspace_.rows);
    for (std::size_t first_seed = 0; first_seed < seed_indexes_.size(); first_seed += kSectionSize) {
      for (std::size_t row = 0; row < row_indexes.size(); ++row) costs_[row] = update_.costs[row_indexes[row]];
      const std::size_t line_count =
          hwy::DivCeil(std::min(kSectionSize, seed_indexes_.size() - first_seed), kColumnCount);
      std::uint64_t passing_rows = 0;
      for (std::size_t first_row = 0; first_row < row_indexes.size(); first_row += kPartCount * kLaneCount) {
        SectionScores scores;
        score_section(rows, first_row, Arrays(workspace_.seeds), first_seed, line_count, scores);
        for (std::size_t part = 0; part < kPartCount; ++part) {
          const std::size_t row = first_row + part * kLaneCount;
          passing_rows |= store_masks(rows, row, {scores.lines[part], line_count}, scores.columns[part]) << row;
        }
      }
      apply_candidates(row_indexes, passing_rows & ~std::uint64_t{0} >> (kSketchTileSize - row_indexes.size()),
                       first_seed);
    }
  }

 private:
  // Marks the lines and columns that pass for the kLaneCount rows from `row`. Returns a bit for each row that has any.
  HWY_INLINE std::uint64_t store_masks(const Arrays rows, std::size_t row, std::span<const IntVector> lines,
                                       std::span<const IntVector> columns) {
    IntVector best_scores = lines[0];
    for (const IntVector& scores : lines) best_scores = hn::Max(best_scores, scores);
    const IntVector norms = rows.load_vector(QuantizedSketches::kNormArray, row);
    const IntVector best_squares = hn::Add(hn::Sub(norms, hn::ShiftLeft<1>(best_scores)), hn::Set(kIntTag, 1));
    // Distances that differ by less than the second term may round to the same subnormal cost.
    const float margin = 2 * kMaxError + steps_per_root_cost_ * 0x1p-74F;
    const auto best_limits = hn::Add(hn::Sqrt(hn::ConvertTo(kFloatTag, best_squares)), hn::Set(kFloatTag, margin));
    const auto cost_limits = hn::MulAdd(hn::Sqrt(hn::Load(kFloatTag, costs_ + row)),
                                        hn::Set(kFloatTag, steps_per_root_cost_), hn::Set(kFloatTag, kMaxError));
    const auto limits = hn::Min(hn::Min(best_limits, cost_limits), hn::Set(kFloatTag, kMaxDistance));
    const IntVector squares = hn::ConvertInRangeTo(kIntTag, hn::Mul(limits, limits));
    const IntVector thresholds = hn::ShiftRight<1>(hn::Sub(hn::Sub(norms, squares), hn::Set(kIntTag, 2)));
    hn::Store(mark_passing(lines, thresholds), kIntTag, line_masks_ + row);
    hn::Store(mark_passing(columns, thresholds), kIntTag, column_masks_ + row);
    return hn::BitsFromMask(kIntTag, hn::Gt(best_scores, thresholds));
  }

  HWY_NOINLINE void apply_candidates(std::span<const std::uint32_t> row_indexes, std::uint64_t passing_rows,
                                     std::size_t first_seed) const {
    visit_sketches(update_.rows, [&](const auto* sketches) HWY_ATTR {
      for (; passing_rows != 0; passing_rows &= passing_rows - 1) {
        const int index = std::countr_zero(passing_rows);
        const std::uint32_t row = row_indexes[index];
        // The row's cell precedes these seeds, and reading it would miss the cache.
        const std::uint64_t current_key = make_key(costs_[index], 0);
        std::uint64_t key = current_key;
        for (std::uint32_t lines = line_masks_[index]; lines != 0; lines &= lines - 1) {
          for (std::uint32_t columns = column_masks_[index]; columns != 0; columns &= columns - 1) {
            const std::size_t seed = first_seed + std::countr_zero(lines) * kColumnCount + std::countr_zero(columns);
            if (seed < seed_indexes_.size())
              key = std::min(key, compute_key(update_, sketches[row], seed_indexes_[seed]));
          }
        }
        if (key < current_key) store_key(update_, row, key);
      }
    });
  }

  static_assert(kSketchTileSize == 64, "a tile's rows are the bits of a mask");
  HWY_ALIGN float costs_[kSketchTileSize] = {};
  HWY_ALIGN std::int32_t line_masks_[kSketchTileSize];
  HWY_ALIGN std::int32_t column_masks_[kSketchTileSize];
  const SeedUpdate update_;
  const std::span<const std::uint32_t> seed_indexes_;
  const SketchGrid& grid_;
  FilterWorkspace& workspace_;
  float steps_per_root_cost_;
};

void apply_filtered(const SeedUpdate& update, std::span<const std::uint32_t> row_indexes,
                    std::span<const std::uint32_t> seed_indexes, const SketchBall& ball, FilterWorkspace& workspace) {
  const SketchGrid grid{.origin = ball.center,
                        .inverse_step = kMaxInt16Coordinate / std::max(ball.radius, 0x1p-400),
                        .max_coordinate = kMaxInt16Coordinate};
  TileFilter filter(update, seed_indexes, grid, workspace);
  for (std::size_t first = 0; first < row_indexes.size(); first += kSketchTileSize)
    filter.apply_to_tile(row_indexes.subspan(first, std::min(kSketchTileSize, row_indexes.size() - first)));
}

}  // namespace
}  // namespace coreset::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace coreset {

HWY_EXPORT(apply_directly);
HWY_EXPORT(apply_filtered);

void apply_seeds_directly(const SeedUpdate& update, std::span<const std::uint32_t> row_indexes,
                          std::span<const std::uint32_t> seed_indexes) {
  HWY_DYNAMIC_DISPATCH(apply_directly)(update, row_indexes, seed_indexes);
}

void apply_seeds_filtered(const SeedUpdate& update, std::span<const std::uint32_t> row_indexes,
                          std::span<const std::uint32_t> seed_indexes, const SketchBall& ball,
                          FilterWorkspace& workspace) {
  HWY_DYNAMIC_DISPATCH(apply_filtered)(update, row_indexes, seed_indexes, ball, workspace);
}

}  // namespace coreset
#endif
