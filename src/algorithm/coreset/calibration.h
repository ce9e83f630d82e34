#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "algorithm/solver/refinement.h"
#include "base/matrix.h"

namespace coreset {

// Maps each final cluster's coreset rows so that their weight, mean and cost equal the reservoirs'. The cost is
// lower by a small part of the quantization noise, at most 1%.
struct Calibration {
  Matrix sample_means;
  Matrix target_means;
  std::vector<float> scales;

  // Moves row i of cluster c = labels[i] to target_means[c] + scales[c] * (row - sample_means[c]). Parallel.
  // Stored results depend on this arithmetic.
  void transform_rows(std::span<const std::uint32_t> labels, MutableMatrixView rows) const;
};

// `sample` holds the coreset's moments around reservoirs.partition_centers, and `noise_costs` the part of each
// cluster's cost that is quantization noise.
Calibration compute_calibration(const ClusterMoments& sample, std::span<const double> noise_costs,
                                const RefinementResult& reservoirs, double epsilon);

// Scales `weights` so that they sum to `total`.
void normalize_weights(std::span<double> weights, double total);

}  // namespace coreset
