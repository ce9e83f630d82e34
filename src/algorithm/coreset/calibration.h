#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "algorithm/solver/refined_centers.h"
#include "base/matrix.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {

// Maps the coreset's rows so that each final cluster's weight and mean, and the total cost, equal the reservoirs'. The
// first three members have one entry per cluster.
struct Calibration {
  // Moves `row` to scales[cluster] * row + offsets[cluster]. Stored results depend on this arithmetic.
  void transform_row(std::uint32_t cluster, std::span<double> row) const;

  std::vector<double> weight_factors;
  std::vector<double> scales;
  Float64Matrix offsets;
  // Clusters without a row. Each adds a row that has zeros and weight 1 before calibration.
  std::vector<std::uint32_t> appended_clusters;
};

// Rounding to float32 undoes part of a scale in columns whose noise is below their float32 spacing. Returns the cost of
// `unrounded_row` if it is scaled around `center` and then rounded, minus its cost if it is rounded and then scaled.
double compute_rounding_cost(std::span<const double> unrounded_row, std::span<const double> center, double scale);

// Coreset rows and their nearest partition centers.
struct LabeledRows {
  WeightedPoints rows;
  Assignment assignment;
  // The rows' weighted sum of compute_rounding_cost, at about the final scale.
  double rounding_cost = 0;
};

// Sums the moments of a coreset's clusters, one batch of rows at a time. Performs no I/O. Not thread-safe.
class SampleMoments {
 public:
  explicit SampleMoments(Float64MatrixView partition_centers);

  // The result depends on the order of all rows, but not on their division into calls. Parallel.
  void add_rows(std::span<const LabeledRows> parts);

  // Both make the weights sum to `total_weight`. The second changes nothing else.
  [[nodiscard]] Calibration calibrate_clusters(const RefinedCenters& target, double total_weight) const;
  [[nodiscard]] Calibration normalize_weights(double total_weight) const;

 private:
  [[nodiscard]] double compute_scale(const RefinedCenters& target) const;

  Float64Matrix centers_;
  std::vector<double> weights_;
  Float64Matrix sums_;  // Of the weighted differences from the centers.
  std::vector<double> costs_;
  double rounding_cost_ = 0;
};

}  // namespace coreset
