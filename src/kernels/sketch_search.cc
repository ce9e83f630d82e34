#include "kernels/sketch_search.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "kernels/sketch_sample.h"

namespace coreset {
namespace {

// Rows beyond this multiple of the median squared radius would coarsen the grid, so they get a grid of their own.
constexpr double kCoreSquaredRadiusRatio = 256;
// Up to this many rows or seeds, quantizing costs more than it saves.
constexpr std::size_t kMaxDirectCount = 4;
// Covers the rounding of float64 distances and of float32 costs.
constexpr double kRelativeMargin = 1 + 0x1p-16;

// Compares the bits of non-negative values, which vectorizes. Returns NaN if any value is NaN.
double find_maximum(std::span<const double> values) {
  std::uint64_t max_bits = 0;
  for (const double value : values) max_bits = std::max(max_bits, std::bit_cast<std::uint64_t>(value));
  return std::bit_cast<double>(max_bits);
}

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
    if (std::min(pending_rows_.size(), seed_indexes.size()) <= kMaxDirectCount) {
      apply_seeds_directly(update, pending_rows_, seed_indexes);
      return;
    }
    SketchBall ball = select_core_rows(update.rows);
    if (core_rows_.empty()) return;  // Only in a damaged segment.
    ball.radius = std::max(ball.radius, select_nearby_seeds(update, seed_indexes, ball));
    if (std::min(core_rows_.size(), nearby_seeds_.size()) <= kMaxDirectCount) {
      apply_seeds_directly(update, core_rows_, nearby_seeds_);
    } else {
      apply_seeds_filtered(update, core_rows_, nearby_seeds_, ball, workspace_);
    }
  }
}

SketchBall SketchSearch::select_core_rows(SketchSpan rows) {
  const SketchSample sample(rows, pending_rows_);
  const double squared_radius = kCoreSquaredRadiusRatio * sample.compute_squared_radius(SketchSample::kSize / 2);
  distances_.resize(pending_rows_.size());
  compute_center_distances(rows, pending_rows_, sample.get_center(), distances_);
  std::swap(core_rows_, pending_rows_);
  pending_rows_.clear();
  if (const double max_distance = find_maximum(distances_); max_distance <= squared_radius)
    return {sample.get_center(), std::sqrt(max_distance)};
  for (std::size_t index = 0; index < core_rows_.size(); ++index) {
    if (!(distances_[index] <= squared_radius)) pending_rows_.push_back(core_rows_[index]);
  }
  return {sample.get_center(), select_within(core_rows_, squared_radius, core_rows_)};
}

double SketchSearch::select_nearby_seeds(const SeedUpdate& update, std::span<const std::uint32_t> seed_indexes,
                                         const SketchBall& ball) {
  // The bits of costs compare like integers, with less latency.
  std::int32_t max_cost_bits = 0;
  for (const std::uint32_t row : core_rows_)
    max_cost_bits = std::max(max_cost_bits, std::bit_cast<std::int32_t>(update.costs[row]));
  const double max_cost_distance = std::sqrt(std::bit_cast<float>(max_cost_bits) / update.cost_scale);
  distances_.resize(seed_indexes.size());
  compute_center_distances(SketchSpan(update.seeds), seed_indexes, ball.center, distances_);
  // A seed more than a diameter beyond the nearest one loses to it on every row, unless both costs round to the same
  // subnormal value.
  const double tie_distance = std::sqrt(0x1p-148 / update.cost_scale);
  const double nearest_distance = std::sqrt(std::ranges::min(distances_));
  const double radius =
      kRelativeMargin * (ball.radius + std::min(max_cost_distance, nearest_distance + ball.radius + tie_distance));
  return select_within(seed_indexes, radius * radius, nearby_seeds_);
}

double SketchSearch::select_within(std::span<const std::uint32_t> indexes, double squared_radius,
                                   Buffer<std::uint32_t>& output) {
  output.resize(indexes.size());
  std::size_t count = 0;
  for (std::size_t index = 0; index < indexes.size(); ++index) {
    const double distance = distances_[index];
    output[count] = indexes[index];
    distances_[count] = distance;
    count += distance <= squared_radius ? 1 : 0;
  }
  output.resize(count);
  return std::sqrt(find_maximum(std::span(distances_).first(count)));
}

}  // namespace coreset
