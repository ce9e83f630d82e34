#pragma once

#include <cmath>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "algorithm/clusters/cluster_groups.h"
#include "algorithm/clusters/cluster_moments.h"
#include "base/matrix.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {

// Rounding a center to float32 may add this fraction of the mean cluster cost.
inline constexpr double kMaxRoundingCost = 1e-5;

// Rows with one positive weight each.
struct WeightedView {
  WeightedView(RowView row_values, std::span<const double> row_weights) : points(row_values), weights(row_weights) {}
  // NOLINTNEXTLINE(google-explicit-constructor)
  WeightedView(const WeightedPoints& rows) : WeightedView(rows.points, rows.weights) {}

  RowView points;
  std::span<const double> weights;
};

// Some rows of a RowView, with weights of their own.
struct WeightedSubset {
  // NOLINTNEXTLINE(google-explicit-constructor)
  operator WeightedView() const { return {points.get_view(), weights}; }

  RowSubset points;
  std::vector<double> weights;
};

// The clusters of some rows, which follow moving centers. Runs on the compute threads. Not thread-safe.
class Clustering {
 public:
  // `rows` outlives the object. With `is_cosine`, centers have unit length. Between vectors of unit length, the squared
  // distance is twice the cosine distance.
  explicit Clustering(WeightedView rows, bool is_cosine = false,
                      std::size_t centers_per_row = NearestCenterTracker::kDefaultCentersPerRow,
                      SearchAccuracy accuracy = SearchAccuracy::kApproximate)
      : rows_(rows), is_cosine_(is_cosine), tracker_(rows.points, centers_per_row, accuracy) {}

  // Assigns the rows as NearestCenterTracker::update() does, and measures the clusters.
  void update(Float64MatrixView centers) { measure_clusters(assign_rows(centers), centers); }

  // The two halves of update(), between which a caller may change the assignment.
  const Assignment& assign_rows(Float64MatrixView centers) { return tracker_.update(centers); }
  void measure_clusters(const Assignment& assignment, Float64MatrixView centers);

  // Applies NearestCenterTracker::sort_rows() to get_rows(). Call it before the first measure_clusters().
  void sort_rows();

  // Like a first update(), with a likely center for each row.
  void start_from_hints(Float64MatrixView centers, std::span<const std::uint32_t> hints) {
    measure_clusters(tracker_.assign(centers, hints), centers);
  }
  // Like a first update(), whose search among `centers` has already given `result`.
  void start_from_search(Float64MatrixView centers, const SearchResult& result) {
    measure_clusters(tracker_.assign(result), centers);
  }

  [[nodiscard]] WeightedView get_rows() const { return rows_; }
  [[nodiscard]] const NearestCenterTracker& get_tracker() const { return tracker_; }
  [[nodiscard]] std::size_t get_cluster_count() const { return clusters_.weights.size(); }
  [[nodiscard]] std::span<const std::size_t> get_members(std::size_t cluster) const {
    return members_.value().get_items(cluster);
  }
  // Returns whether the last update changed the rows of `cluster`, or left it empty.
  [[nodiscard]] bool has_changed(std::size_t cluster) const { return has_changed_[cluster] != 0; }
  // The costs are around the means.
  [[nodiscard]] const Float64Moments& get_clusters() const { return clusters_; }
  // Around the best centers: the means, or under cosine distance the means scaled to unit length.
  [[nodiscard]] double get_cost() const { return cost_; }
  [[nodiscard]] double get_mean_cluster_cost() const { return cost_ / static_cast<double>(get_cluster_count()); }

  // Returns the clusters with the best centers, and the costs around those. `storage` is empty, or the means of an
  // earlier result, whose memory is reused.
  [[nodiscard]] Float64Moments compute_best_centers(Float64Matrix storage = {}) const;

  // Returns what a center of unit length adds to the cost of a cluster with `weight` and the mean get_mean(column), or
  // 0 under Euclidean distance.
  [[nodiscard]] double compute_normalization_cost(double weight, const auto& get_mean) const {
    if (!is_cosine_) return 0;
    double squared_norm = 0;
    for (std::size_t column = 0; column < rows_.points.dimension; ++column)
      squared_norm += get_mean(column) * get_mean(column);
    const double distance = 1 - std::sqrt(squared_norm);
    return weight * distance * distance;
  }
  [[nodiscard]] double get_normalization_cost(std::size_t cluster) const { return normalization_costs_[cluster]; }

  // Normalizes a center of `cluster` under cosine distance. Then rounds it to float32, unless that adds to the cost.
  void round_cluster_center(std::size_t cluster, std::span<double> center) const;

 private:
  // Returns false if all rows of the cluster must be read.
  bool try_update_moments(std::size_t cluster, std::span<const std::size_t> previous_rows, const Assignment& assignment,
                          std::span<const double> center);
  void store_moments(std::size_t cluster, const RowMoments& moments, std::span<const double> center);

  WeightedView rows_;
  std::shared_ptr<const std::vector<double>> sorted_weights_;
  bool is_cosine_;
  NearestCenterTracker tracker_;
  std::optional<ClusterRows> members_;
  std::vector<std::uint8_t> has_changed_;
  Float64Moments clusters_;
  std::vector<double> normalization_costs_;
  double mean_weight_ = 0;
  double cost_ = 0;
};

}  // namespace coreset
