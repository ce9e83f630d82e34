#include "row_passes.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <span>
#include <vector>

#define HWY_DISABLED_TARGETS (~(HWY_AVX2 | HWY_AVX3_DL))
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "row_passes.cc"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "distance_filter-inl.h"

HWY_BEFORE_NAMESPACE();
namespace harness::HWY_NAMESPACE {
namespace {

struct Candidate {
  double distance;  // From the anchor.
  Index center_index;
};

// By the triangle inequality, a center further than nearest + 2 radius from the anchor is the nearest of no row.
double get_candidate_limit(double nearest, double radius) { return nearest + 2 * radius; }

// Returns the centers in ascending order of their distance from `anchor`.
std::vector<Candidate> list_candidates(const double* anchor, double radius, Centers centers, Index dimension) {
  std::vector<Candidate> candidates(centers.count);
  for (Index index = 0; index < centers.count; ++index) {
    candidates[index] = {std::sqrt(compute_squared_distance(anchor, centers.values + index * dimension, dimension)),
                         index};
  }
  const double limit = get_candidate_limit(std::ranges::min(candidates, {}, &Candidate::distance).distance, radius);
  std::erase_if(candidates, [&](const Candidate& candidate) { return candidate.distance > limit; });
  std::ranges::stable_sort(candidates, {}, &Candidate::distance);
  return candidates;
}

void add_block(Rows rows, const Block& block, Centers centers, DistanceFilter& filter, Moments moments) {
  const Index dimension = rows.dimension;
  const auto get_row = [&](Index index) { return rows.values + block.row_indexes[index] * dimension; };
  const auto get_center = [&](Index index) { return centers.values + index * dimension; };
  const std::vector<Candidate> candidates =
      list_candidates(block.anchor, block.distances[block.row_count - 1], centers, dimension);
  const Candidate nearest = candidates.front();
  const auto others = std::span(candidates).subspan(1);
  filter.reset(block.anchor, candidates.back().distance);
  for (const Candidate& other : others) filter.add_center(get_center(other.center_index));

  std::array<Index, kChunkRowCount> labels{};
  std::array<double, kChunkRowCount> costs{};
  for (Index start = 0; start < block.row_count; start += kChunkRowCount) {
    const Index row_count = std::min(kChunkRowCount, block.row_count - start);
    const double limit = get_candidate_limit(nearest.distance, block.distances[start + row_count - 1]);
    const Index other_count = std::ranges::upper_bound(others, limit, {}, &Candidate::distance) - others.begin();
    for (Index row = 0; row < row_count; ++row) {
      const float* next_row = get_row(std::min(start + row + 8, block.row_count - 1));
      for (Index column = 0; column < dimension; column += 16) hwy::Prefetch(next_row + column);
      hwy::Prefetch(next_row + dimension - 1);
      labels[row] = nearest.center_index;
      costs[row] = compute_squared_distance(get_row(start + row), get_center(nearest.center_index), dimension);
      if (other_count > 0) filter.set_row(row, get_row(start + row), costs[row]);
    }
    filter.search_pairs(row_count, other_count, [&](Index row, Index other_index, double cost) HWY_ATTR {
      labels[row] = others[other_index].center_index;
      costs[row] = cost;
      filter.set_limit(row, cost);
    });
    for (Index row = 0; row < row_count; ++row) {
      const double weight = block.weights[start + row];
      const float* values = get_row(start + row);
      const double* center = get_center(labels[row]);
      double* sums = moments.residual_sums + labels[row] * dimension;
      for (Index column = 0; column < dimension; ++column) sums[column] += weight * (values[column] - center[column]);
      moments.weights[labels[row]] += weight;
      moments.costs[labels[row]] += weight * costs[row];
    }
  }
}

void add_blocks(Rows rows, std::span<const Block> blocks, Centers centers, Moments moments) {
  DistanceFilter filter(rows.dimension);
  for (const Block& block : blocks) add_block(rows, block, centers, filter, moments);
}

// Calls visit(row index, center index, squared distance) for the pairs below limits[row index], which it may lower.
template <typename Visitor>
void search_all_pairs(Rows rows, Centers centers, const double* origin, const double* limits, const Visitor& visit) {
  const Index dimension = rows.dimension;
  double max_norm = 0;
  for (Index index = 0; index < centers.count; ++index) {
    max_norm = std::max(max_norm, compute_squared_distance(centers.values + index * dimension, origin, dimension));
  }
  DistanceFilter filter(dimension);
  filter.reset(origin, std::sqrt(max_norm));
  for (Index index = 0; index < centers.count; ++index) filter.add_center(centers.values + index * dimension);
  for (Index start = 0; start < rows.count; start += kChunkRowCount) {
    const Index row_count = std::min(kChunkRowCount, rows.count - start);
    for (Index row = 0; row < row_count; ++row) {
      filter.set_row(row, rows.values + (start + row) * dimension, limits[start + row]);
    }
    filter.search_pairs(row_count, centers.count, [&](Index row, Index center_index, double cost) HWY_ATTR {
      visit(start + row, center_index, cost);
      filter.set_limit(row, limits[start + row]);
    });
  }
}

void write_nearest(Rows rows, Centers centers, const double* origin, Index* labels, double* costs) {
  for (Index row = 0; row < rows.count; ++row) {
    labels[row] = 0;
    costs[row] = compute_squared_distance(rows.values + row * rows.dimension, centers.values, rows.dimension);
  }
  search_all_pairs(rows, centers, origin, costs, [&](Index row, Index center_index, double cost) {
    labels[row] = center_index;
    costs[row] = cost;
  });
}

Index write_improvements(Rows rows, Centers centers, const double* origin, const double* costs,
                         Improvement* improvements) {
  Index count = 0;
  search_all_pairs(rows, centers, origin, costs, [&](Index row, Index center_index, double cost) {
    improvements[count++] = {static_cast<std::int32_t>(center_index), static_cast<std::int32_t>(row), cost};
  });
  return count;
}

}  // namespace
}  // namespace harness::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harness {

HWY_EXPORT(add_blocks);
HWY_EXPORT(write_nearest);
HWY_EXPORT(write_improvements);

void add_moments(Rows rows, const Block* blocks, std::int64_t block_count, Centers centers, Moments moments) {
  HWY_DYNAMIC_DISPATCH(add_blocks)(rows, std::span(blocks, block_count), centers, moments);
}

void find_nearest(Rows rows, Centers centers, const double* origin, std::int64_t* labels, double* costs) {
  HWY_DYNAMIC_DISPATCH(write_nearest)(rows, centers, origin, labels, costs);
}

std::int64_t find_improvements(Rows rows, Centers centers, const double* origin, const double* costs,
                               Improvement* improvements) {
  return HWY_DYNAMIC_DISPATCH(write_improvements)(rows, centers, origin, costs, improvements);
}

}  // namespace harness
#endif
