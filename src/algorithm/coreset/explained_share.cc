#include "algorithm/coreset/explained_share.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <ranges>

#include "algorithm/plan/job_plan.h"
#include "algorithm/plan/random_step.h"
#include "base/random.h"
#include "kernels/distance.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {
namespace {

constexpr std::size_t kNeighborsPerCenter = 4;
// The job averages the regions' results by cost, so a region has its share of the queries, within these limits.
constexpr double kJobQueryCount = 20'480;
constexpr double kMinQueryCount = 512;
constexpr double kMaxQueryCount = 4096;
// The neighbors are searched in chunks of 32 MiB.
constexpr std::size_t kChunkValueCount = std::size_t{1} << 23;
constexpr std::size_t kBlockRowCount = 1024;

// Returns at most `count` distinct rows in random order, drawn by priority sampling on their weighted cost.
std::vector<std::size_t> draw_rows_by_cost(const Reservoir& reservoir, std::size_t count, RandomStream random) {
  std::vector<std::pair<double, std::size_t>> heap;
  for (std::size_t row = 0; row < reservoir.weights.size(); ++row) {
    const double cost = reservoir.get_sampled_weight(row) * reservoir.anchor_costs[row];
    if (cost == 0) continue;
    const std::pair entry(random.draw_uniform() / cost, row);
    if (heap.size() == count) {
      if (entry >= heap.front()) continue;
      std::ranges::pop_heap(heap);
      heap.pop_back();
    }
    heap.push_back(entry);
    std::ranges::push_heap(heap);
  }
  std::ranges::sort(heap);
  std::vector rows(std::from_range, heap | std::views::values);
  random.shuffle(std::span(rows));
  return rows;
}

// Returns the residuals of `rows`, scaled to unit length.
Matrix compute_directions(const Reservoir& reservoir, MatrixView anchors, std::span<const std::size_t> rows) {
  Matrix directions = reservoir.points.gather_rows(rows);
  run_parallel_blocks(rows.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    for (std::size_t index = begin; index < end; ++index) {
      const std::span<float> direction = directions.get_row(index);
      const std::span<const float> anchor = anchors.get_row(reservoir.anchor_labels[rows[index]]);
      const float factor = 1 / std::sqrt(compute_squared_distance(direction, anchor));
      for (std::size_t column = 0; column < direction.size(); ++column)
        direction[column] = (direction[column] - anchor[column]) * factor;
    }
  });
  return directions;
}

}  // namespace

double estimate_explained_share(const Reservoir& reservoir, MatrixView anchors, const ErrorBudget& budget,
                                std::uint64_t seed) {
  const double region_share = std::accumulate(reservoir.sample_counts.begin(), reservoir.sample_counts.end(), 0.0) /
                              static_cast<double>(budget.get_reservoir_row_count());
  const auto max_query_count =
      static_cast<std::size_t>(std::clamp(kJobQueryCount * region_share, kMinQueryCount, kMaxQueryCount));
  const std::size_t max_neighbor_count = kNeighborsPerCenter * budget.get_sizing_center_count();
  std::vector<std::size_t> rows =
      draw_rows_by_cost(reservoir, max_query_count + max_neighbor_count, {seed, kDrawResiduals});
  const std::size_t query_count = rows.size() - std::min(max_neighbor_count, rows.size() * 7 / 8);
  if (query_count == rows.size()) return 1;
  // The queries keep their order, which is that of the sum below.
  reservoir.points.request_rows(std::span(rows).first(query_count));
  const Matrix queries = compute_directions(reservoir, anchors, std::span(rows).first(query_count));
  std::ranges::sort(std::span(rows).subspan(query_count));
  std::vector costs(query_count, std::numeric_limits<float>::infinity());
  for (const auto chunk :
       std::span(rows).subspan(query_count) | std::views::chunk(kChunkValueCount / anchors.dimension + 1)) {
    const Assignment nearest = find_nearest_centers(queries, compute_directions(reservoir, anchors, chunk));
    std::ranges::transform(costs, nearest.costs, costs.begin(), std::ranges::min);
  }
  const double cost = std::accumulate(costs.begin(), costs.end(), 0.0);
  return std::clamp(1 - cost / 2 / static_cast<double>(query_count), 0.0, 1.0);
}

double estimate_explained_share(const Reservoir& reservoir, MatrixView anchors, const proto::RegionSetup& setup) {
  return estimate_explained_share(reservoir, anchors, JobPlan(setup.job()).error_budget,
                                  RandomStream{setup.job().seed(), setup.region_index()}.draw_bits());
}

}  // namespace coreset
