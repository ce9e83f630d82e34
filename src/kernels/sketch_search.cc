#include "kernels/sketch_search.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "kernels/sketch_sample.h"

namespace coreset {
namespace {

// Rows beyond this multiple of the median squared radius would coarsen the grid, so they get a grid of their own.
constexpr double kCoreSquaredRadiusRatio = 9;
// Up to this many rows or seeds, quantizing costs more than it saves.
constexpr std::size_t kMaxDirectCount = 4;
// Covers the rounding of float64 distances and of float32 costs.
constexpr double kRelativeMargin = 1 + 0x1p-16;

}  // namespace

void SketchSearch::apply_seeds(const SeedUpdate& update) {
  pending_rows_.resize(update.costs.size());
  std::size_t pending_count = 0;
  for (std::uint32_t row = 0; row < update.costs.size(); ++row) {
    pending_rows_[pending_count] = row;
    pending_count += update.costs[row] > 0 ? 1 : 0;
  }
  pending_rows_.resize(pending_count);
  while (!pending_rows_.empty()) {
    nearby_seeds_.resize(update.seeds.size());
    std::iota(nearby_seeds_.begin(), nearby_seeds_.end(), 0);
    if (std::min(pending_rows_.size(), nearby_seeds_.size()) <= kMaxDirectCount) {
      apply_seeds_directly(update, pending_rows_, nearby_seeds_);
      return;
    }
    const SketchSample sample(update.rows, pending_rows_);
    const Sketch& center = sample.get_center();
    const double squared_radius = kCoreSquaredRadiusRatio * sample.compute_squared_radius(SketchSample::kSize / 2);
    select_nearby_seeds(update, center, select_core_rows(update, center, squared_radius));
    if (core_rows_.empty()) return;  // Only in a damaged segment.
    if (std::min(core_rows_.size(), nearby_seeds_.size()) <= kMaxDirectCount) {
      apply_seeds_directly(update, core_rows_, nearby_seeds_);
    } else {
      SketchBounds bounds{.lower = center, .upper = center};
      extend_bounds(update.rows, core_rows_, bounds);
      extend_bounds(SketchSpan(update.seeds), nearby_seeds_, bounds);
      apply_seeds_filtered(update, core_rows_, nearby_seeds_, bounds, workspace_);
    }
  }
}

SketchSearch::CoreExtent SketchSearch::select_core_rows(const SeedUpdate& update, const Sketch& center,
                                                        double squared_radius) {
  distances_.resize(pending_rows_.size());
  compute_center_distances(update.rows, pending_rows_, center, distances_);
  core_rows_.resize(pending_rows_.size());
  std::size_t core_count = 0;
  std::size_t deferred_count = 0;
  double max_distance = 0;
  float max_cost = 0;
  for (std::size_t index = 0; index < pending_rows_.size(); ++index) {
    const std::uint32_t row = pending_rows_[index];
    if (distances_[index] <= squared_radius) {
      core_rows_[core_count++] = row;
      max_distance = std::max(max_distance, distances_[index]);
      max_cost = std::max(max_cost, update.costs[row]);
    } else {
      pending_rows_[deferred_count++] = row;
    }
  }
  core_rows_.resize(core_count);
  pending_rows_.resize(deferred_count);
  const double row_radius = std::sqrt(max_distance);
  return {.row_radius = row_radius, .seed_radius = row_radius + std::sqrt(max_cost / update.cost_scale)};
}

void SketchSearch::select_nearby_seeds(const SeedUpdate& update, const Sketch& center, const CoreExtent& extent) {
  distances_.resize(update.seeds.size());
  compute_center_distances(SketchSpan(update.seeds), nearby_seeds_, center, distances_);
  // A seed more than a diameter beyond the nearest one loses to it on every row, unless both costs round to the same
  // subnormal value.
  const double tie_distance = std::sqrt(0x1p-148 / update.cost_scale);
  const double nearest_distance = std::sqrt(std::ranges::min(distances_));
  const double radius =
      kRelativeMargin * std::min(extent.seed_radius, nearest_distance + 2 * extent.row_radius + tie_distance);
  std::size_t count = 0;
  for (std::uint32_t seed = 0; seed < distances_.size(); ++seed) {
    nearby_seeds_[count] = seed;
    count += distances_[seed] <= radius * radius ? 1 : 0;
  }
  nearby_seeds_.resize(count);
}

}  // namespace coreset
