#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "algorithm/solver/refined_centers.h"
#include "base/matrix.h"
#include "kernels/nearest/nearest_center.h"
#include "proto/result.pb.h"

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
  // The clusters are those of `centers`.
  explicit SampleMoments(std::shared_ptr<const Float64Matrix> centers);
  // Throws kInvalidArgument unless `stored` has the shape of `centers`.
  SampleMoments(std::shared_ptr<const Float64Matrix> centers, const proto::StoredMoments& stored);

  [[nodiscard]] const Float64Matrix& get_centers() const { return *centers_; }
  [[nodiscard]] std::span<const double> get_weights() const { return weights_; }
  [[nodiscard]] std::span<const double> get_costs() const { return costs_; }
  // Returns the squared distance from the cluster's mean to `point`. Requires a positive weight.
  [[nodiscard]] double compute_mean_distance(std::size_t cluster, std::span<const double> point) const;
  // Returns the mean squared distance from the cluster's rows to their mean. Requires a positive weight.
  [[nodiscard]] double compute_variance(std::size_t cluster) const;
  // Leaves anchor_weights empty.
  [[nodiscard]] proto::StoredMoments encode_moments() const;

  // A negative weight removes a row. The result depends on the order of all rows, but not on their division into
  // calls. Parallel.
  void add_rows(std::span<const LabeledRows> parts);
  // `other` has the same centers.
  void add_moments(const SampleMoments& other);
  // Gives each cluster without rows its entry of `centers`, which has the same shape.
  void replace_unused_centers(Float64MatrixView centers);
  // Replaces a weight that removals have left inexact. With 0, the other sums become 0 too.
  void reset_weight(std::size_t cluster, double weight);

  // Both make the weights sum to `total_weight`. The second changes nothing else.
  [[nodiscard]] Calibration calibrate_clusters(const RefinedCenters& target, double total_weight) const;
  [[nodiscard]] Calibration normalize_weights(double total_weight) const;

 private:
  [[nodiscard]] double compute_scale(const RefinedCenters& target) const;

  std::shared_ptr<const Float64Matrix> centers_;
  std::vector<double> weights_;
  Float64Matrix sums_;  // Of the weighted differences from the centers.
  std::vector<double> costs_;
  double rounding_cost_ = 0;
};

}  // namespace coreset
