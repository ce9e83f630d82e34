#include "algorithm/solver.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <optional>
#include <unordered_set>
#include <utility>
#include <vector>

#include "algorithm/cluster_groups.h"
#include "algorithm/cluster_moments.h"
#include "algorithm/solver_relocation.h"
#include "algorithm/solver_seeding.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "base/random.h"
#include "kernels/distance.h"
#include "kernels/nearest_center.h"

namespace coreset {
namespace {

struct Schedule {
  std::size_t trial_count;
  // Each round is one relocation step and `round_iteration_count` Lloyd iterations.
  std::size_t round_count;
  std::size_t round_iteration_count;
  std::size_t final_iteration_count;
  std::size_t restart_count;
};

Schedule make_schedule([[maybe_unused]] MatrixView points, const SolverOptions& options) {
  if (options.effort == SolverEffort::kRough) {
    return {
        .trial_count = 2, .round_count = 2, .round_iteration_count = 1, .final_iteration_count = 0, .restart_count = 1};
  }
  return {
      .trial_count = 3, .round_count = 10, .round_iteration_count = 2, .final_iteration_count = 8, .restart_count = 1};
}

// Collects rows without duplicates. 0 and -0 are equal.
class DistinctRows {
 public:
  [[nodiscard]] std::size_t get_row_count() const { return rows_.size(); }

  void add_rows(MatrixView points, std::size_t max_row_count) {
    for (std::size_t row = 0; row < points.row_count && rows_.size() < max_row_count; ++row) {
      if (set_.insert(points.get_row(row)).second) rows_.push_back(points.get_row(row));
    }
  }

  [[nodiscard]] Matrix copy_rows(std::size_t dimension) const {
    Matrix result(rows_.size(), dimension);
    for (std::size_t row = 0; row < rows_.size(); ++row) std::ranges::copy(rows_[row], result.get_row(row).begin());
    return result;
  }

 private:
  using Row = std::span<const float>;
  struct RowHash {
    std::size_t operator()(Row row) const {
      normalized.resize(row.size());
      std::ranges::transform(row, normalized.begin(), [](float value) { return value + 0.0F; });
      return compute_checksum(normalized);
    }
    mutable std::vector<float> normalized;
  };
  struct RowEqual {
    bool operator()(Row first, Row second) const { return std::ranges::equal(first, second); }
  };

  std::unordered_set<Row, RowHash, RowEqual> set_;
  std::vector<Row> rows_;
};

struct Solution {
  Matrix centers;
  double cost = std::numeric_limits<double>::infinity();
};

// Lloyd's iteration with relocations.
class LocalSearch {
 public:
  LocalSearch(MatrixView points, std::span<const double> weights, RandomStream random)
      : points_(points), weights_(weights), random_(random), tracker_(points) {}

  Solution solve(std::size_t k, const Schedule& schedule) {
    centers_ = seed_centers_greedily(tracker_.get_rows(), weights_, k, schedule.trial_count, random_);
    if (k == 1 || centers_.get_row_count() < k) return {.centers = std::move(centers_), .cost = 0};
    moments_ = {.weights = std::vector<double>(k), .means = centers_, .costs = std::vector<double>(k)};
    run_iteration();
    for (std::size_t round = 0; round < schedule.round_count; ++round) {
      const double progress = static_cast<double>(round + 1) / static_cast<double>(schedule.round_count);
      relocate(1.0 + (1.0 - 1.0) * progress);
      for (std::size_t iteration = 0; iteration < schedule.round_iteration_count; ++iteration) run_iteration();
    }
    for (std::size_t iteration = 0; iteration < schedule.final_iteration_count; ++iteration) run_iteration();
    return std::move(best_);
  }

 private:
  void run_iteration() {
    const std::size_t k = centers_.get_row_count();
    const Assignment& assignment = tracker_.update(centers_);
    clusters_ = group_rows_by_label(assignment.labels, k);
    std::vector<double> costs(k);
    run_parallel(k, [&](std::size_t cluster) {
      const std::span<float> center = centers_.get_row(cluster);
      const std::span<float> mean = moments_.means.get_row(cluster);
      std::ranges::copy(center, mean.begin());
      const double previous_weight = moments_.weights[cluster];
      compute_moments_of_cluster(points_, weights_, assignment.costs, clusters_->get_items(cluster), cluster, moments_);
      const double shift_cost = moments_.weights[cluster] * compute_squared_distance(center, mean);
      costs[cluster] = moments_.costs[cluster] - shift_cost;
      const bool is_steady = previous_weight != moments_.weights[cluster] &&
                             std::abs(previous_weight - moments_.weights[cluster]) < 0.25 * previous_weight;
      const float extra = is_steady ? 0.0F : 0;
      for (std::size_t column = 0; column < center.size(); ++column)
        center[column] = mean[column] + extra * (mean[column] - center[column]);
    });
    const double cost = std::accumulate(costs.begin(), costs.end(), 0.0);
    if (cost < best_.cost) {
      best_.centers = moments_.means;
      best_.cost = cost;
    }
  }

  void relocate(double loss_factor) {
    const std::size_t k = centers_.get_row_count();
    const ClusteringView clustering{.points = points_, .weights = weights_, .tracker = tracker_, .moments = moments_};
    const std::uint64_t key = random_.draw_bits();
    std::vector<RelocationEstimate> estimates(k);
    run_parallel(k, [&](std::size_t cluster) {
      estimates[cluster] = estimate_relocation(clustering, cluster, clusters_->get_items(cluster), {key, cluster});
    });
    const std::size_t count = relocate_centers(estimates, loss_factor, centers_.get_mutable_view());
  }

  MatrixView points_;
  std::span<const double> weights_;
  RandomStream random_;
  NearestCenterTracker tracker_;
  Matrix centers_;
  std::optional<ClusterRows> clusters_;
  ClusterMoments moments_;
  Solution best_;
};

// Returns the weights times a power of two that brings the largest near 1, so that no weighted cost overflows.
std::vector<double> normalize_weights(std::span<const double> weights) {
  const double scale = std::ldexp(1.0, std::min(-std::ilogb(std::ranges::max(weights)), 1023));
  std::vector<double> normalized(weights.size());
  std::ranges::transform(weights, normalized.begin(), [&](double weight) { return weight * scale; });
  return normalized;
}

void check_problem(MatrixView points, std::span<const double> weights, std::size_t k) {
  check_argument(k > 0, "cannot solve k-means: k=0, expected at least 1");
  check_argument(points.row_count <= std::numeric_limits<std::uint32_t>::max(),
                 "cannot solve k-means: row_count={}, expected fewer than 2^32", points.row_count);
  check_argument(weights.size() == points.row_count, "cannot solve k-means: weight_count={}, expected row_count={}",
                 weights.size(), points.row_count);
  for (std::size_t row = 0; row < weights.size(); ++row) {
    check_argument(weights[row] > 0 && std::isfinite(weights[row]),
                   "cannot solve k-means: weight={} at row_index={}, expected a positive finite number", weights[row],
                   row);
  }
}

}  // namespace

Matrix solve_kmeans(MatrixView points, std::span<const double> weights, const SolverOptions& options) {
  check_problem(points, weights, options.k);
  DistinctRows distinct_rows;
  distinct_rows.add_rows(points, std::min(options.k, points.row_count) + 1);
  if (distinct_rows.get_row_count() <= options.k) return distinct_rows.copy_rows(points.dimension);

  const Schedule schedule = make_schedule(points, options);
  const std::vector<double> normalized_weights = normalize_weights(weights);
  std::vector<Solution> solutions(schedule.restart_count);
  run_parallel(solutions.size(), [&](std::size_t restart) {
    solutions[restart] = LocalSearch(points, normalized_weights, {options.seed, restart}).solve(options.k, schedule);
  });

  // Centers coincide, or are missing, only if float32 cannot resolve the distances between distinct rows.
  DistinctRows centers;
  centers.add_rows(std::ranges::min_element(solutions, {}, &Solution::cost)->centers, options.k);
  centers.add_rows(points, options.k);
  return centers.copy_rows(points.dimension);
}

}  // namespace coreset
