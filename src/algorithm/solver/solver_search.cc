#include "algorithm/solver/solver_search.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <utility>
#include <vector>

#include "algorithm/clusters/cluster_groups.h"
#include "algorithm/solver/solver_relocation.h"
#include "algorithm/solver/solver_seeding.h"
#include "base/parallel.h"
#include "kernels/distance.h"
#include "kernels/nearest/nearest_center.h"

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
constexpr std::size_t kMinLossRoundCount = 4;
// A cluster splits once per round, so after a split that gains this multiple of the mean cluster cost, a separated
// cluster may still lack a center. Extra rounds then follow the schedule.
constexpr double kLargeSplitGain = 3;
constexpr std::size_t kMaxExtraRoundCount = 6;
// Repulsion counts at most this share of a cluster's weight for a row, so that it does not dissolve small clusters.
constexpr double kMaxRepelledShare = 0.02;

class LocalSearch {
 public:
  LocalSearch(MatrixView points, std::span<const double> weights, RandomStream random)
      : points_(points), weights_(weights), random_(random), tracker_(points) {}

  Solution solve(std::size_t k, const SearchSchedule& schedule) {
    Matrix centers = seed_centers_greedily(tracker_.get_rows(), weights_, k, schedule.trial_count, random_);
    if (k == 1 || centers.get_row_count() < k) return {.clusters = {.means = std::move(centers)}, .cost = 0};
    return improve(std::move(centers), schedule);
  }

  // `centers` has at least two rows.
  Solution improve(Matrix centers, const SearchSchedule& schedule) {
    centers_ = std::move(centers);
    const std::size_t k = centers_.get_row_count();
    moments_ = {.weights = std::vector<double>(k), .means = centers_, .costs = std::vector<double>(k)};
    const Assignment& assignment = tracker_.update(centers_);
    move_centers(assignment);
    if (schedule.annealing_iteration_count > 0) run_annealing(schedule, assignment);
    has_converged_ = false;
    run_rounds(schedule);
    run_iterations(schedule.final_iteration_count);
    return std::move(best_);
  }

 private:
  void run_rounds(const SearchSchedule& schedule) {
    // Rounds that accept losses start once the others gain little. They can end worse, and best_ then keeps the result.
    std::size_t round = 0;
    while (round < schedule.round_count) {
      const double previous_cost = cost_;
      ++round;
      if (!run_round(/*loss_factor=*/1, schedule) && schedule.initial_loss_factor == 1) return;
      const bool has_stalled = cost_ > previous_cost * (1 - kMinRoundGain);
      if (has_stalled && round + kMinLossRoundCount <= schedule.round_count) break;
    }
    const std::size_t loss_round_count = schedule.round_count - round;
    for (std::size_t step = 1; step <= loss_round_count; ++step) {
      const double progress = static_cast<double>(step) / static_cast<double>(loss_round_count);
      if (!run_round(schedule.initial_loss_factor + (1 - schedule.initial_loss_factor) * progress, schedule)) return;
    }
    for (std::size_t step = 0; step < kMaxExtraRoundCount && has_large_split_; ++step)
      run_round(/*loss_factor=*/1, schedule);
  }

  // Returns false if nothing was relocated and Lloyd's iteration has converged.
  bool run_round(double loss_factor, const SearchSchedule& schedule) {
    if (relocate(loss_factor) == 0 && has_converged_) return false;
    has_converged_ = false;
    run_iterations(schedule.round_iteration_count);
    return true;
  }

  void run_iterations(std::size_t max_iteration_count) {
    for (std::size_t iteration = 0; iteration < max_iteration_count && !has_converged_; ++iteration)
      move_centers(tracker_.update(centers_));
  }

  void run_annealing(const SearchSchedule& schedule, Assignment assignment) {
    for (std::size_t iteration = 0; iteration < schedule.annealing_iteration_count; ++iteration) {
      const double progress = static_cast<double>(iteration) / static_cast<double>(schedule.annealing_iteration_count);
      reassign_with_repulsion(schedule.initial_repulsion + (1 - schedule.initial_repulsion) * progress, assignment);
      move_centers(assignment);
    }
  }

  // Moves a row that would stay in its cluster to its second center, if that is nearer after the repulsion.
  void reassign_with_repulsion(double repulsion, Assignment& assignment) {
    const Assignment& nearest = tracker_.update(centers_);
    run_parallel_blocks(points_.row_count, 1024, [&](std::size_t begin, std::size_t end) {
      for (std::size_t row = begin; row < end; ++row) {
        const std::uint32_t cluster = std::exchange(assignment.labels[row], nearest.labels[row]);
        assignment.costs[row] = nearest.costs[row];
        if (nearest.labels[row] != cluster) continue;
        const double share = std::min(weights_[row] / moments_.weights[cluster], kMaxRepelledShare);
        const std::uint32_t second_center = tracker_.get_second_center(row);
        const float second_cost = compute_squared_distance(points_.get_row(row), centers_.get_row(second_center));
        if (second_cost < assignment.costs[row] * (1 + 2 * repulsion * share)) {
          assignment.labels[row] = second_center;
          assignment.costs[row] = second_cost;
        }
      }
    });
  }

  void move_centers(const Assignment& assignment) {
    const std::size_t k = centers_.get_row_count();
    clusters_ = group_rows_by_label(assignment.labels, k);
    std::vector<double> costs(k);
    run_parallel(k, [&](std::size_t cluster) { costs[cluster] = move_center(cluster, assignment); });
    const double cost = std::accumulate(costs.begin(), costs.end(), 0.0);
    has_converged_ = std::abs(cost - cost_) <= kCostTolerance * cost;
    cost_ = cost;
    if (cost < best_.cost) best_ = {.clusters = {moments_.weights, moments_.means, std::move(costs)}, .cost = cost};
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

}  // namespace

Solution solve_from_seeds(MatrixView points, std::span<const double> weights, std::size_t k,
                          const SearchSchedule& schedule, RandomStream random) {
  return LocalSearch(points, weights, random).solve(k, schedule);
}

Solution improve_centers(MatrixView points, std::span<const double> weights, Matrix centers,
                         const SearchSchedule& schedule, RandomStream random) {
  return LocalSearch(points, weights, random).improve(std::move(centers), schedule);
}

}  // namespace coreset
