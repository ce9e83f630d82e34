#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "algorithm/clusters/fitted_cluster.h"
#include "algorithm/clusters/validation.h"
#include "algorithm/reservoir/reservoir.h"
#include "kernels/nearest/center_index.h"

namespace coreset {

// Sums over a reservoir's rows. The costs exclude quantization noise.
struct ClusterTotals {
  explicit ClusterTotals(std::size_t cluster_count = 0)
      : weights(cluster_count),
        fitted_clusters(cluster_count),
        costs(cluster_count),
        variances(cluster_count),
        changed_row_counts(cluster_count),
        is_estimate(cluster_count) {}

  void add_part(const ClusterTotals& part);

  // Of all rows of each cluster.
  std::vector<double> weights;
  std::vector<FittedCluster> fitted_clusters;
  std::vector<double> costs;
  std::vector<double> variances;                  // As sum_sampling_variances().
  std::vector<std::uint32_t> changed_row_counts;  // That joined or left it in this round.
  std::vector<std::uint8_t> is_estimate;          // Whether it has a row that is not certain.
  ValidatedCost validated_cost;
  // By how much the fitted rows that changed their cluster lowered their cost.
  double reassignment_gain = 0;
};

// Measures a reservoir's clusters in the rounds of one solution. Every sum has a fixed order. Unusable after a call has
// thrown. Not thread-safe.
class ReservoirClusters {
 public:
  // `reservoir` outlives the object.
  explicit ReservoirClusters(const Reservoir& reservoir);

  // `assignment` is to `centers`, which `center_set` equals and whose count stays the same. Parallel.
  [[nodiscard]] ClusterTotals measure_clusters(const Assignment& assignment, Float64MatrixView centers,
                                               const CenterSet& center_set);

  // Calls visit(i, mean) concurrently for each clusters[i], and reads only their rows. `totals` is the last result of
  // measure_clusters(), at `centers`. A mean is that of a FittedCluster, or else of the validation rows, and is empty
  // without rows.
  void visit_means(const ClusterTotals& totals, Float64MatrixView centers, std::span<const std::uint32_t> clusters,
                   const std::function<void(std::size_t index, std::span<const double> mean)>& visit) const;

 private:
  ClusterTotals sum_rows(std::size_t begin, std::size_t end, const Assignment& assignment, Float64MatrixView centers,
                         const CenterSet& center_set);

  const Reservoir& reservoir_;
  bool has_labels_ = false;
  Buffer<std::uint32_t> labels_;  // With underflows resolved.
  Buffer<double> training_weights_;
};

}  // namespace coreset
