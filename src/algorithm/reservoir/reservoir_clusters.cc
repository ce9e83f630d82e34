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
  for (std::size_t cluster = 0; cluster < weights.size(); ++cluster)
    fitted_clusters[cluster].add_part(part.fitted_clusters[cluster]);
  add_values(costs, part.costs);
  add_values(variances, part.variances);
  add_values(changed_row_counts, part.changed_row_counts);
  std::ranges::transform(is_estimate, part.is_estimate, is_estimate.begin(), std::bit_or());
  validated_cost.add_part(part.validated_cost);
  reassignment_gain += part.reassignment_gain;
}

ReservoirClusters::ReservoirClusters(const Reservoir& reservoir)
    : reservoir_(reservoir), labels_(reservoir.weights.size()), training_weights_(labels_.size()) {}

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
    const double cost = weight * std::max(0.0F, assignment.costs[row] - reservoir_.noise_costs[row]);
    totals.weights[label] += weight;
    totals.fitted_clusters[label].add_row(role, weight, assignment.costs[row]);
    totals.costs[label] += cost;
    totals.variances[label] += weight * cost;
    totals.is_estimate[label] |= role != RowRole::kCertain ? 1 : 0;
    totals.validated_cost.add_row(role, 1 - reservoir_.relative_variances[row],
                                  reservoir_.dither_seeds[row] / kValidationPeriod, cost);
    if (!has_labels_) {
      training_weights_[row] = weight * get_training_factor(role);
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

void ReservoirClusters::visit_means(const ClusterTotals& totals, Float64MatrixView centers,
                                    std::span<const std::uint32_t> clusters,
                                    const std::function<void(std::size_t, std::span<const double>)>& visit) const {
  std::vector<std::uint8_t> is_listed(totals.weights.size());
  for (const std::uint32_t cluster : clusters) is_listed[cluster] = 1;
  const ClusterRows rows(
      is_listed.size(), labels_.size(), kMinChunkRowCount, [&](std::size_t begin, std::size_t end, const auto& emit) {
        for (std::size_t row = begin; row < end; ++row) {
          const std::uint32_t label = labels_[row];
          if (is_listed[label] != 0 && (training_weights_[row] > 0 || !totals.fitted_clusters[label].has_fitted_row()))
            emit(label, row);
        }
      });
  const auto get_rows = [&](std::size_t index) {
    const std::uint32_t cluster = clusters[index];
    const Buffer<double>& weights =
        totals.fitted_clusters[cluster].has_fitted_row() ? training_weights_ : reservoir_.weights;
    return WeightedIndexes{rows.get_items(cluster), weights};
  };
  visit_moments(reservoir_.points, {}, clusters.size(), get_rows, [&](std::size_t index, const RowMoments& moments) {
    std::vector<double> mean = moments.mean;
    totals.fitted_clusters[clusters[index]].limit_mean(mean, centers.get_row(clusters[index]));
    visit(index, mean);
  });
}

}  // namespace coreset
