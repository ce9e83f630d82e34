#include "algorithm/coreset/anchors.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <ranges>

#include "algorithm/clusters/cluster_moments.h"
#include "algorithm/coreset/coreset_part.h"
#include "algorithm/plan/random_step.h"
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
// A distant cell without rows in the pilot would lose its anchor. At this many expected rows, 1 cell in 10^7 has
// none.
constexpr double kMinRowsPerCell = 16;
// Of the job's mean cost per center.
constexpr double kMinAnchorGain = 0.03;
// The modulo code fails against a reference at about ten times the cost for which its step was chosen.
constexpr double kMaxReferenceCostRatio = 4;
// An anchor's error costs each of its coreset rows bits, and its precision costs bits once. The sum is least if the
// squared error is the rows' mean cost over their number, which is about this share of its reservoir rows.
constexpr double kCoresetRowShare = 0.25;
// The error also adds to the anchors' cost, by at most the inverse of this.
constexpr double kMinToleranceDivisor = 64;
constexpr std::size_t kNeighborsPerCenter = 4;
constexpr std::size_t kQueryCount = 4096;
constexpr std::size_t kBlockRowCount = 4096;

// What the pilot says about one anchor's rows.
struct AnchorRows {
  double pilot_row_count = 0;
  double reservoir_row_count = 0;
  double weight = 0;
  double cost = 0;
};

// Returns the means of the non-empty cells, and labels the rows with them. The costs are 0.
Anchors compute_cell_means(const Pilot& pilot) {
  const std::size_t row_count = pilot.rows.size();
  std::vector<std::uint32_t> labels(std::ranges::max(pilot.rows, {}, &PilotRow::cell).cell + 2);
  for (const PilotRow& row : pilot.rows) labels[row.cell + 1] = 1;
  std::inclusive_scan(labels.begin(), labels.end(), labels.begin());
  Anchors cells{Matrix(labels.back(), pilot.points.get_dimension(), 0),
                {Buffer<std::uint32_t>(row_count), Buffer<float>(row_count, 0)}};
  for (std::size_t row = 0; row < row_count; ++row) cells.assignment.labels[row] = labels[pilot.rows[row].cell];
  cells.points = compute_cluster_moments(pilot.points, pilot.weights, cells.assignment, cells.points).means;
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

// The assignment is that of the pilot's rows, and its costs include their noise.
Anchors compute_cold_anchors(const Pilot& pilot) {
  Anchors cells = compute_cell_means(pilot);
  Clustering clustering({pilot.points, pilot.weights});
  clustering.start_from_hints(convert_matrix<double>(cells.points.get_view()), cells.assignment.labels);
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
  cells.assignment.labels = clustering.get_tracker().get_assignment().labels;
  run_parallel_blocks(pilot.rows.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    for (std::size_t row = begin; row < end; ++row) {
      cells.assignment.costs[row] =
          compute_squared_distance(pilot.points.get_row(row), cells.points.get_row(cells.assignment.labels[row]));
    }
  });
  return cells;
}

// Raises the costs of `anchors` to those of rows outside the pilot, which have not pulled their mean toward them.
std::vector<AnchorRows> measure_anchors(const Pilot& pilot, Anchors& anchors) {
  std::vector<AnchorRows> sums(anchors.points.get_row_count());
  for (const auto [row, weight, label] : std::views::zip(pilot.rows, pilot.weights, anchors.assignment.labels)) {
    ++sums[label].pilot_row_count;
    sums[label].reservoir_row_count += 1 / row.probability;
    sums[label].weight += weight;
  }
  for (auto [row, weight, label, cost] :
       std::views::zip(pilot.rows, pilot.weights, anchors.assignment.labels, anchors.assignment.costs)) {
    const double factor = sums[label].weight / (sums[label].weight - weight * (1 - row.probability));
    cost = static_cast<float>(std::min<double>(cost * factor * factor, std::numeric_limits<float>::max()));
    sums[label].cost += weight * cost;
  }
  return sums;
}

// Returns the cold anchors whose rows `initial_centers` fit badly.
std::vector<std::size_t> choose_added_anchors(const Pilot& pilot, const Anchors& cold, std::span<const AnchorRows> sums,
                                              MatrixView initial_centers, const ErrorBudget& budget) {
  if (initial_centers.row_count == 0) return {std::from_range, std::views::iota(std::size_t{0}, sums.size())};
  const Assignment nearest_centers = find_nearest_centers(cold.points, initial_centers);
  Buffer<std::uint32_t> hints = cold.assignment.labels;
  for (std::uint32_t& hint : hints) hint = nearest_centers.labels[hint];
  const Assignment warm = CenterIndex(initial_centers, SearchAccuracy::kApproximate).find_nearest(pilot.points, hints);

  std::vector<double> gains(sums.size());
  double cost = 0;
  for (std::size_t row = 0; row < pilot.rows.size(); ++row) {
    const float min_cost = std::min(warm.costs[row], cold.assignment.costs[row]);
    gains[cold.assignment.labels[row]] += pilot.weights[row] * (warm.costs[row] - min_cost);
    cost += pilot.weights[row] * min_cost;
  }
  // A region's share of the samples is about its share of the cost.
  const double min_gain = kMinAnchorGain * cost * static_cast<double>(budget.get_reservoir_row_count()) /
                          pilot.sample_count / static_cast<double>(budget.get_sizing_center_count());
  std::vector<std::size_t> added;
  for (std::size_t anchor = 0; anchor < sums.size(); ++anchor) {
    const bool is_reference = sums[anchor].pilot_row_count >= kMinRowsPerCell / 2 &&
                              gains[anchor] > (kMaxReferenceCostRatio - 1) * sums[anchor].cost;
    if (gains[anchor] > min_gain || is_reference) added.push_back(anchor);
  }
  return added;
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

Pilot select_pilot(std::span<const Reservoir* const> slices) {
  Pilot pilot;
  std::vector<double> row_counts;  // Per cell.
  double row_count = 0;
  for (const Reservoir* slice : slices) {
    for (const auto [cell, sample_count] : std::views::zip(slice->cells, slice->sample_counts)) {
      if (cell >= row_counts.size()) row_counts.resize(cell + 1);
      ++row_counts[cell];
      ++row_count;
      pilot.sample_count += sample_count;
    }
  }
  const auto cell_count = static_cast<double>(std::ssize(row_counts) - std::ranges::count(row_counts, 0));
  for (std::uint32_t index = 0; index < slices.size(); ++index) {
    const Reservoir& slice = *slices[index];
    for (std::uint32_t row = 0; row < slice.cells.size(); ++row) {
      const double probability =
          std::min(1.0, std::max(kRowsPerAnchor * cell_count / row_count * slice.sample_counts[row],
                                 kMinRowsPerCell / row_counts[slice.cells[row]]));
      if (slice.dither_seeds[row] * 0x1p-16 >= probability) continue;
      pilot.rows.push_back({index, row, slice.cells[row], probability});
      pilot.weights.push_back(slice.weights[row] / probability);
    }
  }
  return pilot;
}

proto::EncodedAnchors compute_anchors(const Pilot& pilot, MatrixView initial_centers, const ErrorBudget& budget) {
  if (pilot.rows.empty()) return {};
  Anchors cold = compute_cold_anchors(pilot);
  const std::vector<AnchorRows> sums = measure_anchors(pilot, cold);
  const double cost = std::ranges::fold_left(sums | std::views::transform(&AnchorRows::cost), 0.0, std::plus());
  const double weight = std::accumulate(pilot.weights.begin(), pilot.weights.end(), 0.0);
  const std::vector<std::size_t> added = choose_added_anchors(pilot, cold, sums, initial_centers, budget);

  Matrix anchors(initial_centers.row_count + added.size(), pilot.points.get_dimension());
  std::ranges::copy(initial_centers.get_values(), anchors.get_mutable_view().get_values().begin());
  std::vector<float> tolerances(initial_centers.row_count, static_cast<float>(cost / weight / kMinToleranceDivisor));
  for (const std::size_t anchor : added) {
    std::ranges::copy(cold.points.get_row(anchor), anchors.get_row(tolerances.size()).begin());
    const AnchorRows& rows = sums[anchor];
    const double mean_cost = rows.cost > 0 ? rows.cost / rows.weight : 0;
    tolerances.push_back(
        static_cast<float>(mean_cost / std::max(kMinToleranceDivisor, kCoresetRowShare * rows.reservoir_row_count)));
  }
  return encode_anchors(anchors, tolerances, initial_centers);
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
