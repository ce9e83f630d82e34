#include "algorithm/coreset/calibration.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/float_rounding.h"
#include "base/parallel.h"

namespace coreset {
namespace {

// A cluster with very few rows has an unreliable spread, which is not worth matching at any scale.
constexpr double kMaxScale = 2;
// Quantization noise hides structure that the final centers do not use, but others could: it raises their cost by 0 to
// 0.09 of the noise for structure too weak to detect. Lowering every cost by this share centers that error.
constexpr double kDistortionBias = 0.04;

}  // namespace

void Calibration::transform_rows(std::span<const std::uint32_t> labels, MutableMatrixView rows) const {
  run_parallel_blocks(rows.row_count, 1024, [&](std::size_t begin, std::size_t end) {
    for (std::size_t index = begin; index < end; ++index) {
      const std::span<float> row = rows.get_row(index);
      const std::span<const float> sample_mean = sample_means.get_row(labels[index]);
      const std::span<const float> target_mean = target_means.get_row(labels[index]);
      const float scale = scales[labels[index]];
      for (std::size_t column = 0; column < row.size(); ++column) {
        row[column] = target_mean[column] + scale * (row[column] - sample_mean[column]);
      }
    }
  });
}

Calibration compute_calibration(const ClusterMoments& sample, std::span<const double> noise_costs,
                                const RefinementResult& reservoirs, double epsilon) {
  const ClusterMoments& target = reservoirs.moments;
  const std::vector<double> sample_scatters = compute_scatters(sample, reservoirs.partition_centers);
  const std::vector<double> target_scatters = compute_scatters(target, reservoirs.partition_centers);
  Calibration calibration{round_means(sample), round_means(target), std::vector<float>(target.weights.size(), 1)};
  for (std::size_t cluster = 0; cluster < calibration.scales.size(); ++cluster) {
    const std::span<const float> target_mean = calibration.target_means.get_row(cluster);
    if (target.weights[cluster] == 0) {
      std::ranges::copy(target_mean, calibration.sample_means.get_row(cluster).begin());
      continue;
    }
    const double variance =
        target_scatters[cluster] / target.weights[cluster] / static_cast<double>(target_mean.size());
    for (std::size_t column = 0; column < target_mean.size(); ++column) {
      if (is_mean_too_coarse(target_mean[column], variance, epsilon))
        calibration.sample_means.get_row(cluster)[column] = target_mean[column];
    }
    if (sample_scatters[cluster] == 0) continue;
    const double bias = kDistortionBias * noise_costs[cluster] / sample.costs[cluster];
    const double variance_ratio = (1 - bias) * (target_scatters[cluster] / target.weights[cluster]) /
                                  (sample_scatters[cluster] / sample.weights[cluster]);
    calibration.scales[cluster] = static_cast<float>(std::min(std::sqrt(variance_ratio), kMaxScale));
  }
  return calibration;
}

void normalize_weights(std::span<double> weights, double total) {
  const auto factor = static_cast<double>(total / std::accumulate(weights.begin(), weights.end(), 0.0L));
  for (double& weight : weights) weight *= factor;
}

}  // namespace coreset
