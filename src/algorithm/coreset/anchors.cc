#include "algorithm/coreset/anchors.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "algorithm/clusters/cluster_moments.h"
#include "algorithm/plan/random_step.h"
#include "algorithm/solver/region_refinement.h"
#include "algorithm/solver/solver_relocation.h"
#include "base/matrix_operations.h"
#include "base/random.h"
#include "kernels/distance.h"

namespace coreset {
namespace {

// Iterations continue while one lowers the cost by this fraction.
constexpr double kMinIterationGain = 0.01;
constexpr int kMaxIterationCount = 6;
constexpr double kRowsPerAnchor = 32;
// A distant cell without rows in the subsample would lose its anchor. At this many expected rows, 1 cell in 10^7 has
// none.
constexpr double kMinRowsPerCell = 16;
// Of the job's mean cost per center.
constexpr double kMinAnchorGain = 0.03;
constexpr std::size_t kNeighborsPerCenter = 4;
constexpr std::size_t kQueryCount = 4096;
constexpr std::size_t kBlockRowCount = 4096;

// Returns the means of the non-empty cells, and labels the rows with them. The costs are 0.
Anchors compute_cell_means(const Reservoir& reservoir) {
  const std::size_t row_count = reservoir.cells.size();
  std::vector<std::uint32_t> labels(std::ranges::max(reservoir.cells) + 2);
  for (const std::uint32_t cell : reservoir.cells) labels[cell + 1] = 1;
  std::inclusive_scan(labels.begin(), labels.end(), labels.begin());
  Anchors cells{Matrix(labels.back(), reservoir.points.get_dimension(), 0),
                {Buffer<std::uint32_t>(row_count), Buffer<float>(row_count, 0)}};
  for (std::size_t row = 0; row < row_count; ++row) cells.assignment.labels[row] = labels[reservoir.cells[row]];
  cells.points = compute_cluster_moments(reservoir.points, reservoir.weights, cells.assignment, cells.points).means;
  return cells;
}

// Seeding on sketches gives large clusters several cells and small ones none. Returns a lower bound on the gain.
double relocate_anchors(const Clustering& clustering, std::uint64_t seed, Float64Matrix& means) {
  std::vector<RelocationEstimate> estimates = estimate_relocations(clustering, seed);
  // The reservoir sampled each row for its cost in its cell, and has too few rows for a much higher cost.
  for (std::size_t anchor = 0; anchor < estimates.size(); ++anchor) {
    if (estimates[anchor].removal_loss > clustering.get_clusters().costs[anchor] / 2)
      estimates[anchor].removal_loss = std::numeric_limits<double>::infinity();
  }
  // Smaller gains would come from single outliers, which k centers cannot afford.
  const RelocationRule rule{.min_gain = clustering.get_mean_cluster_cost()};
  return rule.min_gain * static_cast<double>(apply_relocations(estimates, rule, means).size());
}

// Uses a subsample by dither seed: a selection by key would make a row's coreset probability depend on its own key.
void improve_cell_means(const Reservoir& reservoir, Anchors& cells) {
  const double fraction = kRowsPerAnchor * static_cast<double>(cells.points.get_row_count()) /
                          static_cast<double>(reservoir.weights.size());
  std::vector<double> row_counts(cells.points.get_row_count());
  for (const std::uint32_t cell : cells.assignment.labels) ++row_counts[cell];
  std::vector<std::size_t> rows;
  std::vector<double> weights;
  std::vector<std::uint32_t> hints;
  for (std::size_t row = 0; row < reservoir.weights.size(); ++row) {
    const double probability = std::min(1.0, std::max(fraction * reservoir.sample_counts[row],
                                                      kMinRowsPerCell / row_counts[cells.assignment.labels[row]]));
    if (reservoir.dither_seeds[row] * 0x1p-16 >= probability) continue;
    rows.push_back(row);
    weights.push_back(reservoir.weights[row] / probability);
    hints.push_back(cells.assignment.labels[row]);
  }
  const Matrix points = reservoir.points.gather_rows(rows);
  Clustering clustering({points, weights});
  clustering.start_from_hints(convert_matrix<double>(cells.points.get_view()), hints);
  bool should_relocate = true;
  for (int iteration = 1; iteration < kMaxIterationCount; ++iteration) {
    const double cost = clustering.get_cost();
    const Float64Matrix previous_means = clustering.get_clusters().means;
    Float64Matrix means = previous_means;
    should_relocate = should_relocate && relocate_anchors(clustering, iteration, means) > kMinIterationGain * cost;
    clustering.update(means);
    // A removal's estimate assumes that its rows go to one receiver, but a tied row can join another heavy cluster.
    if (clustering.get_cost() > cost) clustering.update(previous_means);
    if (clustering.get_cost() >= (1 - kMinIterationGain) * cost) break;
  }
  cells.points = convert_matrix<float>(clustering.get_clusters().means.get_view());
}

// Returns at most `count` distinct rows in random order, drawn by priority sampling on their weighted cost.
std::vector<std::size_t> draw_rows_by_cost(const Reservoir& reservoir, const Assignment& assignment, std::size_t count,
                                           RandomStream random) {
  std::vector<std::pair<double, std::size_t>> priorities;
  for (std::size_t row = 0; row < reservoir.weights.size(); ++row) {
    const double cost = reservoir.get_sampled_weight(row) * assignment.costs[row];
    if (cost > 0) priorities.emplace_back(random.draw_uniform() / cost, row);
  }
  std::vector<std::size_t> rows(std::min(count, priorities.size()));
  std::ranges::partial_sort(priorities, priorities.begin() + std::ssize(rows));
  for (std::size_t index = 0; index < rows.size(); ++index) rows[index] = priorities[index].second;
  random.shuffle(std::span(rows));
  return rows;
}

}  // namespace

Anchors compute_cold_anchors(const Reservoir& reservoir, NearestCenterTracker& tracker) {
  Anchors anchors = compute_cell_means(reservoir);
  improve_cell_means(reservoir, anchors);
  anchors.assignment = remove_noise(tracker.assign(anchors.points, anchors.assignment.labels), reservoir);
  return anchors;
}

Anchors compute_warm_anchors(const Reservoir& reservoir, NearestCenterTracker& tracker, MatrixView initial_centers,
                             const ErrorBudget& budget) {
  const std::size_t row_count = reservoir.weights.size();
  const Anchors cold = compute_cold_anchors(reservoir, tracker);
  const Assignment nearest_centers = find_nearest_centers(cold.points, initial_centers);
  Buffer<std::uint32_t> hints = cold.assignment.labels;
  for (std::uint32_t& hint : hints) hint = nearest_centers.labels[hint];
  Anchors anchors{Matrix(initial_centers), remove_noise(tracker.assign(initial_centers, hints), reservoir)};

  std::vector<double> gains(cold.points.get_row_count());
  double cost = 0;
  double sample_count = 0;
  for (std::size_t row = 0; row < row_count; ++row) {
    const float min_cost = std::min(anchors.assignment.costs[row], cold.assignment.costs[row]);
    gains[cold.assignment.labels[row]] += reservoir.weights[row] * (anchors.assignment.costs[row] - min_cost);
    cost += reservoir.weights[row] * min_cost;
    sample_count += reservoir.sample_counts[row];
  }
  // A region's share of the samples is about its share of the cost.
  const double min_gain = kMinAnchorGain * cost * static_cast<double>(budget.get_reservoir_row_count()) / sample_count /
                          static_cast<double>(budget.get_sizing_center_count());

  std::vector<std::uint32_t> labels(gains.size());
  for (std::size_t anchor = 0; anchor < gains.size(); ++anchor) {
    if (gains[anchor] <= min_gain) continue;
    labels[anchor] = anchors.points.get_row_count();
    anchors.points.resize_rows(labels[anchor] + 1);
    std::ranges::copy(cold.points.get_row(anchor), anchors.points.get_row(labels[anchor]).begin());
  }
  for (std::size_t row = 0; row < row_count; ++row) {
    const std::uint32_t anchor = cold.assignment.labels[row];
    if (gains[anchor] <= min_gain || cold.assignment.costs[row] >= anchors.assignment.costs[row]) continue;
    anchors.assignment.labels[row] = labels[anchor];
    anchors.assignment.costs[row] = cold.assignment.costs[row];
  }
  return anchors;
}

double estimate_explained_share(const Reservoir& reservoir, const Anchors& anchors, const ErrorBudget& budget,
                                std::uint64_t seed) {
  const std::vector<std::size_t> rows =
      draw_rows_by_cost(reservoir, anchors.assignment,
                        kQueryCount + kNeighborsPerCenter * budget.get_sizing_center_count(), {seed, kDrawResiduals});
  const std::size_t query_count =
      rows.size() - std::min(kNeighborsPerCenter * budget.get_sizing_center_count(), rows.size() * 7 / 8);
  if (query_count == rows.size()) return 1;
  Matrix directions = reservoir.points.gather_rows(rows);
  run_parallel_blocks(rows.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    for (std::size_t index = begin; index < end; ++index) {
      const std::span<float> direction = directions.get_row(index);
      const std::span<const float> anchor = anchors.points.get_row(anchors.assignment.labels[rows[index]]);
      const float factor = 1 / std::sqrt(compute_squared_distance(direction, anchor));
      for (std::size_t column = 0; column < direction.size(); ++column)
        direction[column] = (direction[column] - anchor[column]) * factor;
    }
  });
  const Assignment nearest =
      find_nearest_centers(directions.get_view().slice_rows(0, query_count),
                           directions.get_view().slice_rows(query_count, rows.size() - query_count));
  const double cost = std::accumulate(nearest.costs.begin(), nearest.costs.end(), 0.0);
  return std::clamp(1 - cost / 2 / static_cast<double>(query_count), 0.0, 1.0);
}

}  // namespace coreset
