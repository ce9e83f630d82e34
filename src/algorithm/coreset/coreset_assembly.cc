#include "algorithm/coreset/coreset_assembly.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "algorithm/clusters/float64_centers.h"
#include "base/matrix_operations.h"
#include "kernels/distance.h"

namespace coreset {
namespace {

// A block's calibrated copy stays in the cache.
constexpr std::size_t kBlockRowCount = 384;
constexpr std::size_t kBatchRowCount = 65536;

}  // namespace

void CoresetAssembly::add_rows(const DecodedRows& rows, MatrixView anchors) {
  const std::size_t row_count = rows.weights.size();
  check_argument(weights_.size() + row_count <= points_.get_row_count(),
                 "cannot assemble the coreset: row_count={}, expected at most {}", weights_.size() + row_count,
                 points_.get_row_count());
  copy_rows(rows.points, points_.get_mutable_view().slice_rows(weights_.size(), row_count));
  weights_.append_range(rows.weights);
  distortions_.resize(weights_.size(), rows.relative_distortion);
  for (const std::uint32_t anchor : rows.anchor_indexes) anchors_.push_back(anchors.get_row(anchor).data());
}

void CoresetAssembly::assign_rows(Float64MatrixView partition_centers, bool includes_remainder) {
  const std::size_t first = assignment_.labels.size();
  const std::size_t last = weights_.size() - (includes_remainder ? 0 : weights_.size() % kBatchRowCount);
  assignment_.labels.resize(last);
  assignment_.costs.resize(last);
  if (last == first) return;
  const Matrix rounded_centers = convert_matrix<float>(partition_centers);
  run_parallel_blocks(last - first, kBatchRowCount, [&](std::size_t begin, std::size_t end) {
    const MatrixView rows = get_points().slice_rows(first + begin, end - begin);
    Assignment batch = NearestCenterTracker(rows).assign(rounded_centers);
    correct_assignment(rows, partition_centers, batch);
    std::ranges::copy(batch.labels, &assignment_.labels[first + begin]);
    std::ranges::copy(batch.costs, &assignment_.costs[first + begin]);
  });
}

std::vector<double> CoresetAssembly::measure_costs(const CoresetCandidate& candidate,
                                                   const RefinementResult& reservoirs, std::uint64_t seed) const {
  const Float64Matrix partition_centers = add_origins(reservoirs.moments.origins, reservoirs.partition_centers);
  const Matrix means = round_means(reservoirs.moments);
  const std::vector<Matrix> probes = choose_probe_centers(partition_centers, seed);
  const std::size_t row_count = weights_.size();
  // The last block holds the appended centers.
  const std::size_t block_count = (row_count + kBlockRowCount - 1) / kBlockRowCount + 1;
  std::vector<std::vector<double>> block_costs(block_count, std::vector<double>(probes.size() + 2));
  run_parallel(block_count, [&](std::size_t block) {
    const bool is_appended = block + 1 == block_count;
    const std::size_t first = std::min(block * kBlockRowCount, row_count);
    const std::span<const std::uint32_t> labels =
        is_appended ? std::span(candidate.appended_centers)
                    : std::span(assignment_.labels).subspan(first, std::min(kBlockRowCount, row_count - first));
    if (labels.empty()) return;
    const std::span<const double> weights = std::span(candidate.weights).subspan(first, labels.size());
    Matrix rows = is_appended ? gather_rows(means, labels) : Matrix(get_points().slice_rows(first, labels.size()));
    if (candidate.calibration && !is_appended) candidate.calibration->transform_rows(labels, rows.get_mutable_view());

    std::vector<double>& costs = block_costs[block];
    for (std::size_t probe = 0; probe < probes.size(); ++probe)
      costs[probe] = compute_weighted_cost(weights, find_nearest_centers(rows, probes[probe]).costs);
    for (std::size_t index = 0; index < labels.size(); ++index) {
      const std::span<const float> row = std::as_const(rows).get_row(index);
      costs[probes.size()] += weights[index] * compute_float64_cost(row, partition_centers.get_row(labels[index]));
      if (!is_appended)
        costs.back() += weights[index] * compute_squared_distance(row, {anchors_[first + index], row.size()});
    }
  });
  std::vector<double> costs(probes.size() + 2);
  for (const std::vector<double>& block : block_costs) std::ranges::transform(costs, block, costs.begin(), std::plus());
  return costs;
}

CoresetCandidate CoresetAssembly::build_candidate(const RefinementResult& reservoirs, bool is_calibrated,
                                                  const proto::JobSetup& job) const {
  CoresetCandidate candidate{.weights = weights_};
  if (is_calibrated) {
    const std::vector<double>& target_weights = reservoirs.moments.weights;
    const ClusterMoments sample = compute_cluster_moments(get_points(), weights_, assignment_,
                                                          reservoirs.partition_centers, reservoirs.moments.origins);
    std::vector<double> noise_costs(target_weights.size());
    for (std::size_t row = 0; row < weights_.size(); ++row)
      noise_costs[assignment_.labels[row]] += weights_[row] * assignment_.costs[row] * distortions_[row];
    candidate.calibration = compute_calibration(sample, noise_costs, reservoirs, job.epsilon());
    for (std::size_t row = 0; row < weights_.size(); ++row) {
      const std::uint32_t label = assignment_.labels[row];
      if (target_weights[label] > 0) candidate.weights[row] *= target_weights[label] / sample.weights[label];
    }
    for (std::uint32_t cluster = 0; cluster < target_weights.size(); ++cluster) {
      if (sample.weights[cluster] > 0 || target_weights[cluster] == 0) continue;
      candidate.appended_centers.push_back(cluster);
      candidate.weights.push_back(target_weights[cluster]);
    }
  }
  normalize_weights(candidate.weights, static_cast<double>(job.row_count()));

  const double partition_cost = std::accumulate(reservoirs.moments.costs.begin(), reservoirs.moments.costs.end(), 0.0);
  std::vector<double> expected_costs = reservoirs.probe_costs;
  expected_costs.append_range(std::array{partition_cost, reservoirs.anchor_cost});
  const std::vector<double> costs = measure_costs(candidate, reservoirs, job.seed());
  check_argument(costs.size() == expected_costs.size(), "cannot check the coreset: probe_count={}, expected {}",
                 expected_costs.size(), costs.size());
  candidate.probe_count = static_cast<std::uint32_t>(costs.size());
  for (std::size_t probe = 0; probe < costs.size(); ++probe) {
    const double difference = std::abs(costs[probe] - expected_costs[probe]);
    // All regions' anchors together are more than k centers, so their cost can be far below that of any k.
    if (difference > 0)
      candidate.max_probe_error =
          std::max(candidate.max_probe_error, difference / std::max(expected_costs[probe], partition_cost));
  }
  return candidate;
}

}  // namespace coreset
