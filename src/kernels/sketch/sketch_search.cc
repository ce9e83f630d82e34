#include "kernels/sketch/sketch_search.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "kernels/sketch/sketch_sample.h"

namespace coreset {
namespace {

// Rows beyond this multiple of the median squared radius would coarsen the grid, so they get a grid of their own.
constexpr double kCoreSquaredRadiusRatio = 9;
// Up to this many rows or seeds, quantizing costs more than it saves.
constexpr std::size_t kMaxDirectCount = 4;
// Covers the rounding of float64 distances and of float32 costs.
constexpr double kRelativeMargin = 1 + 0x1p-16;

}  // namespace

void SketchSearch::apply_seeds(const SeedUpdate& update, std::span<const std::uint32_t> row_indexes,
                               std::span<const std::uint32_t> seed_indexes) {
  if (seed_indexes.empty()) return;
  pending_rows_.resize(row_indexes.size());
  std::size_t pending_count = 0;
  for (const std::uint32_t row : row_indexes) {
    pending_rows_[pending_count] = row;
    pending_count += update.costs[row] != 0 ? 1 : 0;
  }
  pending_rows_.resize(pending_count);
  while (!pending_rows_.empty()) {
    nearby_seeds_.resize(seed_indexes.size());
    std::ranges::copy(seed_indexes, nearby_seeds_.begin());
    if (std::min(pending_rows_.size(), nearby_seeds_.size()) <= kMaxDirectCount) {
      apply_seeds_directly(update, pending_rows_, nearby_seeds_);
      return;
    }
    CoreExtent extent = select_core_rows(update.rows);
    select_nearby_seeds(update, extent);
    if (std::min(core_rows_.size(), nearby_seeds_.size()) <= kMaxDirectCount) {
      apply_seeds_directly(update, core_rows_, nearby_seeds_);
    } else {
      extend_bounds(SketchSpan(update.seeds), nearby_seeds_, extent.bounds);
      apply_seeds_filtered(update, core_rows_, nearby_seeds_, extent.bounds, workspace_);
    }
  }
}

SketchSearch::CoreExtent SketchSearch::select_core_rows(SketchSpan rows) {
  const SketchSample sample(rows, pending_rows_);
  const Sketch& center = sample.get_center();
  const double squared_radius = kCoreSquaredRadiusRatio * sample.compute_squared_radius(SketchSample::kSize / 2);
  SketchBounds bounds{.lower = center, .upper = center};
  extend_bounds(rows, pending_rows_, bounds);
  Sketch corner;
  for (std::size_t axis = 0; axis < kSketchDimension; ++axis)
    corner[axis] = std::max(bounds.upper[axis] - center[axis], center[axis] - bounds.lower[axis]);
  if (const double half_width = std::ranges::max(corner); half_width * half_width <= squared_radius) {
    std::swap(core_rows_, pending_rows_);
    pending_rows_.clear();
    return {.center = center, .radius = std::sqrt(compute_sketch_distance(corner, Sketch{})), .bounds = bounds};
  }

  distances_.resize(pending_rows_.size());
  compute_center_distances(rows, pending_rows_, center, distances_);
  core_rows_.resize(pending_rows_.size());
  std::size_t core_count = 0;
  std::size_t deferred_count = 0;
  double max_distance = 0;
  for (std::size_t index = 0; index < pending_rows_.size(); ++index) {
    if (distances_[index] <= squared_radius) {
      core_rows_[core_count++] = pending_rows_[index];
      max_distance = std::max(max_distance, distances_[index]);
    } else {
      pending_rows_[deferred_count++] = pending_rows_[index];
    }
  }
  core_rows_.resize(core_count);
  pending_rows_.resize(deferred_count);
  bounds = {.lower = center, .upper = center};
  extend_bounds(rows, core_rows_, bounds);
  return {.center = center, .radius = std::sqrt(max_distance), .bounds = bounds};
}

void SketchSearch::select_nearby_seeds(const SeedUpdate& update, const CoreExtent& extent) {
  // The bits of costs compare like integers, with less latency.
  std::int32_t max_cost_bits = 0;
  for (const std::uint32_t row : core_rows_)
    max_cost_bits = std::max(max_cost_bits, std::bit_cast<std::int32_t>(update.costs[row]));
  const double max_cost_distance = std::sqrt(std::bit_cast<float>(max_cost_bits) / update.cost_scale);
  distances_.resize(nearby_seeds_.size());
  compute_center_distances(SketchSpan(update.seeds), nearby_seeds_, extent.center, distances_);
  // A seed more than a diameter beyond the nearest one loses to it on every row, unless both costs round to the same
  // subnormal value.
  const double tie_distance = std::sqrt(0x1p-148 / update.cost_scale);
  const double nearest_distance = std::sqrt(std::ranges::min(distances_));
  const double radius =
      kRelativeMargin * (extent.radius + std::min(max_cost_distance, nearest_distance + extent.radius + tie_distance));
  std::size_t count = 0;
  for (std::uint32_t seed = 0; seed < distances_.size(); ++seed) {
    nearby_seeds_[count] = nearby_seeds_[seed];
    count += distances_[seed] <= radius * radius ? 1 : 0;
  }
  nearby_seeds_.resize(count);
}

}  // namespace coreset
