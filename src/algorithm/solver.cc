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
#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "base/random.h"
#include "base/value_scale.h"
#include "kernels/distance.h"
#include "kernels/nearest_center.h"

namespace coreset {
namespace {

// A center moves this fraction beyond its mean while its cluster drifts, which shortens Lloyd's slow tail.
constexpr float kOverRelaxation = 0.7F;
// Lloyd's iteration has converged when it changes the cost by less than this fraction.
constexpr double kCostTolerance = 2e-5;
// A cost that falls below this fraction when a center moves to its mean is lost in the difference's rounding error.
constexpr double kMinResolvedCostFraction = 0x1p-10;
// A round has stalled if it lowers the cost by less than this fraction.
constexpr double kMinRoundGain = 2e-3;
constexpr std::size_t kMinAnnealingRoundCount = 4;
// A cluster splits once per round, so after a split that gains this multiple of the mean cluster cost, a separated
// cluster may still lack a center. Extra rounds then follow the schedule.
constexpr double kLargeSplitGain = 3;
constexpr std::size_t kMaxExtraRoundCount = 6;

struct Schedule {
  // Seeding candidates per center.
  std::size_t trial_count;
  // Each round is one relocation step and up to `round_iteration_count` Lloyd iterations.
  std::size_t round_count;
  std::size_t round_iteration_count;
  // The loss_factor of relocate_centers() starts at 1. After a round stalls, it rises from this value to 1 in the last
  // round. Its estimates ignore that the neighbors adapt, so relocations that appear to lose often gain.
  double initial_loss_factor;
  std::size_t final_iteration_count;
  std::size_t restart_count;
  // See solve_from_summary().
  std::size_t summary_start_count;
};

// Seeding without greedy selection and a long schedule make the starts on a summary differ more.
constexpr Schedule kSummarySchedule{.trial_count = 1,
                                    .round_count = 30,
                                    .round_iteration_count = 2,
                                    .initial_loss_factor = 0.3,
                                    .final_iteration_count = 5};

constexpr Schedule kResumeSchedule{
    .round_count = 4, .round_iteration_count = 1, .initial_loss_factor = 1, .final_iteration_count = 1};

// A warm start relocates a center only for a gain, so that the others keep their rows.
constexpr Schedule kWarmSchedule{
    .round_count = 10, .round_iteration_count = 2, .initial_loss_factor = 1, .final_iteration_count = 5};
// The fraction by which the cost from a warm start may exceed the cost from scratch, which fits a sample more closely.
constexpr double kWarmCostTolerance = 0.005;

// With few centers the losses of a local optimum do not average out, and one start can end several percent above the
// best. Up to this k, the solver therefore makes further starts on a summary of the rows.
constexpr std::size_t kMaxSmallK = 32;
constexpr std::size_t kMaxSummaryStartCount = 64;
constexpr std::size_t kSummaryRowCount = 256;
// Keeps the time of those starts proportional to the row count.
constexpr std::size_t kRowsPerSummaryStart = 32;

// Depends on the problem's shape alone, so that the result is reproducible.
Schedule make_schedule(MatrixView points, const SolverOptions& options) {
  if (options.effort == SolverEffort::kRough) {
    return {.trial_count = 2,
            .round_count = 3,
            .round_iteration_count = 1,
            .initial_loss_factor = 1,
            .final_iteration_count = 0,
            .restart_count = 1};
  }
  // Small problems are solved several times, up to about 0.2 s of CPU time.
  constexpr std::size_t kRestartWork = 2'500'000;
  const std::size_t work = points.row_count * (points.dimension + 96) * (1 + options.k / 256);
  const std::size_t restart_count = std::clamp<std::size_t>(kRestartWork / work, 1, 8);
  return {.trial_count = 2,
          .round_count = 10,
          .round_iteration_count = 2,
          .initial_loss_factor = 0.3,
          .final_iteration_count = 5,
          .restart_count = restart_count,
          .summary_start_count = options.k > 1 && options.k <= kMaxSmallK
                                     ? std::min(kMaxSummaryStartCount, points.row_count / kRowsPerSummaryStart)
                                     : 0};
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
  ClusterMoments clusters;  // Only the means are set if no iteration ran.
  double cost = std::numeric_limits<double>::infinity();
};

// Lloyd's iteration with relocations.
class LocalSearch {
 public:
  LocalSearch(MatrixView points, std::span<const double> weights, RandomStream random)
      : points_(points), weights_(weights), random_(random), tracker_(points) {}

  Solution solve(std::size_t k, const Schedule& schedule) {
    Matrix centers = seed_centers_greedily(tracker_.get_rows(), weights_, k, schedule.trial_count, random_);
    if (k == 1 || centers.get_row_count() < k) return {.clusters = {.means = std::move(centers)}, .cost = 0};
    return improve(std::move(centers), schedule);
  }

  // `centers` has at least two rows.
  Solution improve(Matrix centers, const Schedule& schedule) {
    centers_ = std::move(centers);
    const std::size_t k = centers_.get_row_count();
    moments_ = {.weights = std::vector<double>(k), .means = centers_, .costs = std::vector<double>(k)};
    run_iterations(1);
    run_rounds(schedule);
    run_iterations(schedule.final_iteration_count);
    return std::move(best_);
  }

 private:
  void run_rounds(const Schedule& schedule) {
    // Rounds that accept losses start once the others gain little. They can end worse, and best_ then keeps the result.
    std::size_t round = 0;
    while (round < schedule.round_count) {
      const double previous_cost = cost_;
      ++round;
      if (!run_round(/*loss_factor=*/1, schedule) && schedule.initial_loss_factor == 1) return;
      const bool has_stalled = cost_ > previous_cost * (1 - kMinRoundGain);
      if (has_stalled && round + kMinAnnealingRoundCount <= schedule.round_count) break;
    }
    const std::size_t annealing_round_count = schedule.round_count - round;
    for (std::size_t step = 1; step <= annealing_round_count; ++step) {
      const double progress = static_cast<double>(step) / static_cast<double>(annealing_round_count);
      if (!run_round(schedule.initial_loss_factor + (1 - schedule.initial_loss_factor) * progress, schedule)) return;
    }
    for (std::size_t step = 0; step < kMaxExtraRoundCount && has_large_split_; ++step)
      run_round(/*loss_factor=*/1, schedule);
  }

  // Returns false if nothing was relocated and Lloyd's iteration has converged.
  bool run_round(double loss_factor, const Schedule& schedule) {
    if (relocate(loss_factor) == 0 && has_converged_) return false;
    has_converged_ = false;
    run_iterations(schedule.round_iteration_count);
    return true;
  }

  void run_iterations(std::size_t max_iteration_count) {
    const std::size_t k = centers_.get_row_count();
    for (std::size_t iteration = 0; iteration < max_iteration_count && !has_converged_; ++iteration) {
      const Assignment& assignment = tracker_.update(centers_);
      clusters_ = group_rows_by_label(assignment.labels, k);
      std::vector<double> costs(k);
      run_parallel(k, [&](std::size_t cluster) { costs[cluster] = move_center(cluster, assignment); });
      const double cost = std::accumulate(costs.begin(), costs.end(), 0.0);
      has_converged_ = std::abs(cost - cost_) <= kCostTolerance * cost;
      cost_ = cost;
      if (cost < best_.cost) best_ = {.clusters = {moments_.weights, moments_.means, std::move(costs)}, .cost = cost};
    }
  }

  // Returns the cluster's cost around its new mean.
  double move_center(std::size_t cluster, const Assignment& assignment) {
    const std::span<float> center = centers_.get_row(cluster);
    const std::span<float> mean = moments_.means.get_row(cluster);
    const double previous_weight = moments_.weights[cluster];
    std::ranges::copy(center, mean.begin());
    compute_moments_of_cluster(points_, weights_, assignment.costs, clusters_->get_items(cluster), cluster, moments_);
    double cost = moments_.costs[cluster] - moments_.weights[cluster] * compute_squared_distance(center, mean);
    if (cost < kMinResolvedCostFraction * moments_.costs[cluster]) {
      cost = 0;
      for (const std::size_t row : clusters_->get_items(cluster)) {
        cost += weights_[row] * compute_squared_distance(points_.get_row(row), mean);
      }
    }

    // An unchanged cluster is at rest, and one that changed much has just been relocated or received rows.
    const double weight_change = std::abs(moments_.weights[cluster] - previous_weight);
    const float overshoot = weight_change > 0 && weight_change < previous_weight / 4 ? kOverRelaxation : 0;
    for (std::size_t column = 0; column < center.size(); ++column) {
      center[column] = mean[column] + overshoot * (mean[column] - center[column]);
    }
    return cost;
  }

  std::size_t relocate(double loss_factor) {
    const std::size_t k = centers_.get_row_count();
    NearestCenterTracker mean_tracker(moments_.means);
    mean_tracker.assign(moments_.means);
    const ClusteringView clustering{
        .points = points_, .weights = weights_, .tracker = tracker_, .moments = moments_, .mean_tracker = mean_tracker};
    const std::uint64_t key = random_.draw_bits();
    std::vector<RelocationEstimate> estimates(k);
    run_parallel(k, [&](std::size_t cluster) {
      estimates[cluster] = estimate_relocation(clustering, cluster, clusters_->get_items(cluster), {key, cluster});
    });
    const std::size_t relocation_count = relocate_centers(estimates, loss_factor, centers_.get_mutable_view());
    const double max_gain = std::ranges::max_element(estimates, {}, &RelocationEstimate::split_gain)->split_gain;
    has_large_split_ = relocation_count > 0 && max_gain * static_cast<double>(k) > kLargeSplitGain * cost_;
    return relocation_count;
  }

  MatrixView points_;
  std::span<const double> weights_;
  RandomStream random_;
  NearestCenterTracker tracker_;
  Matrix centers_;
  std::optional<ClusterRows> clusters_;
  ClusterMoments moments_;
  double cost_ = std::numeric_limits<double>::infinity();
  bool has_converged_ = false;
  bool has_large_split_ = false;
  Solution best_;
};

std::vector<double> scale_weights(std::span<const double> weights, double scale) {
  std::vector<double> scaled(weights.size());
  std::ranges::transform(weights, scaled.begin(), [&](double weight) { return weight * scale; });
  return scaled;
}

ClusterMoments measure_clusters(MatrixView points, std::span<const double> weights, Matrix centers) {
  ClusterMoments clusters =
      compute_cluster_moments(points, weights, NearestCenterTracker(points).assign(centers), centers);
  clusters.means = std::move(centers);
  return clusters;
}

// Repeats the first center. The copies get no rows, so they are the first to be relocated.
Matrix pad_centers(MatrixView centers, std::size_t k) {
  std::vector<std::size_t> row_indexes(k, 0);
  std::ranges::iota(std::span(row_indexes).first(std::min(k, centers.row_count)), 0);
  return gather_rows(centers, row_indexes);
}

// Makes many starts on the means of a fine partition, and improves the best on all rows. Unlike a subsample, those
// means keep each cluster's weight exactly, so they rank nearly equal optima correctly.
Solution solve_from_summary(MatrixView points, std::span<const double> weights, std::size_t k, std::size_t start_count,
                            RandomStream random) {
  NearestCenterTracker tracker(points);
  const Matrix seeds = seed_centers_greedily(tracker.get_rows(), weights, kSummaryRowCount, /*trial_count=*/1, random);
  const ClusterMoments summary = compute_cluster_moments(points, weights, tracker.assign(seeds), seeds);
  const std::uint64_t key = random.draw_bits();
  std::vector<Solution> starts(start_count);
  run_parallel(starts.size(), [&](std::size_t start) {
    starts[start] = LocalSearch(summary.means, summary.weights, {key, start}).solve(k, kSummarySchedule);
  });
  const Solution& best = *std::ranges::min_element(starts, {}, &Solution::cost);
  return LocalSearch(points, weights, random).improve(pad_centers(best.clusters.means, k), kWarmSchedule);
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

Solution find_best_solution(MatrixView points, std::span<const double> weights, const SolverOptions& options) {
  const auto improve_initial_centers = [&](std::size_t stream, const Schedule& schedule) {
    return LocalSearch(points, weights, {options.seed, stream})
        .improve(pad_centers(options.initial_centers, options.k), schedule);
  };
  const bool has_initial_centers = options.initial_centers.row_count > 0 && options.k > 1;
  if (has_initial_centers && options.effort == SolverEffort::kResume)
    return improve_initial_centers(0, kResumeSchedule);

  const Schedule schedule = make_schedule(points, options);
  std::vector<Solution> solutions(schedule.restart_count + (schedule.summary_start_count > 0 ? 1 : 0));
  run_parallel(solutions.size(), [&](std::size_t restart) {
    const RandomStream random{options.seed, restart};
    solutions[restart] = restart < schedule.restart_count
                             ? LocalSearch(points, weights, random).solve(options.k, schedule)
                             : solve_from_summary(points, weights, options.k, schedule.summary_start_count, random);
  });
  Solution& best = *std::ranges::min_element(solutions, {}, &Solution::cost);
  if (has_initial_centers) {
    Solution warm = improve_initial_centers(solutions.size(), kWarmSchedule);
    if (warm.cost <= best.cost * (1 + kWarmCostTolerance)) return warm;
  }
  return std::move(best);
}

// Throws if the distances that underflowed may outweigh the others.
void check_underflow(MatrixView points, std::span<const double> weights, const ClusterMoments& clusters,
                     const SolverOptions& options) {
  const double min_cost = compute_min_resolved_cost(points.dimension);
  const double cost = std::accumulate(clusters.costs.begin(), clusters.costs.end(), 0.0);
  if (options.max_magnitude == 0 || cost >= min_cost * std::accumulate(weights.begin(), weights.end(), 0.0)) return;
  const Assignment assignment = find_nearest_centers(points, clusters.means);
  double underflow_weight = 0;
  for (std::size_t row = 0; row < points.row_count; ++row) {
    if (assignment.costs[row] < min_cost &&
        !std::ranges::equal(points.get_row(row), clusters.means.get_row(assignment.labels[row])))
      underflow_weight += weights[row];
  }
  if (cost < min_cost * underflow_weight) throw_underflow_error(options.max_magnitude, options.k);
}

}  // namespace

Matrix list_distinct_rows(MatrixView points, std::size_t max_row_count) {
  DistinctRows rows;
  rows.add_rows(points, max_row_count);
  return rows.copy_rows(points.dimension);
}

ClusterMoments solve_clusters(MatrixView points, std::span<const double> weights, const SolverOptions& options) {
  check_problem(points, weights, options.k);
  Matrix distinct_rows = list_distinct_rows(points, std::min(options.k, points.row_count) + 1);
  if (distinct_rows.get_row_count() <= options.k) return measure_clusters(points, weights, std::move(distinct_rows));

  // A power of two that brings the largest weight near 1, so that no weighted cost overflows.
  const double scale = std::ldexp(1.0, std::min(-std::ilogb(std::ranges::max(weights)), 1023));
  const std::vector<double> scaled_weights = scale_weights(weights, scale);
  ClusterMoments best = find_best_solution(points, scaled_weights, options).clusters;

  // Centers coincide, or are missing, only if float32 cannot resolve the distances between distinct rows.
  DistinctRows centers;
  centers.add_rows(best.means, options.k);
  if (centers.get_row_count() < options.k || best.weights.empty()) {
    centers.add_rows(points, options.k);
    best = measure_clusters(points, scaled_weights, centers.copy_rows(points.dimension));
  }
  check_underflow(points, scaled_weights, best, options);
  return {scale_weights(best.weights, 1 / scale), std::move(best.means), scale_weights(best.costs, 1 / scale)};
}

Matrix solve_kmeans(MatrixView points, std::span<const double> weights, const SolverOptions& options) {
  return solve_clusters(points, weights, options).means;
}

}  // namespace coreset
