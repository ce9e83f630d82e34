#include "algorithm/solver/solver.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <unordered_set>
#include <utility>
#include <vector>

#include "algorithm/clusters/cluster_moments.h"
#include "algorithm/solver/boundary_moves.h"
#include "algorithm/solver/solver_search.h"
#include "algorithm/solver/solver_starts.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "base/random.h"
#include "base/value_scale.h"
#include "kernels/distance.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {
namespace {

// Seeding without greedy selection and a long schedule make the starts on a summary differ more.
constexpr SearchSchedule kSummarySchedule{.trial_count = 1,
                                          .round_count = 30,
                                          .round_iteration_count = 2,
                                          .initial_loss_factor = 0.3,
                                          .final_iteration_count = 5};

constexpr SearchSchedule kResumeSchedule{
    .round_count = 4, .round_iteration_count = 1, .initial_loss_factor = 1, .final_iteration_count = 1};

// A warm start relocates a center only for a gain, so that the others keep their rows.
constexpr SearchSchedule kWarmSchedule{
    .round_count = 10, .round_iteration_count = 2, .initial_loss_factor = 1, .final_iteration_count = 5};
// With more centers, the few boundaries that Lloyd's iteration leaves tied are a small part of the cost.
constexpr std::size_t kMaxBoundaryMoveK = 1024;

constexpr SearchSchedule kRoughSchedule{
    .trial_count = 2, .round_count = 3, .round_iteration_count = 1, .initial_loss_factor = 1};
constexpr SearchSchedule kFullSchedule{.trial_count = 2,
                                       .round_count = 10,
                                       .round_iteration_count = 2,
                                       .initial_loss_factor = 0.3,
                                       .final_iteration_count = 5};
constexpr SearchSchedule kGrownSchedule{.round_count = 2, .round_iteration_count = 2, .initial_loss_factor = 1};
constexpr SearchSchedule kAnnealingSchedule{.annealing_iteration_count = 20,
                                            .initial_repulsion = 6,
                                            .round_count = 2,
                                            .round_iteration_count = 2,
                                            .initial_loss_factor = 1,
                                            .final_iteration_count = 2};

// A row is near a boundary if its second center costs less than this multiple of its own.
constexpr float kBoundaryCostRatio = 1.5F;
// Clusters are unseparated if such rows have more than this share of the cost. They then have many poor local optima.
constexpr double kMaxSeparatedBoundaryShare = 0.7;
// With more centers the solver is much of a job's time, and Lloyd's iteration on all rows misses the same optima.
constexpr std::size_t kMaxAnnealedK = 2048;
// Annealing gains little if a row barely attracts its center. It runs within either of these limits.
constexpr std::size_t kMaxAnnealedRowsPerCenter = 1000;
constexpr std::size_t kMaxAnnealedRowCount = 65536;
// Beyond them, grown centers are improved only if one iteration brings their cost below this multiple of the best.
constexpr double kMaxGrownCostRatio = 1.001;

// Small problems are solved several times, up to about 0.2 s of CPU time.
constexpr std::size_t kRestartWork = 2'500'000;
constexpr std::size_t kMaxRestartCount = 8;

constexpr std::size_t kMaxSummaryStartCount = 64;
// Keeps the time of those starts proportional to the row count.
constexpr std::size_t kRowsPerSummaryStart = 32;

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

Solution solve_from_summary(MatrixView points, std::span<const double> weights, std::size_t k, RandomStream random) {
  const std::size_t start_count = std::min(kMaxSummaryStartCount, points.row_count / kRowsPerSummaryStart);
  const auto solve = [&](MatrixView means, std::span<const double> mean_weights, RandomStream start_random) {
    return solve_from_seeds(means, mean_weights, k, kSummarySchedule, start_random);
  };
  const Matrix centers = search_summary(points, weights, start_count, solve, random);
  return improve_centers(points, weights, pad_centers(centers, k), kWarmSchedule, random);
}

// The number of starts depends on the problem's shape alone, so that the result is reproducible.
Solution solve_from_scratch(MatrixView points, std::span<const double> weights, std::size_t k, std::uint64_t seed) {
  const std::size_t work = points.row_count * (points.dimension + 96) * (1 + k / 256);
  const std::size_t restart_count = std::clamp<std::size_t>(kRestartWork / work, 1, kMaxRestartCount);
  const bool uses_summary = k > 1 && k <= kMaxSummaryK && points.row_count >= kRowsPerSummaryStart;
  std::vector<Solution> solutions(restart_count + (uses_summary ? 1 : 0));
  run_parallel(solutions.size(), [&](std::size_t restart) {
    solutions[restart] = restart < restart_count ? solve_from_seeds(points, weights, k, kFullSchedule, {seed, restart})
                                                 : solve_from_summary(points, weights, k, {seed, restart});
  });
  return std::move(*std::ranges::min_element(solutions, {}, &Solution::cost));
}

// `centers` has at least two rows.
bool has_separated_clusters(MatrixView points, std::span<const double> weights, MatrixView centers) {
  NearestCenterTracker tracker(points);
  const Buffer<float>& costs = tracker.assign(centers).costs;
  std::vector<float> boundary_costs(points.row_count);
  run_parallel_blocks(points.row_count, 1024, [&](std::size_t begin, std::size_t end) {
    for (std::size_t row = begin; row < end; ++row) {
      const float second_cost =
          compute_squared_distance(points.get_row(row), centers.get_row(tracker.get_second_center(row)));
      if (second_cost < kBoundaryCostRatio * costs[row]) boundary_costs[row] = costs[row];
    }
  });
  return std::inner_product(weights.begin(), weights.end(), boundary_costs.begin(), 0.0) <=
         kMaxSeparatedBoundaryShare * std::inner_product(weights.begin(), weights.end(), costs.begin(), 0.0);
}

// Where clusters are unseparated, also tries grown centers and anneals the better solution. That triples the time, so a
// large problem is not annealed, and usually gets only one more iteration on all rows.
Solution escape_local_optimum(MatrixView points, std::span<const double> weights, Solution best, RandomStream random) {
  const std::size_t k = best.clusters.means.get_row_count();
  if (best.cost == 0 || k > kMaxAnnealedK) return best;
  const auto try_centers = [&](Matrix centers, const SearchSchedule& schedule) {
    Solution solution = improve_centers(points, weights, std::move(centers), schedule, random);
    if (solution.cost < best.cost) best = std::move(solution);
  };
  if (points.row_count <= std::max(kMaxAnnealedRowCount, kMaxAnnealedRowsPerCenter * k)) {
    if (has_separated_clusters(points, weights, best.clusters.means)) return best;
    try_centers(grow_centers(points, weights, k, random), kGrownSchedule);
    try_centers(best.clusters.means, kAnnealingSchedule);
    return best;
  }
  const WeightedPoints sample = draw_subsample(points, weights, kMaxAnnealedRowCount, random);
  if (has_separated_clusters(sample.points, sample.weights, best.clusters.means)) return best;
  Solution grown = improve_centers(points, weights, grow_centers(points, weights, k, random), {}, random);
  if (grown.cost < kMaxGrownCostRatio * best.cost) try_centers(std::move(grown.clusters.means), kGrownSchedule);
  return best;
}

Solution find_best_solution(MatrixView points, std::span<const double> weights, const SolverOptions& options) {
  if (options.effort == SolverEffort::kRough)
    return solve_from_seeds(points, weights, options.k, kRoughSchedule, {options.seed, 0});
  Solution warm;
  if (options.initial_centers.row_count > 0 && options.k > 1) {
    const bool is_resumed = options.effort == SolverEffort::kResume;
    warm = improve_centers(points, weights, pad_centers(options.initial_centers, options.k),
                           is_resumed ? kResumeSchedule : kWarmSchedule, {options.seed, 0});
    if (is_resumed) return warm;
  }
  Solution cold = solve_from_scratch(points, weights, options.k, options.seed);
  // Annealing fits the sample more closely still, so the comparison precedes it.
  if (warm.cost <= cold.cost * (1 + kWarmCostTolerance)) return warm;
  return escape_local_optimum(points, weights, std::move(cold), {options.seed, kMaxRestartCount + 1});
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
  if (options.effort != SolverEffort::kRough && options.k <= kMaxBoundaryMoveK && best.weights.size() > 1)
    best = move_boundaries(points, scaled_weights, std::move(best));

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
