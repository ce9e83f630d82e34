#include "algorithm/reservoir/reservoir_clusters.h"

#include <algorithm>
#include <functional>

#include "algorithm/clusters/cluster_groups.h"
#include "algorithm/clusters/cluster_moments.h"
#include "algorithm/clusters/underflow.h"
#include "base/value_scale.h"

namespace coreset {
namespace {

// Each chunk of rows has its own totals for all clusters.
constexpr std::size_t kMaxChunkCount = 16;
constexpr std::size_t kMinChunkRowCount = 16384;

}  // namespace

void ClusterTotals::add_part(const ClusterTotals& part) {
  const auto add_values = [](auto& sums, const auto& values) {
    std::ranges::transform(sums, values, sums.begin(), std::plus());
  };
  add_values(weights, part.weights);
  add_values(training_weights, part.training_weights);
  add_values(costs, part.costs);
  add_values(variances, part.variances);
  add_values(changed_row_counts, part.changed_row_counts);
  validated_cost.add_part(part.validated_cost);
  reassignment_gain += part.reassignment_gain;
}

ReservoirClusters::ReservoirClusters(const Reservoir& reservoir, Float64MatrixView first_centers)
    : reservoir_(reservoir),
      labels_(reservoir.weights.size()),
      training_weights_(labels_.size()),
      means_(first_centers) {}

ClusterTotals ReservoirClusters::measure_clusters(const Assignment& assignment, Float64MatrixView centers,
                                                  const CenterSet& center_set) {
  const std::size_t chunk_size = std::max(kMinChunkRowCount, labels_.size() / kMaxChunkCount + 1);
  std::vector<ClusterTotals> chunks((labels_.size() + chunk_size - 1) / chunk_size);
  run_parallel_blocks(labels_.size(), chunk_size, [&](std::size_t begin, std::size_t end) {
    chunks[begin / chunk_size] = sum_rows(begin, end, assignment, centers, center_set);
  });
  has_labels_ = true;
  ClusterTotals totals(centers.row_count);
  for (const ClusterTotals& chunk : chunks) totals.add_part(chunk);
  update_means(totals);
  return totals;
}

ClusterTotals ReservoirClusters::sum_rows(std::size_t begin, std::size_t end, const Assignment& assignment,
                                          Float64MatrixView centers, const CenterSet& center_set) {
  ClusterTotals totals(centers.row_count);
  const RowView points = reservoir_.points;
  Matrix buffer = points.make_buffer();
  const double min_resolved_cost = compute_min_resolved_cost(points.dimension);
  std::vector<std::size_t> moved_rows;
  std::vector<std::uint32_t> previous_labels;
  for (std::size_t row = begin; row < end; ++row) {
    std::uint32_t label = assignment.labels[row];
    if (assignment.costs[row] < min_resolved_cost) resolve_underflow(points.read_row(row, buffer), centers, label);
    const RowRole role = get_row_role(is_certain_row(reservoir_.relative_variances[row], reservoir_.sample_counts[row]),
                                      reservoir_.dither_seeds[row]);
    const double weight = reservoir_.weights[row];
    const double training_weight = weight * get_training_factor(role);
    const double cost = weight * std::max(0.0F, assignment.costs[row] - reservoir_.noise_costs[row]);
    totals.weights[label] += weight;
    totals.training_weights[label] += training_weight;
    totals.costs[label] += cost;
    totals.variances[label] += weight * cost;
    totals.validated_cost.add_row(role, 1 - reservoir_.relative_variances[row],
                                  reservoir_.dither_seeds[row] / kValidationPeriod, cost);
    if (!has_labels_) {
      training_weights_[row] = training_weight;
    } else if (labels_[row] == label) {
      continue;
    } else {
      ++totals.changed_row_counts[labels_[row]];
      moved_rows.push_back(row);
      previous_labels.push_back(labels_[row]);
    }
    ++totals.changed_row_counts[label];
    labels_[row] = label;
  }
  for (std::size_t index = 0; index < moved_rows.size(); ++index) {
    points.prefetch_row(moved_rows, index + 4);
    const std::size_t row = moved_rows[index];
    const float previous_cost = center_set.compute_cost(points.read_row(row, buffer), previous_labels[index]);
    totals.reassignment_gain += training_weights_[row] * (previous_cost - assignment.costs[row]);
  }
  return totals;
}

void ReservoirClusters::update_means(const ClusterTotals& totals) {
  const ClusterRows clusters(means_.get_row_count(), labels_.size(), kMinChunkRowCount,
                             [&](std::size_t begin, std::size_t end, const auto& emit) {
                               for (std::size_t row = begin; row < end; ++row) {
                                 const std::uint32_t label = labels_[row];
                                 if (totals.changed_row_counts[label] > 0 &&
                                     (training_weights_[row] > 0 || totals.training_weights[label] == 0))
                                   emit(label, row);
                               }
                             });
  run_parallel(means_.get_row_count(), [&](std::size_t cluster) {
    const Buffer<double>& weights = totals.training_weights[cluster] > 0 ? training_weights_ : reservoir_.weights;
    const RowMoments moments = compute_row_moments(reservoir_.points, weights, {}, clusters.get_items(cluster));
    std::ranges::copy(moments.mean, means_.get_row(cluster).begin());
  });
}

}  // namespace coreset
