#include "algorithm/segments/nested_segments.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/clusters/cluster_moments.h"
#include "algorithm/segments/labeling.h"
#include "base/matrix_operations.h"
#include "base/parallel.h"

namespace coreset {
namespace {

// The solver needs positive weights. A segment without rows gets this share of the largest size.
constexpr double kEmptySegmentShare = 1e-9;
constexpr std::size_t kBlockRowCount = 64;

// Returns the index of each row's nearest center, renumbered in order of first use.
std::vector<std::uint32_t> choose_parents(Float64MatrixView rows, const Float64Matrix& centers) {
  std::vector<std::uint32_t> parent_ids(rows.row_count);
  run_parallel_blocks(rows.row_count, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    std::vector<double> costs(centers.get_row_count());
    for (std::size_t row = begin; row < end; ++row) {
      for (std::size_t center = 0; center < costs.size(); ++center)
        costs[center] = compute_float64_cost(rows.get_row(row), centers.get_row(center));
      parent_ids[row] = std::ranges::min_element(costs) - costs.begin();
    }
  });
  std::map<std::uint32_t, std::uint32_t> new_ids;
  for (std::uint32_t& id : parent_ids) id = new_ids.try_emplace(id, new_ids.size()).first->second;
  return parent_ids;
}

}  // namespace

std::vector<double> estimate_mean_lengths(WeightedView rows, Float64MatrixView centers, std::span<const double> sizes,
                                          double cosine_cost) {
  const ColumnFactors factors(centers.dimension, 1);
  const Labeling labeling(rows, centers, find_labels(rows.points, centers, factors), factors);
  std::vector<double> mean_costs(sizes.size());
  std::vector<double> weights(sizes.size());
  for (const auto [label, cost, weight] : std::views::zip(labeling.labels, labeling.costs, rows.weights)) {
    mean_costs[label] += weight * cost;
    weights[label] += weight;
  }
  for (auto [cost, weight] : std::views::zip(mean_costs, weights)) cost = weight > 0 ? cost / weight : 0;
  const double sample_cost = std::inner_product(sizes.begin(), sizes.end(), mean_costs.begin(), 0.0);
  const double factor = sample_cost > 0 ? cosine_cost / sample_cost : 0;
  std::vector<double> lengths;
  lengths.reserve(sizes.size());
  for (const double cost : mean_costs) lengths.push_back(std::max(0.0, 1 - factor * cost));
  return lengths;
}

Float64Matrix compute_segment_means(WeightedView rows, Float64MatrixView centers, bool is_cosine, double distortion) {
  Float64Matrix means =
      compute_cluster_moments(rows.points, rows.weights, find_nearest_centers(rows.points, centers), centers).means;
  for (std::size_t segment = 0; segment < centers.row_count; ++segment) {
    const std::span<const double> center = centers.get_row(segment);
    const std::span<double> mean = means.get_row(segment);
    if (is_cosine) normalize_center(mean);
    if (const double norm = compute_norm(center); compute_float64_cost(mean, center) <= distortion * norm * norm)
      std::ranges::copy(center, mean.begin());
  }
  return means;
}

NestedSegments merge_segments(Float64MatrixView centers, Float64MatrixView means, std::span<const double> sizes,
                              std::span<const double> mean_lengths, const RowSolverOptions& options) {
  const double min_weight = kEmptySegmentShare * std::ranges::max(sizes);
  // A segment's rows sum to its center times this.
  std::vector<double> masses(std::from_range, sizes);
  for (auto [mass, length] : std::views::zip(masses, mean_lengths)) mass *= length;
  std::vector<double> weights = masses;
  for (double& weight : weights) weight = weight > 0 ? weight : min_weight;
  NestedSegments nested{choose_parents(means, solve_rows({convert_matrix<float>(means), weights}, options))};

  const std::size_t parent_count = std::ranges::max(nested.parent_ids) + 1;
  nested.centers = Float64Matrix(parent_count, centers.dimension);
  std::ranges::fill(nested.centers.get_mutable_view().get_values(), 0);
  nested.sizes.resize(parent_count);
  std::vector<double> parent_weights(parent_count);
  for (const auto [child, parent] : std::views::enumerate(nested.parent_ids)) {
    nested.sizes[parent] += sizes[child];
    parent_weights[parent] += weights[child];
    // A running mean, so that the parent of one child has exactly its mean.
    const double share = weights[child] / parent_weights[parent];
    for (auto [mean, value] : std::views::zip(nested.centers.get_row(parent), means.get_row(child)))
      mean += share * (value - mean);
  }
  for (std::size_t parent = 0; options.is_cosine && parent < parent_count; ++parent) {
    const double sum_length = parent_weights[parent] * compute_norm(nested.centers.get_row(parent));
    nested.mean_lengths.push_back(nested.sizes[parent] > 0 ? sum_length / nested.sizes[parent] : 1);
    normalize_center(nested.centers.get_row(parent));
  }
  for (const auto [child, parent] : std::views::enumerate(nested.parent_ids)) {
    nested.cost += masses[child] * (compute_float64_cost(means.get_row(child), nested.centers.get_row(parent)) -
                                    compute_float64_cost(means.get_row(child), centers.get_row(child)));
  }
  return nested;
}

}  // namespace coreset
