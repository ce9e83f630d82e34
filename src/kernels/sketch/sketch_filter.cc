#include "kernels/sketch/sketch_filter.h"

#include <algorithm>
#include <bit>
#include <cfloat>
#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

#include "kernels/instruction_set.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/sketch/sketch_filter.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "kernels/sketch/sketch_scores-inl.h"
#include "kernels/sketch/sketch_simd-inl.h"

// Distances here are in steps of the grid. The distance between a quantized row and seed differs from the true one by
// at most the sum of their quantization errors. So a seed can win a row only if its quantized distance is at most the
// row's current distance plus that error, and at most the smallest quantized distance plus twice that error.
HWY_BEFORE_NAMESPACE();
namespace coreset::HWY_NAMESPACE {
namespace {

using namespace sketch_simd;

constexpr std::size_t kListCapacity = 1024;  // A list of groups is processed when it reaches this size.
constexpr int kSeedShift = 8;             // A list entry is (first seed << kSeedShift) + the row's index in the tile.
constexpr float kMaxDistance = 40'000;    // Exceeds the diameter of any grid, and its square fits in int32.
constexpr float kRoundingMargin = 0.05F;  // Exceeds the floating-point error of any distance up to kMaxDistance.
// The costs of exact distances and of quantizing, in units of the time that scoring one pair in int8 takes.
constexpr std::ptrdiff_t kCandidateWork = kHasVnni ? 128 : 48;
constexpr std::ptrdiff_t kQuantizationWork = kHasVnni ? 100 : 40;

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
  return make_key(round_sketch_cost(compute_distance(row, update.seeds[seed]) * update.cost_scale),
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

// Appends the selected lanes to `output`, which needs kLaneCount spare elements, and returns their count.
HWY_INLINE std::size_t append_selected(IntVector values, hn::Mask<decltype(kIntTag)> is_selected,
                                       std::int32_t* output) {
  hn::StoreU(hn::Compress(values, is_selected), kIntTag, output);
  return hn::CountTrue(kIntTag, is_selected);
}

// Returns a score that every seed within `distances` of a point with squared norm `norms` exceeds.
HWY_INLINE IntVector compute_thresholds(IntVector norms, hn::Vec<decltype(kFloatTag)> distances) {
  const auto clamped =
      hn::IfThenElse(hn::Lt(distances, hn::Set(kFloatTag, kMaxDistance)), distances, hn::Set(kFloatTag, kMaxDistance));
  const IntVector squares = hn::ConvertInRangeTo(kIntTag, hn::Mul(clamped, clamped));
  return hn::ShiftRight<1>(hn::Sub(hn::Sub(norms, squares), hn::Set(kIntTag, 2)));
}

SketchGrid make_grid(SketchSpan rows, const SketchBounds& bounds, int max_coordinate) {
  SketchGrid grid{.max_coordinate = max_coordinate};
  double half_width = 0x1p-400;
  for (std::size_t axis = 0; axis < kSketchDimension; ++axis) {
    grid.origin[axis] = std::midpoint(bounds.lower[axis], bounds.upper[axis]);
    // Quantizing float32 rows is faster with a float32 origin.
    if (rows.is_float32())
      grid.origin[axis] = static_cast<float>(std::clamp<double>(grid.origin[axis], -FLT_MAX, FLT_MAX));
    half_width = std::max({half_width, bounds.upper[axis] - grid.origin[axis], grid.origin[axis] - bounds.lower[axis]});
  }
  grid.inverse_step = max_coordinate / half_width;
  return grid;
}

// Quantizes seeds and applies them to one tile of rows at a time.
template <typename Coordinate>
class TileFilter {
 public:
  TileFilter(const SeedUpdate& update, std::span<const std::uint32_t> seed_indexes, const SketchBounds& bounds,
             FilterWorkspace& workspace)
      : update_(update),
        seed_indexes_(seed_indexes),
        grid_(make_grid(update.rows, bounds, Traits::kMaxCoordinate)),
        workspace_(workspace),
        rows_(workspace.rows),
        seed_error_(quantize_sketches(SketchSpan(update.seeds), seed_indexes, grid_, workspace.seeds) +
                    kRoundingMargin),
        max_seed_norm_(find_max_norm(Arrays(workspace.seeds))) {
    workspace.group_scores.resize((seed_indexes.size() / kGroupSize + 1) * kSketchTileSize);
    const double steps_per_root_cost = grid_.inverse_step / std::sqrt(update.cost_scale);
    // At either limit, the distance of any positive finite cost is overestimated or exceeds kMaxDistance.
    steps_per_root_cost_ = static_cast<float>(std::clamp(steps_per_root_cost, 0x1p-100, 0x1p100));
    tie_distance_ = steps_per_root_cost_ * 0x1p-74F;
  }

  // Applies the seeds to the first rows of `row_indexes`, and returns the others.
  std::span<const std::uint32_t> apply_to_first_tile(std::span<const std::uint32_t> row_indexes) {
    const std::size_t count = std::min(kSketchTileSize, row_indexes.size());
    apply_to_tile(row_indexes.first(count));
    return row_indexes.subspan(count);
  }

  // Returns whether recent tiles lost more time to false candidates than int16 would have added.
  [[nodiscard]] bool is_grid_too_coarse() const {
    return excess_work_ > kQuantizationWork * std::ptrdiff_t(workspace_.seeds.get_size());
  }

 private:
  using Traits = GridTraits<Coordinate>;
  using Arrays = QuantizedArrays<Coordinate>;

  void apply_to_tile(std::span<const std::uint32_t> row_indexes) {
    row_indexes_ = row_indexes;
    quantize_sketches(update_.rows, row_indexes, grid_, workspace_.rows);
    load_state();
    const Arrays seeds(workspace_.seeds);
    score_groups(seeds);
    list_groups(seeds);
    excess_work_ = std::max<std::ptrdiff_t>(0, excess_work_ - kSketchTileSize * (seeds.size + 2 * kCandidateWork));
    for (std::size_t row = 0; row < row_indexes.size(); ++row) store_key(update_, row_indexes[row], keys_[row]);
  }

  HWY_INLINE IntVector load_row_array(std::size_t array, std::size_t first) const {
    return Arrays(rows_).load_vector(array, first);
  }

  HWY_INLINE auto load_errors(std::size_t first) const {
    return hn::Add(hn::BitCast(kFloatTag, load_row_array(QuantizedSketches::kErrorArray, first)),
                   hn::Set(kFloatTag, seed_error_));
  }

  HWY_INLINE auto get_row_mask(std::size_t first) const {
    return hn::Lt(hn::Iota(kIntTag, first), hn::Set(kIntTag, row_indexes_.size()));
  }

  // Returns an upper bound on the quantized distance that gave `scores`.
  HWY_INLINE auto compute_distances(IntVector scores, std::size_t first) const {
    const IntVector squares = hn::Sub(load_row_array(QuantizedSketches::kNormArray, first), hn::ShiftLeft<1>(scores));
    return hn::Sqrt(hn::ConvertTo(kFloatTag, hn::Add(squares, hn::Set(kIntTag, 1))));
  }

  void load_state() {
    std::ranges::fill(limits_, 0);
    for (std::size_t row = 0; row < row_indexes_.size(); ++row) {
      limits_[row] = update_.costs[row_indexes_[row]];
      keys_[row] = make_key(limits_[row], update_.cells[row_indexes_[row]]);
    }
    for (std::size_t first = 0; first < kSketchTileSize; first += kLaneCount) {
      const auto root_costs = hn::Sqrt(hn::Load(kFloatTag, limits_ + first));
      hn::Store(hn::MulAdd(root_costs, hn::Set(kFloatTag, steps_per_root_cost_), load_errors(first)), kFloatTag,
                limits_ + first);
    }
  }

  // Stores each row's best score in each group of seeds, and derives its threshold from the best of all.
  HWY_INLINE void score_groups(const Arrays seeds) {
    HWY_ALIGN std::int32_t best_scores[kSketchTileSize];
    const GroupScores output{.by_group = workspace_.group_scores.data(), .best = best_scores};
    if constexpr (Traits::kIsInt8 && !kHasVnni) {
      if (!try_score_groups_in_int16(Arrays(rows_), seeds, max_seed_norm_, output))
        score_groups_in_int32(Arrays(rows_), seeds, output);
    } else {
      score_groups_in_int32(Arrays(rows_), seeds, output);
    }
    for (std::size_t first = 0; first < kSketchTileSize; first += kLaneCount)
      store_thresholds(hn::Load(kIntTag, best_scores + first), first);
  }

  HWY_INLINE void store_thresholds(IntVector best_scores, std::size_t first) {
    const auto margins = hn::MulAdd(load_errors(first), hn::Set(kFloatTag, 2), hn::Set(kFloatTag, tie_distance_));
    const auto limits =
        hn::Min(hn::Add(compute_distances(best_scores, first), margins), hn::Load(kFloatTag, limits_ + first));
    const IntVector thresholds = compute_thresholds(load_row_array(QuantizedSketches::kNormArray, first), limits);
    hn::Store(
        hn::IfThenElse(get_row_mask(first), thresholds, hn::Set(kIntTag, std::numeric_limits<std::int32_t>::max())),
        kIntTag, thresholds_ + first);
  }

  // Lists the (row, group) pairs whose best score passes. Lists avoid an unpredictable branch per pair.
  HWY_NOINLINE void list_groups(const Arrays seeds) {
    std::int32_t groups[kListCapacity + kSketchTileSize + kLaneCount];
    std::size_t count = 0;
    const std::int32_t* scores = workspace_.group_scores.data();
    for (std::size_t first_seed = 0; first_seed < seeds.size; first_seed += kGroupSize, scores += kSketchTileSize) {
      const IntVector group = hn::Set(kIntTag, first_seed << kSeedShift);
      for (std::size_t first = 0; first < kSketchTileSize; first += kLaneCount) {
        const auto passes = hn::Gt(hn::Load(kIntTag, scores + first), hn::Load(kIntTag, thresholds_ + first));
        count += append_selected(hn::Or(group, hn::Iota(kIntTag, first)), passes, groups + count);
      }
      if (count >= kListCapacity) apply_groups(seeds, {groups, std::exchange(count, 0)});
    }
    apply_groups(seeds, {groups, count});
  }

  // Computes in float64 the (row, seed) pairs of `groups` whose score passes.
  HWY_NOINLINE void apply_groups(const Arrays seeds, std::span<const std::int32_t> groups) {
    const Arrays rows(rows_);
    std::uint32_t seed_masks[kListCapacity + kSketchTileSize];
    for (std::size_t index = 0; index < groups.size(); ++index) {
      const std::size_t row = groups[index] & (kSketchTileSize - 1);
      const Words<Coordinate> row_words = add_row_offset(rows.broadcast_words(row));
      std::uint32_t seed_mask = 0;
      for (std::size_t offset = 0; offset < kGroupSize; offset += kLaneCount) {
        const std::size_t first = (groups[index] >> kSeedShift) + offset;
        const IntVector biases = seeds.load_vector(QuantizedSketches::kBiasArray, first);
        const IntVector scores = compute_scores(row_words, seeds.load_words(first), biases);
        seed_mask |= hn::BitsFromMask(kIntTag, hn::Gt(scores, hn::Set(kIntTag, thresholds_[row]))) << offset;
      }
      seed_masks[index] = seed_mask;
    }
    std::ptrdiff_t candidate_count = 0;
    visit_sketches(update_.rows, [&](const auto* sketches) HWY_ATTR {
      for (std::size_t index = 0; index < groups.size(); ++index) {
        const std::size_t row = groups[index] & (kSketchTileSize - 1);
        for (std::uint32_t seed_mask = seed_masks[index]; seed_mask != 0;
             seed_mask &= seed_mask - 1, ++candidate_count) {
          const std::uint32_t seed = seed_indexes_[(groups[index] >> kSeedShift) + std::countr_zero(seed_mask)];
          keys_[row] = std::min(keys_[row], compute_key(update_, sketches[row_indexes_[row]], seed));
        }
      }
    });
    excess_work_ += kCandidateWork * candidate_count;
  }

  HWY_ALIGN float limits_[kSketchTileSize];  // The largest quantized distance at which a seed may lower the cost.
  HWY_ALIGN std::int32_t thresholds_[kSketchTileSize];
  std::uint64_t keys_[kSketchTileSize];
  const SeedUpdate update_;
  const std::span<const std::uint32_t> seed_indexes_;
  const SketchGrid grid_;
  FilterWorkspace& workspace_;
  const QuantizedSketches& rows_;
  std::span<const std::uint32_t> row_indexes_;
  std::ptrdiff_t excess_work_ = 0;
  float seed_error_;
  std::int32_t max_seed_norm_;
  float steps_per_root_cost_;
  float tie_distance_;  // Distances that differ by less may round to the same subnormal cost.
};

void apply_filtered(const SeedUpdate& update, std::span<const std::uint32_t> row_indexes,
                    std::span<const std::uint32_t> seed_indexes, const SketchBounds& bounds,
                    FilterWorkspace& workspace) {
  TileFilter<std::int8_t> int8_filter(update, seed_indexes, bounds, workspace);
  while (!row_indexes.empty() && !int8_filter.is_grid_too_coarse())
    row_indexes = int8_filter.apply_to_first_tile(row_indexes);
  if (row_indexes.empty()) return;
  TileFilter<std::int16_t> int16_filter(update, seed_indexes, bounds, workspace);
  while (!row_indexes.empty()) row_indexes = int16_filter.apply_to_first_tile(row_indexes);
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
                          std::span<const std::uint32_t> seed_indexes, const SketchBounds& bounds,
                          FilterWorkspace& workspace) {
  HWY_DYNAMIC_DISPATCH(apply_filtered)(update, row_indexes, seed_indexes, bounds, workspace);
}

}  // namespace coreset
#endif
