#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "algorithm/clusters/validation.h"
#include "algorithm/sampling/reservoir.h"
#include "kernels/nearest/center_index.h"

namespace coreset {

// Sums over a reservoir's rows. The costs exclude quantization noise.
struct ClusterTotals {
  explicit ClusterTotals(std::size_t cluster_count = 0)
      : weights(cluster_count),
        training_weights(cluster_count),
        costs(cluster_count),
        variances(cluster_count),
        changed_row_counts(cluster_count) {}

  void add_part(const ClusterTotals& part);

  // Of all rows of each cluster.
  std::vector<double> weights;
  std::vector<double> training_weights;
  std::vector<double> costs;
  std::vector<double> variances;                  // As sum_sampling_variances().
  std::vector<std::uint32_t> changed_row_counts;  // That joined or left it in this round.
  ValidatedCost validated_cost;
  // By how much the fitted rows that changed their cluster lowered their cost.
  double reassignment_gain = 0;
};

// Measures a reservoir's clusters in the rounds of one solution. It reads the values of only those clusters whose rows
// changed. Every sum has a fixed order. Unusable after a call has thrown. Not thread-safe.
class ReservoirClusters {
 public:
  // `reservoir` outlives the object.
  ReservoirClusters(const Reservoir& reservoir, Float64MatrixView first_centers);

  // `assignment` is to `centers`, which `center_set` equals and whose count stays the same. Parallel.
  [[nodiscard]] ClusterTotals measure_clusters(const Assignment& assignment, Float64MatrixView centers,
                                               const CenterSet& center_set);

  // A mean excludes the validation rows, unless its cluster has no other. An empty cluster keeps its last mean, or its
  // first center.
  [[nodiscard]] Float64MatrixView get_means() const { return means_; }

 private:
  ClusterTotals sum_rows(std::size_t begin, std::size_t end, const Assignment& assignment, Float64MatrixView centers,
                         const CenterSet& center_set);
  void update_means(const ClusterTotals& totals);

  const Reservoir& reservoir_;
  bool has_labels_ = false;
  Buffer<std::uint32_t> labels_;  // With underflows resolved.
  Buffer<double> training_weights_;
  Float64Matrix means_;
};

}  // namespace coreset
