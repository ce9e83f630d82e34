#include "algorithm/solver/clustering.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "algorithm/clusters/center_arithmetic.h"
#include "base/parallel.h"

namespace coreset {
namespace {

// A cost that falls below this fraction when a center moves to its mean is lost in the difference's rounding error.
constexpr double kMinResolvedCostFraction = 0x1p-10;

}  // namespace

void Clustering::sort_rows() {
  sorted_weights_ = std::make_shared<const std::vector<double>>(
      std::from_range,
      tracker_.sort_rows() | std::views::transform([&](std::size_t row) { return rows_.weights[row]; }));
  rows_ = {tracker_.get_points(), *sorted_weights_};
}

void Clustering::measure_clusters(const Assignment& assignment, Float64MatrixView centers) {
  const std::size_t k = centers.row_count;
  if (k != get_cluster_count()) {
    members_.reset();
    has_changed_.resize(k);
    normalization_costs_.resize(k);
    clusters_ = {std::vector<double>(k), Float64Matrix(k, centers.dimension), std::vector<double>(k)};
  }
  const std::optional<ClusterRows> previous = std::exchange(members_, group_rows_by_label(assignment.labels, k));
  std::vector<std::uint8_t> needs_all_rows(k);
  run_parallel(k, [&](std::size_t cluster) {
    const bool had_rows = previous && clusters_.weights[cluster] > 0;
    has_changed_[cluster] = had_rows && std::ranges::equal(previous->get_items(cluster), get_members(cluster)) ? 0 : 1;
    if (!has_changed(cluster)) return;
    if (!had_rows || !try_update_moments(cluster, previous->get_items(cluster), assignment, centers.get_row(cluster)))
      needs_all_rows[cluster] = 1;
  });
  const auto get_needed_rows = [&](std::size_t cluster) {
    return needs_all_rows[cluster] != 0 ? WeightedIndexes{get_members(cluster), rows_.weights} : WeightedIndexes{};
  };
  visit_moments(rows_.points, assignment.costs, k, get_needed_rows,
                [&](std::size_t cluster, const RowMoments& moments) {
                  if (needs_all_rows[cluster] != 0) store_moments(cluster, moments, centers.get_row(cluster));
                });
  mean_weight_ = sum_values(clusters_.weights) / static_cast<double>(k);
  cost_ = sum_values(clusters_.costs) + sum_values(normalization_costs_);
}

Float64Moments Clustering::compute_best_centers(Float64Matrix storage) const {
  if (storage.get_row_count() != get_cluster_count()) storage = {get_cluster_count(), rows_.points.dimension};
  Float64Moments clusters{clusters_.weights, std::move(storage), clusters_.costs};
  run_parallel(clusters.weights.size(), [&](std::size_t cluster) {
    std::ranges::copy(clusters_.means.get_row(cluster), clusters.means.get_row(cluster).begin());
    round_cluster_center(cluster, clusters.means.get_row(cluster));
    clusters.costs[cluster] += normalization_costs_[cluster];
  });
  return clusters;
}

void Clustering::round_cluster_center(std::size_t cluster, std::span<double> center) const {
  if (is_cosine_) normalize_center(center);
  const double weight = clusters_.weights[cluster] > 0 ? clusters_.weights[cluster] : mean_weight_;
  round_center(center, kMaxRoundingCost * get_mean_cluster_cost() / weight);
}

bool Clustering::try_update_moments(std::size_t cluster, std::span<const std::size_t> previous_rows,
                                    const Assignment& assignment, std::span<const double> center) {
  const std::optional<RowMoments> moments =
      update_moments(rows_.points, assignment.costs, {get_members(cluster), rows_.weights}, previous_rows,
                     clusters_.means.get_row(cluster));
  if (!moments) return false;
  const double previous_cost = clusters_.costs[cluster];
  const double cost = moments->cost - moments->weight * compute_float64_cost(center, moments->mean);
  // The rounding errors of a wider cluster's mean may matter to a tight one, and the mean of identical rows is exact.
  if (cost <= std::max(previous_cost, moments->cost) / 4) return false;
  store_moments(cluster, *moments, center);
  return true;
}

void Clustering::store_moments(std::size_t cluster, const RowMoments& moments, std::span<const double> center) {
  const std::span<double> mean = clusters_.means.get_row(cluster);
  std::ranges::copy(moments.mean.empty() ? center : moments.mean, mean.begin());
  double cost = moments.cost - moments.weight * compute_float64_cost(center, mean);
  if (cost < kMinResolvedCostFraction * moments.cost) {
    const CenterSet mean_set(clusters_.means.get_view().slice_rows(cluster, 1));
    cost = 0;
    Matrix buffer = rows_.points.make_buffer();
    for (const std::size_t row : get_members(cluster))
      cost += rows_.weights[row] * mean_set.compute_cost(rows_.points.read_row(row, buffer), 0);
  }
  clusters_.weights[cluster] = moments.weight;
  clusters_.costs[cluster] = cost;
  normalization_costs_[cluster] =
      compute_normalization_cost(moments.weight, [&](std::size_t column) { return mean[column]; });
}

}  // namespace coreset
