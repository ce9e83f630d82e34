#include "row_passes.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>

#include <span>

#include <vector>

#define HWY_DISABLED_TARGETS (~(HWY_AVX2 | HWY_AVX3))
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "row_passes.cc"
#include <hwy/aligned_allocator.h>
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace harness::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
using Index = std::int64_t;
using Floats = hn::Vec<hn::ScalableTag<float>>;

constexpr hn::ScalableTag<float> kFloatTag;
constexpr hn::ScalableTag<double> kDoubleTag;
constexpr Index kLaneCount = hn::MaxLanes(kFloatTag);
constexpr Index kDoubleLaneCount = hn::MaxLanes(kDoubleTag);
// The scores of a tile of rows and a panel of centers fill three quarters of the vector registers.
constexpr Index kPanelWidth = 2 * kLaneCount;
constexpr Index kTileRowCount = kLaneCount * 3 / 4;
// A chunk of rows stays in the cache while all panels are applied to it.
constexpr Index kChunkRowCount = 96;
constexpr float kInfinity = std::numeric_limits<float>::infinity();

HWY_INLINE auto load_doubles(const double* values) { return hn::LoadU(kDoubleTag, values); }

HWY_INLINE auto load_doubles(const float* values) {
  return hn::PromoteTo(kDoubleTag, hn::LoadU(hn::Rebind<float, decltype(kDoubleTag)>(), values));
}

template <typename Value>
double compute_squared_distance(const Value* row, const double* center, Index dimension) {
  auto even = hn::Zero(kDoubleTag);
  auto odd = even;
  Index column = 0;
  for (; column + 2 * kDoubleLaneCount <= dimension; column += 2 * kDoubleLaneCount) {
    const auto low = load_doubles(row + column) - load_doubles(center + column);
    const auto high = load_doubles(row + column + kDoubleLaneCount) - load_doubles(center + column + kDoubleLaneCount);
    even = hn::MulAdd(low, low, even);
    odd = hn::MulAdd(high, high, odd);
  }
  double sum = hn::ReduceSum(kDoubleTag, even + odd);
  for (; column < dimension; ++column) sum += (row[column] - center[column]) * (row[column] - center[column]);
  return sum;
}

// Computes score = bias - 2 x.c for a chunk of rows x and a list of centers c. Both are taken relative to an origin and
// multiplied by a scale, which keeps the products within float32's range and precision.
class ScoreMatrix {
 public:
  explicit ScoreMatrix(Index dimension) : dimension_(dimension), rows_(kChunkRowCount * dimension) {}

  // Removes all centers. `origin` must outlive the later calls.
  void reset(const double* origin, double scale) {
    origin_ = origin;
    scale_ = scale;
    center_count_ = 0;
    panels_.clear();
  }

  void add_center(const double* center, double bias) {
    const Index panel_size = (dimension_ + 1) * kPanelWidth;
    if (center_count_ % kPanelWidth == 0) {
      panels_.insert(panels_.end(), kPanelWidth, kInfinity);
      panels_.resize(panels_.size() + dimension_ * kPanelWidth);
    }
    float* values = &panels_[center_count_ / kPanelWidth * panel_size + center_count_ % kPanelWidth];
    values[0] = static_cast<float>(bias * scale_ * scale_);
    for (Index column = 0; column < dimension_; ++column) {
      values[(column + 1) * kPanelWidth] = static_cast<float>((center[column] - origin_[column]) * (-2 * scale_));
    }
    ++center_count_;
  }

  void set_row(Index index, const float* row) {
    float* values = &rows_[index * dimension_];
    for (Index column = 0; column < dimension_; ++column) {
      values[column] = static_cast<float>((row[column] - origin_[column]) * scale_);
    }
  }

  // Calls visit(row index, index of the first center, scores) for the first `row_count` rows and `center_count`
  // centers, both rounded up. Lanes without a center hold infinity.
  template <typename Visitor>
  HWY_INLINE void visit_scores(Index row_count, Index center_count, const Visitor& visit) const {
    const Index dimension = dimension_;
    for (Index first_center = 0; first_center < center_count; first_center += kPanelWidth) {
      const float* panel = &panels_[first_center * (dimension + 1)];
      for (Index first_row = 0; first_row < row_count; first_row += kTileRowCount) {
        const float* tile = &rows_[first_row * dimension];
        std::array<Floats, kTileRowCount> low;
        std::array<Floats, kTileRowCount> high;
        HWY_UNROLL(12)
        for (Index row = 0; row < kTileRowCount; ++row) {
          low[row] = hn::Load(kFloatTag, panel);
          high[row] = hn::Load(kFloatTag, panel + kLaneCount);
        }
        for (Index column = 0; column < dimension; ++column) {
          const Floats low_factors = hn::Load(kFloatTag, panel + (column + 1) * kPanelWidth);
          const Floats high_factors = hn::Load(kFloatTag, panel + (column + 1) * kPanelWidth + kLaneCount);
          HWY_UNROLL(12)
          for (Index row = 0; row < kTileRowCount; ++row) {
            const Floats value = hn::Set(kFloatTag, tile[row * dimension + column]);
            low[row] = hn::MulAdd(value, low_factors, low[row]);
            high[row] = hn::MulAdd(value, high_factors, high[row]);
          }
        }
        HWY_UNROLL(12)
        for (Index row = 0; row < kTileRowCount; ++row) {
          visit(first_row + row, first_center, low[row]);
          visit(first_row + row, first_center + kLaneCount, high[row]);
        }
      }
    }
  }

 private:
  Index dimension_;
  const double* origin_ = nullptr;
  double scale_ = 1;
  Index center_count_ = 0;
  std::vector<float> rows_;
  hwy::AlignedVector<float> panels_;  // Each holds kPanelWidth biases, then their centers column by column.
};

// Sets `labels` to each row's center of lowest score, the first one among equals.
void select_centers(const ScoreMatrix& matrix, Index center_count, std::span<Index> labels) {
  HWY_ALIGN std::array<float, kChunkRowCount * kLaneCount> best_scores;
  HWY_ALIGN std::array<float, kChunkRowCount * kLaneCount> first_centers{};
  best_scores.fill(kInfinity);
  matrix.visit_scores(std::ssize(labels), center_count, [&](Index row, Index first_center, Floats scores) HWY_ATTR {
    float* best = &best_scores[row * kLaneCount];
    float* first = &first_centers[row * kLaneCount];
    const Floats previous = hn::Load(kFloatTag, best);
    const Floats index = hn::Set(kFloatTag, static_cast<float>(first_center));
    hn::Store(hn::IfThenElse(scores < previous, index, hn::Load(kFloatTag, first)), kFloatTag, first);
    hn::Store(hn::Min(scores, previous), kFloatTag, best);
  });
  for (Index row = 0; row < std::ssize(labels); ++row) {
    const Floats scores = hn::Load(kFloatTag, &best_scores[row * kLaneCount]);
    const Floats indexes = hn::Load(kFloatTag, &first_centers[row * kLaneCount]) + hn::Iota(kFloatTag, 0);
    const auto is_best = scores == hn::MinOfLanes(kFloatTag, scores);
    labels[row] =
        static_cast<Index>(hn::ReduceMin(kFloatTag, hn::IfThenElse(is_best, indexes, hn::Set(kFloatTag, kInfinity))));
  }
}

struct Candidate {
  double distance;  // From the anchor.
  Index center_index;
};

// By the triangle inequality, a center further than nearest + 2 radius from the anchor is the nearest of no row.
std::vector<Candidate> list_candidates(const double* anchor, double radius, Centers centers, Index dimension) {
  std::vector<Candidate> candidates(centers.count);
  for (Index index = 0; index < centers.count; ++index) {
    candidates[index] = {std::sqrt(compute_squared_distance(anchor, centers.values + index * dimension, dimension)),
                         index};
  }
  const double limit = std::ranges::min(candidates, {}, &Candidate::distance).distance + 2 * radius;
  std::erase_if(candidates, [&](const Candidate& candidate) { return candidate.distance > limit; });
  std::ranges::stable_sort(candidates, {}, &Candidate::distance);
  return candidates;
}

void add_row(const float* row, double weight, Index label, Centers centers, Index dimension, Moments moments) {
  const double* center = centers.values + label * dimension;
  double* sums = moments.residual_sums + label * dimension;
  for (Index column = 0; column < dimension; ++column) sums[column] += weight * (row[column] - center[column]);
  moments.weights[label] += weight;
  moments.costs[label] += weight * compute_squared_distance(row, center, dimension);
}

void add_block(Rows rows, const Block& block, Centers centers, ScoreMatrix& matrix, Moments moments) {
  const Index dimension = rows.dimension;
  const auto get_row = [&](Index index) { return rows.values + block.row_indexes[index] * dimension; };
  const double radius = block.distances[block.row_count - 1];
  const std::vector<Candidate> candidates = list_candidates(block.anchor, radius, centers, dimension);
  const double nearest = candidates.front().distance;
  matrix.reset(block.anchor, radius > 0 ? 1 / (nearest + radius) : 0);
  for (const auto [distance, index] : candidates) {
    matrix.add_center(centers.values + index * dimension, (distance - nearest) * (distance + nearest));
  }

  for (Index start = 0; start < block.row_count; start += kChunkRowCount) {
    const Index row_count = std::min(kChunkRowCount, block.row_count - start);
    const double limit = nearest + 2 * block.distances[start + row_count - 1];
    const Index center_count =
        std::ranges::upper_bound(candidates, limit, {}, &Candidate::distance) - candidates.begin();
    std::array<Index, kChunkRowCount> labels{};
    if (center_count > 1) {
      for (Index row = 0; row < row_count; ++row) matrix.set_row(row, get_row(start + row));
      select_centers(matrix, center_count, std::span(labels).first(row_count));
    }
    for (Index row = 0; row < row_count; ++row) {
      const float* next_row = get_row(std::min(start + row + kChunkRowCount, block.row_count - 1));
      for (Index column = 0; column < dimension; column += 16) hwy::Prefetch(next_row + column);
      hwy::Prefetch(next_row + dimension - 1);
      add_row(get_row(start + row), block.weights[start + row], candidates[labels[row]].center_index, centers,
              dimension, moments);
    }
  }
}

void add_blocks(Rows rows, std::span<const Block> blocks, Centers centers, Moments moments) {
  ScoreMatrix matrix(rows.dimension);
  for (const Block& block : blocks) add_block(rows, block, centers, matrix, moments);
}

Index write_improvements(Rows rows, const double* costs, Centers centers, Improvement* improvements) {
  const Index dimension = rows.dimension;
  const auto get_center = [&](Index index) { return centers.values + index * dimension; };
  const double* origin = get_center(0);
  std::vector<double> center_norms(centers.count);
  for (Index index = 0; index < centers.count; ++index) {
    center_norms[index] = compute_squared_distance(get_center(index), origin, dimension);
  }
  // A row whose scores overflow at this scale gets an infinite threshold below.
  const double max_norm = std::ranges::max(center_norms);
  const double scale = max_norm > 0 ? 1 / std::sqrt(max_norm) : 0;
  // Shrinking both norms by the rounding error of a score makes it a lower bound.
  const double norm_factor = 1 - static_cast<double>(dimension + 8) * 2 * std::numeric_limits<float>::epsilon();
  ScoreMatrix matrix(dimension);
  matrix.reset(origin, scale);
  for (Index index = 0; index < centers.count; ++index) {
    matrix.add_center(get_center(index), center_norms[index] * norm_factor);
  }

  Index improvement_count = 0;
  std::vector<std::uint64_t> masks((centers.count + kPanelWidth) / kLaneCount * kChunkRowCount);
  for (Index start = 0; start < rows.count; start += kChunkRowCount) {
    const Index row_count = std::min(kChunkRowCount, rows.count - start);
    const auto get_row = [&](Index index) { return rows.values + (start + index) * dimension; };
    std::array<float, kChunkRowCount> thresholds{};
    for (Index row = 0; row < row_count; ++row) {
      matrix.set_row(row, get_row(row));
      const double norm = compute_squared_distance(get_row(row), origin, dimension);
      const double threshold = (costs[start + row] / norm_factor - norm * norm_factor) * scale * scale;
      thresholds[row] = norm * scale * scale < 1e30 ? static_cast<float>(threshold + 1e-30) : kInfinity;
    }
    matrix.visit_scores(row_count, centers.count, [&](Index row, Index first_center, Floats scores) HWY_ATTR {
      masks[first_center / kLaneCount * kChunkRowCount + row] =
          hn::BitsFromMask(kFloatTag, hn::Not(scores > hn::Set(kFloatTag, thresholds[row])));
    });
    for (Index first_center = 0; first_center < centers.count; first_center += kLaneCount) {
      for (Index row = 0; row < row_count; ++row) {
        for (std::uint64_t mask = masks[first_center / kLaneCount * kChunkRowCount + row]; mask != 0;
             mask &= mask - 1) {
          const Index index = first_center + std::countr_zero(mask);
          if (index >= centers.count) break;
          const double cost = compute_squared_distance(get_row(row), get_center(index), dimension);
          if (cost < costs[start + row]) {
            improvements[improvement_count++] = {static_cast<std::int32_t>(index),
                                                 static_cast<std::int32_t>(start + row), cost};
          }
        }
      }
    }
  }
  return improvement_count;
}

}  // namespace
}  // namespace harness::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harness {

HWY_EXPORT(add_blocks);
HWY_EXPORT(write_improvements);

void add_moments(Rows rows, const Block* blocks, std::int64_t block_count, Centers centers, Moments moments) {
  HWY_DYNAMIC_DISPATCH(add_blocks)(rows, std::span(blocks, block_count), centers, moments);
}

std::int64_t find_improvements(Rows rows, const double* costs, Centers centers, Improvement* improvements) {
  return HWY_DYNAMIC_DISPATCH(write_improvements)(rows, costs, centers, improvements);
}

}  // namespace harness
#endif
