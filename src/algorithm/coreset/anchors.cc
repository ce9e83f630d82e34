#include "algorithm/coreset/anchors.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <ranges>

#include "algorithm/clusters/cluster_moments.h"
#include "algorithm/coreset/coreset_part.h"
#include "algorithm/solver/solver_relocation.h"
#include "base/matrix_operations.h"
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
// A region with less of the job's samples, or with fewer rows per cell, has a proportional number of anchors, and those
// others that gain the cost of kAnchorRowCount rows, which repays their bytes.
constexpr double kMinFullShare = 0.125;
constexpr double kMinFullRowsPerCell = 32;
constexpr double kAnchorRowCount = 3;
// Of the job's mean cost per center.
constexpr double kMinAnchorGain = 0.03;
// The modulo code fails against a reference at about ten times the cost for which its step was chosen.
constexpr double kMaxReferenceCostRatio = 4;
// An anchor's error costs each of its coreset rows bits, and its precision costs bits once. The sum is least if the
// squared error is the rows' mean cost over their number, which is about this share of its reservoir rows.
constexpr double kCoresetRowShare = 0.25;
// The error also adds to the anchors' cost, by at most the inverse of this.
constexpr double kMinToleranceDivisor = 64;
constexpr std::size_t kBlockRowCount = 4096;

struct Anchors {
  Matrix points;
  Assignment assignment;  // Of the pilot's rows. The costs include their noise.
};

// What the pilot says about one anchor's rows.
struct AnchorRows {
  double pilot_row_count = 0;
  double reservoir_row_count = 0;
  double weight = 0;
  double cost = 0;
};

void compute_costs(const Pilot& pilot, Anchors& anchors) {
  anchors.assignment.costs.resize(pilot.rows.size());
  run_parallel_blocks(pilot.rows.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    Matrix buffer = pilot.points.make_buffer();
    for (std::size_t row = begin; row < end; ++row) {
      anchors.assignment.costs[row] = compute_squared_distance(pilot.points.read_row(row, buffer),
                                                               anchors.points.get_row(anchors.assignment.labels[row]));
    }
  });
}

// Returns the means of the non-empty groups, given each row's, and labels the rows with them. The costs are 0.
Anchors compute_group_means(const Pilot& pilot, Buffer<std::uint32_t> groups) {
  std::vector<std::uint32_t> labels(std::ranges::max(groups) + 2);
  for (const std::uint32_t group : groups) labels[group + 1] = 1;
  std::inclusive_scan(labels.begin(), labels.end(), labels.begin());
  for (std::uint32_t& group : groups) group = labels[group];
  Anchors means{Matrix(labels.back(), pilot.points.get_dimension(), 0),
                {std::move(groups), Buffer<float>(pilot.rows.size(), 0)}};
  means.points = compute_cluster_moments(pilot.points, pilot.weights, means.assignment, means.points).means;
  return means;
}

// Sets the costs of `anchors` to those of rows outside the pilot, which have not pulled their mean toward them.
std::vector<AnchorRows> measure_anchors(const Pilot& pilot, Anchors& anchors) {
  compute_costs(pilot, anchors);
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

// Returns those of `candidates` whose rows the `base` anchors fit badly: the candidate gains `min_gain_share` of
// the region's cost, or the rows need it as their reference.
std::vector<std::uint32_t> choose_added_anchors(const Pilot& pilot, const Assignment& candidates,
                                                std::span<const AnchorRows> sums, const Assignment& base,
                                                double min_gain_share) {
  std::vector<double> gains(sums.size());
  double cost = 0;
  for (std::size_t row = 0; row < pilot.rows.size(); ++row) {
    const float min_cost = std::min(base.costs[row], candidates.costs[row]);
    gains[candidates.labels[row]] += pilot.weights[row] * (base.costs[row] - min_cost);
    cost += pilot.weights[row] * min_cost;
  }
  std::vector<std::uint32_t> added;
  for (std::uint32_t anchor = 0; anchor < sums.size(); ++anchor) {
    const bool is_reference = sums[anchor].pilot_row_count >= kMinRowsPerCell / 2 &&
                              gains[anchor] > (kMaxReferenceCostRatio - 1) * sums[anchor].cost;
    if (gains[anchor] > min_gain_share * cost || is_reference) added.push_back(anchor);
  }
  return added;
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
  return rule.min_gain * static_cast<double>(apply_relocations(clustering, estimates, rule, means).size());
}

// Anchors are float32, and float32 centers take half the memory and time to search.
void round_to_float32(Float64Matrix& means) {
  run_parallel(means.get_row_count(), [&](std::size_t anchor) {
    for (double& value : means.get_row(anchor)) value = static_cast<float>(value);
  });
}

// The labels of `anchors`, if any, are hints. The result's costs are unset.
Anchors improve_anchors(const Pilot& pilot, Anchors anchors) {
  Clustering clustering({pilot.points, pilot.weights}, /*is_cosine=*/false, NearestCenterTracker::kDefaultCentersPerRow,
                        SearchAccuracy::kCoarse);
  {
    const Float64Matrix means = convert_matrix<double>(std::exchange(anchors.points, {}).get_view());
    clustering.start_from_hints(means, anchors.assignment.labels);
  }
  bool should_relocate = true;
  for (int iteration = 1; iteration < kMaxIterationCount; ++iteration) {
    const double cost = clustering.get_cost();
    Float64Matrix means = clustering.get_clusters().means;
    should_relocate = should_relocate && relocate_anchors(clustering, iteration, means) > kMinIterationGain * cost;
    round_to_float32(means);
    const Matrix previous_means = convert_matrix<float>(clustering.get_clusters().means.get_view());
    clustering.update(means);
    // A removal's estimate assumes that its rows go to one receiver, but a tied row can join another heavy cluster.
    if (clustering.get_cost() > cost) clustering.update(means = convert_matrix<double>(previous_means.get_view()));
    if (clustering.get_cost() >= (1 - kMinIterationGain) * cost) break;
  }
  return {convert_matrix<float>(clustering.get_clusters().means.get_view()), clustering.get_tracker().get_assignment()};
}

// Fits `base_count` anchors, and adds those of `candidates` that are worth their bytes. The costs are unset.
Anchors reduce_anchors(const Pilot& pilot, Anchors candidates, std::size_t base_count) {
  Anchors base = improve_anchors(pilot, {Matrix(candidates.points.get_view().slice_rows(0, base_count))});
  std::ignore = measure_anchors(pilot, base);
  const std::vector<AnchorRows> sums = measure_anchors(pilot, candidates);
  std::vector<std::uint32_t> added_labels(sums.size(), kNoCenter);
  for (const std::uint32_t anchor : choose_added_anchors(pilot, candidates.assignment, sums, base.assignment,
                                                         kAnchorRowCount / pilot.reservoir_row_count))
    added_labels[anchor] = base_count + anchor;
  for (auto [label, candidate] : std::views::zip(base.assignment.labels, candidates.assignment.labels)) {
    if (added_labels[candidate] != kNoCenter) label = added_labels[candidate];
  }
  return compute_group_means(pilot, std::move(base.assignment.labels));
}

Anchors compute_cold_anchors(const Pilot& pilot, const ErrorBudget& budget) {
  Anchors anchors = improve_anchors(
      pilot, compute_group_means(pilot, {std::from_range, pilot.rows | std::views::transform(&PilotRow::cell)}));
  const auto cell_count = static_cast<double>(anchors.points.get_row_count());
  const double share = pilot.sample_count / static_cast<double>(budget.get_reservoir_row_count());
  const double base_count =
      std::ceil(std::min(cell_count * share / kMinFullShare, pilot.reservoir_row_count / kMinFullRowsPerCell));
  if (base_count >= cell_count) return anchors;
  return reduce_anchors(pilot, std::move(anchors), static_cast<std::size_t>(base_count));
}

// Returns the cold anchors whose rows `initial_centers` fit badly.
std::vector<std::uint32_t> choose_cold_anchors(const Pilot& pilot, const Anchors& cold,
                                               std::span<const AnchorRows> sums, MatrixView initial_centers,
                                               const ErrorBudget& budget) {
  if (initial_centers.row_count == 0)
    return {std::from_range, std::views::iota(0U, static_cast<std::uint32_t>(sums.size()))};
  const CenterIndex index(initial_centers, SearchAccuracy::kCoarse);
  const Assignment nearest_centers = index.find_nearest(cold.points);
  Buffer<std::uint32_t> hints = cold.assignment.labels;
  for (std::uint32_t& hint : hints) hint = nearest_centers.labels[hint];
  // A region's share of the samples is about its share of the cost.
  const double center_sample_count =
      static_cast<double>(budget.get_reservoir_row_count()) / static_cast<double>(budget.get_sizing_center_count());
  return choose_added_anchors(pilot, cold.assignment, sums, index.find_nearest(pilot.points, hints),
                              kMinAnchorGain * center_sample_count / pilot.sample_count);
}

}  // namespace

Pilot select_pilot(std::span<const Reservoir* const> slices) {
  Pilot pilot;
  std::vector<double> row_counts;  // Per cell.
  for (const Reservoir* slice : slices) {
    for (const auto [cell, sample_count] : std::views::zip(slice->cells, slice->sample_counts)) {
      if (cell >= row_counts.size()) row_counts.resize(cell + 1);
      ++row_counts[cell];
      ++pilot.reservoir_row_count;
      pilot.sample_count += sample_count;
    }
  }
  const auto cell_count = static_cast<double>(std::ssize(row_counts) - std::ranges::count(row_counts, 0));
  for (std::uint32_t index = 0; index < slices.size(); ++index) {
    const Reservoir& slice = *slices[index];
    for (std::uint32_t row = 0; row < slice.cells.size(); ++row) {
      const double probability =
          std::min(1.0, std::max(kRowsPerAnchor * cell_count / pilot.reservoir_row_count * slice.sample_counts[row],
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
  Anchors cold = compute_cold_anchors(pilot, budget);
  const std::vector<AnchorRows> sums = measure_anchors(pilot, cold);
  const double cost = std::ranges::fold_left(sums | std::views::transform(&AnchorRows::cost), 0.0, std::plus());
  const double weight = std::accumulate(pilot.weights.begin(), pilot.weights.end(), 0.0);
  const std::vector<std::uint32_t> added = choose_cold_anchors(pilot, cold, sums, initial_centers, budget);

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

}  // namespace coreset
