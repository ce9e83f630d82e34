#include "algorithm/solver/local_search.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/solver/boundary_moves.h"
#include "algorithm/solver/solver_relocation.h"
#include "base/parallel.h"

namespace coreset {
namespace {

// A center moves this fraction beyond its mean while its cluster drifts, which shortens Lloyd's slow tail.
constexpr double kOverRelaxation = 0.7;
// Lloyd's iteration has converged when it changes the cost by less than this fraction.
constexpr double kCostTolerance = 2e-5;
constexpr std::size_t kRoundIterationCount = 2;
constexpr std::size_t kMaxRoundCount = 12;
// A round has stalled if it lowers the cost by less than this fraction.
constexpr double kMinRoundGain = 2e-3;
// Each iteration repairs the labels that earlier ones missed, so half of the tracker's default suffices.
constexpr std::size_t kSearchedCentersPerRow = LocalSearch::kMaxFewCenterCount / 2;
// A cluster splits once per round, so after a split that gains this multiple of the mean cluster cost, a separated
// cluster may still lack a center.
constexpr double kLargeSplitGain = 3;
constexpr double kInitialLossFactor = 0.3;
// A perturbation has stalled if it gains less than this fraction of the cost,
constexpr double kMinPerturbationGain = 5e-4;
// or of the centers' sampling error, which is about k / row_count of the cost. Smaller gains mostly fit the sample.
constexpr double kMinSamplingErrorShare = 0.05;
// With many centers, repulsion lets the rounds fit the sample faster. These shares then apply to a perturbation and to
// a round.
constexpr double kMinRepelledPerturbationShare = 0.4;
constexpr double kMinRepelledRoundShare = 0.2;
constexpr double kInitialRepulsion = 6;
// Of the first iteration of a round.
constexpr double kRoundRepulsion = 2;
// Repulsion counts at most this share of a cluster's weight for a row, so that it does not dissolve small clusters.
constexpr double kMaxRepelledShare = 0.02;
constexpr std::size_t kPrefetchRowCount = 4;

}  // namespace

LocalSearch::LocalSearch(WeightedView rows, Solution start, RandomStream random, bool is_cosine)
    : is_cosine_(is_cosine),
      clustering_(rows, is_cosine, kSearchedCentersPerRow,
                  choose_search_accuracy(start.clusters.means.get_row_count(), rows.points.dimension)),
      random_(random),
      centers_(std::move(start.clusters.means)),
      best_{.iteration_count = start.iteration_count, .relocation_count = start.relocation_count} {
  for (std::size_t center = 0; is_cosine && center < centers_.get_row_count(); ++center)
    normalize_center(centers_.get_row(center));
  clustering_.assign_rows(centers_);
  // A search of all rows is fastest in their stored order.
  if (has_many_centers()) clustering_.sort_rows();
  move_centers(clustering_.get_tracker().get_assignment());
}

LocalSearch& LocalSearch::run_iterations(std::size_t max_iteration_count) {
  for (std::size_t iteration = 0; iteration < max_iteration_count && !has_converged_; ++iteration)
    move_centers(clustering_.assign_rows(centers_));
  return *this;
}

LocalSearch& LocalSearch::relocate_centers() {
  const double min_gain =
      std::max(kMinRoundGain, has_many_centers() ? kMinRepelledRoundShare * estimate_sampling_error() : 0);
  for (std::size_t round = 0; round < kMaxRoundCount; ++round) {
    const double previous_cost = clustering_.get_cost();
    if (!run_round(/*loss_factor=*/1)) break;
    if (clustering_.get_cost() > previous_cost * (1 - min_gain) && !has_large_split_) break;
  }
  return *this;
}

LocalSearch& LocalSearch::perturb_centers(std::size_t round_count) {
  for (std::size_t round = 1; round <= round_count; ++round) {
    if (!run_round(std::lerp(kInitialLossFactor, 1, static_cast<double>(round) / static_cast<double>(round_count))))
      break;
  }
  return *this;
}

bool LocalSearch::try_perturbation(std::size_t round_count) {
  const double error_share = has_many_centers() ? kMinRepelledPerturbationShare : kMinSamplingErrorShare;
  const double min_gain = std::max(kMinPerturbationGain, error_share * estimate_sampling_error());
  // Annealing may have ended above the best cost, and the first perturbation starts from there.
  const double previous_cost = perturbation_count_++ == 0 ? clustering_.get_cost() : best_.cost;
  perturb_centers(round_count);
  return best_.cost < previous_cost * (1 - min_gain) && perturbation_count_ < kMaxRoundCount;
}

LocalSearch& LocalSearch::anneal_centers(std::size_t iteration_count) {
  if (centers_.get_row_count() == 1) return *this;
  Assignment assignment = clustering_.get_tracker().get_assignment();
  for (std::size_t iteration = 0; iteration < iteration_count; ++iteration) {
    const double progress = static_cast<double>(iteration) / static_cast<double>(iteration_count);
    reassign_with_repulsion(std::lerp(kInitialRepulsion, 1, progress), assignment);
    move_centers(assignment);
  }
  has_converged_ = false;
  return *this;
}

LocalSearch& LocalSearch::move_boundaries() {
  for (std::size_t round = 0; round < kMaxRoundCount; ++round) {
    // The moves start from the best solution, and overshooting could undo them.
    centers_ = best_.clusters.means;
    Assignment assignment = clustering_.assign_rows(centers_);
    clustering_.measure_clusters(assignment, centers_);
    const double previous_cost = best_.cost;
    if (!move_boundary_rows(clustering_, assignment)) break;
    move_centers(assignment);
    if (best_.cost >= previous_cost) break;
  }
  return *this;
}

bool LocalSearch::has_many_centers() const { return centers_.get_row_count() > kMaxFewCenterCount; }

double LocalSearch::estimate_sampling_error() const {
  return static_cast<double>(centers_.get_row_count()) / static_cast<double>(clustering_.get_rows().weights.size());
}

bool LocalSearch::run_round(double loss_factor) {
  std::vector<RelocationEstimate> estimates = estimate_relocations(clustering_, random_.draw_bits());
  const std::size_t relocation_count =
      apply_relocations(clustering_, estimates, {.loss_factor = loss_factor}, centers_).size();
  best_.relocation_count += relocation_count;
  const double max_gain = std::ranges::max_element(estimates, {}, &RelocationEstimate::split_gain)->split_gain;
  run_parallel(centers_.get_row_count(), [&](std::size_t cluster) {
    clustering_.round_cluster_center(cluster, centers_.get_row(cluster));
    // Freeing all split centers on one thread would take a tenth of the round.
    estimates[cluster] = {};
  });
  has_large_split_ = relocation_count > 0 && max_gain > kLargeSplitGain * clustering_.get_mean_cluster_cost();
  if (relocation_count == 0 && has_converged_) return false;
  has_converged_ = false;
  if (has_many_centers()) {
    Assignment assignment = clustering_.get_tracker().get_assignment();
    reassign_with_repulsion(kRoundRepulsion, assignment);
    move_centers(assignment);
    // The estimates need each row in the cluster of its nearest center.
    move_centers(clustering_.assign_rows(centers_));
  } else {
    run_iterations(kRoundIterationCount);
  }
  return true;
}

// Moves a row that would stay in its cluster to its second center, if that is nearer after the repulsion.
void LocalSearch::reassign_with_repulsion(double repulsion, Assignment& assignment) {
  const Assignment& nearest = clustering_.assign_rows(centers_);
  const NearestCenterTracker& tracker = clustering_.get_tracker();
  const std::span<const double> weights = clustering_.get_rows().weights;
  run_parallel_blocks(weights.size(), 1024, [&](std::size_t begin, std::size_t end) {
    for (std::size_t row = begin; row < end; ++row) {
      tracker.prefetch_second_cost(row + kPrefetchRowCount);
      const std::uint32_t cluster = std::exchange(assignment.labels[row], nearest.labels[row]);
      assignment.costs[row] = nearest.costs[row];
      if (nearest.labels[row] != cluster) continue;
      const double share = std::min(weights[row] / clustering_.get_clusters().weights[cluster], kMaxRepelledShare);
      const float second_cost = tracker.compute_second_cost(row);
      if (second_cost < assignment.costs[row] * (1 + 2 * repulsion * share)) {
        assignment.labels[row] = tracker.get_second_center(row);
        assignment.costs[row] = second_cost;
      }
    }
  });
}

void LocalSearch::move_centers(const Assignment& assignment) {
  std::vector<double> previous_weights = clustering_.get_clusters().weights;
  previous_weights.resize(centers_.get_row_count());
  const double previous_cost = clustering_.get_cost();
  clustering_.measure_clusters(assignment, centers_);
  const Float64Moments& clusters = clustering_.get_clusters();
  has_converged_ = std::abs(clustering_.get_cost() - previous_cost) <= kCostTolerance * clustering_.get_cost();
  ++best_.iteration_count;
  if (clustering_.get_cost() < best_.cost) {
    best_.cost = clustering_.get_cost();
    best_.clusters = clustering_.compute_best_centers(std::move(best_.clusters.means));
  }
  run_parallel(centers_.get_row_count(), [&](std::size_t cluster) {
    const std::span<const double> mean = clusters.means.get_row(cluster);
    const double scale = is_cosine_ ? compute_norm(mean) : 1;
    // An unchanged cluster is at rest, and one that changed much has just been relocated or received rows.
    const double weight_change = std::abs(clusters.weights[cluster] - previous_weights[cluster]);
    const double overshoot = weight_change > 0 && weight_change < previous_weights[cluster] / 4 ? kOverRelaxation : 0;
    const std::span<double> center = centers_.get_row(cluster);
    for (std::size_t column = 0; column < center.size(); ++column)
      center[column] = mean[column] + overshoot * (mean[column] - scale * center[column]);
    clustering_.round_cluster_center(cluster, center);
  });
}

}  // namespace coreset
