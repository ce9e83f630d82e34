#include "algorithm/solver/warm_start.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>
#include <vector>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/solver/solver_relocation.h"
#include "base/parallel.h"

namespace coreset {
namespace {

// A change must gain this fraction of the mean cluster cost. Smaller moves are left to refinement, which has more rows.
constexpr double kMinChangeGain = 0.03;
// A move must also gain this multiple of its cluster's sampling noise.
constexpr double kMinNoiseMultiple = 4;
// Relocations wait until the moves of an iteration gain less than this fraction of the cost.
constexpr double kMaxSettledGain = 0.01;
// No relocations follow a round of them that gains less than this fraction of the cost, unless a cluster is empty.
constexpr double kMinRoundGain = 5e-4;
constexpr std::uint32_t kMaxIterationCount = 24;
constexpr std::size_t kBlockRowCount = 4096;

// Returns what `center` gains on the rows that an estimate for `cluster` ignores: those with two nearer centers.
double measure_distant_gain(const Clustering& clustering, std::size_t cluster, const CenterSet& center) {
  const auto [points, weights] = clustering.get_rows();
  const NearestCenterTracker& tracker = clustering.get_tracker();
  const Assignment& assignment = tracker.get_assignment();
  std::vector<double> gains(weights.size() / kBlockRowCount + 1);
  run_parallel_blocks(weights.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    double gain = 0;
    Matrix buffer = points.make_buffer();
    for (std::size_t row = begin; row < end; ++row) {
      if (assignment.labels[row] != cluster && tracker.get_second_center(row) != cluster)
        gain +=
            weights[row] * std::max(0.0F, assignment.costs[row] - center.compute_cost(points.read_row(row, buffer), 0));
    }
    gains[begin / kBlockRowCount] = gain;
  });
  return sum_values(gains);
}

Clustering make_clustering(WeightedView rows, const SolverOptions& options) {
  return Clustering(rows, options.is_cosine, NearestCenterTracker::kDefaultCentersPerRow,
                    choose_search_accuracy(options.k, rows.points.dimension));
}

// Frees `search`.
void start_clustering(Clustering& clustering, Float64MatrixView centers, std::optional<SearchResult>& search) {
  search ? clustering.start_from_search(centers, *search) : clustering.update(centers);
  search.reset();
}

class WarmSearch {
 public:
  WarmSearch(WarmSample training, WarmSample held_out, Float64MatrixView centers, const SolverOptions& options)
      : options_(options),
        training_(make_clustering(training.rows, options)),
        held_out_(make_clustering(held_out.rows, options)),
        centers_(resize_centers(centers, options.k)) {
    start_clustering(training_, centers_, training.search);
    start_clustering(held_out_, centers_, held_out.search);
  }

  Solution find_solution() {
    Solution solution;
    double previous_cost = std::numeric_limits<double>::infinity();
    for (bool has_changed = true; has_changed;) {
      if (solution.iteration_count > 0) {
        training_.update(centers_);
        held_out_.update(centers_);
      }
      if (++solution.iteration_count == kMaxIterationCount) break;
      if (move_centers() > kMaxSettledGain * training_.get_cost()) {
        estimates_.clear();
        continue;
      }
      const double gain = std::exchange(previous_cost, held_out_.get_cost()) - held_out_.get_cost();
      if (gain < kMinRoundGain * previous_cost && !has_empty_cluster()) break;
      const std::size_t relocation_count = relocate_centers(options_.seed + solution.iteration_count);
      solution.relocation_count += relocation_count;
      has_changed = relocation_count > 0;
    }
    solution.clusters = held_out_.compute_best_centers();
    solution.clusters.means = std::move(centers_);
    solution.cost = sum_values(solution.clusters.costs);
    return solution;
  }

 private:
  [[nodiscard]] double get_min_gain() const { return kMinChangeGain * training_.get_mean_cluster_cost(); }

  [[nodiscard]] bool has_empty_cluster() const {
    return !std::ranges::equal(training_.get_clusters().weights, held_out_.get_clusters().weights,
                               [](double weight, double held_out_weight) { return weight + held_out_weight > 0; });
  }

  void replace_center(std::size_t cluster, std::span<const double> mean) {
    const std::span<double> center = centers_.get_row(cluster);
    std::ranges::copy(mean, center.begin());
    training_.round_cluster_center(cluster, center);
  }

  // Returns, per cluster, the gain of moving its center to a mean at its row of `means`, or 0 if that is too small to
  // tell from noise.
  [[nodiscard]] std::vector<double> measure_gains(const Clustering& clustering, Float64MatrixView means) const {
    const std::vector<double> variances =
        sum_sampling_variances(clustering.get_rows().weights, clustering.get_tracker().get_assignment(), options_.k);
    std::vector<double> gains(options_.k);
    run_parallel(options_.k, [&](std::size_t cluster) {
      const double weight = clustering.get_clusters().weights[cluster];
      const double gain =
          weight * compute_mean_offset(means.get_row(cluster), centers_.get_row(cluster), options_.is_cosine);
      if (weight * (gain - get_min_gain()) > kMinNoiseMultiple * variances[cluster]) gains[cluster] = gain;
    });
    return gains;
  }

  // Returns the gain.
  double move_centers() {
    const std::vector<double> gains = measure_gains(training_, training_.get_clusters().means);
    const std::vector<double> held_out_gains = measure_gains(held_out_, held_out_.get_clusters().means);
    double total_gain = 0;
    for (std::size_t cluster = 0; cluster < options_.k; ++cluster) {
      if (gains[cluster] == 0 || held_out_gains[cluster] == 0) continue;
      replace_center(cluster, training_.get_clusters().means.get_row(cluster));
      total_gain += gains[cluster];
    }
    return total_gain;
  }

  // Returns the estimates with penalties for their sampling error, and for the labels that a relocation changes in
  // clusters above the mean weight.
  [[nodiscard]] std::vector<RelocationEstimate> add_penalties() const {
    const std::vector<double>& weights = training_.get_clusters().weights;
    const double mean_weight = sum_values(weights) / static_cast<double>(options_.k);
    const double relative_error =
        std::sqrt(static_cast<double>(options_.k) / static_cast<double>(training_.get_rows().weights.size()));
    std::vector<RelocationEstimate> estimates = estimates_;
    for (std::size_t cluster = 0; cluster < options_.k; ++cluster) {
      // A tight cluster with most of the weight would otherwise forgo several percent of the total cost.
      const double penalty = std::min(get_min_gain() * std::max(0.0, weights[cluster] / mean_weight - 1),
                                      kMinChangeGain * training_.get_clusters().costs[cluster]);
      RelocationEstimate& estimate = estimates[cluster];
      // A gain stays positive, so that the center of an empty cluster can always be relocated.
      estimate.split_gain = std::max(estimate.split_gain - penalty, 1e-6 * estimate.split_gain);
      // Among many clusters, both samples underestimate some loss, which thus counts with one standard error more. A
      // cluster of certain rows has the same weight in both, and no error.
      if (weights[cluster] != held_out_.get_clusters().weights[cluster]) estimate.removal_loss *= 1 + relative_error;
      estimate.removal_loss += penalty;
    }
    return estimates;
  }

  // A new group of rows may be scattered over many clusters. Only the best split counts it, so that it gets one center.
  void add_distant_gain(std::vector<RelocationEstimate>& estimates) const {
    const auto best = std::ranges::max_element(estimates, {}, &RelocationEstimate::split_gain);
    if (best->split_gain <= 0) return;
    const auto cluster = static_cast<std::size_t>(best - estimates.begin());
    const CenterSet center_set = make_split_center(training_, cluster, *best);
    best->split_gain += std::min(measure_distant_gain(training_, cluster, center_set),
                                 measure_distant_gain(held_out_, cluster, center_set));
  }

  std::size_t relocate_centers(std::uint64_t seed) {
    estimates_.resize(options_.k);
    update_confirmed_estimates(training_, held_out_, seed, estimates_);
    std::vector<RelocationEstimate> estimates = add_penalties();
    add_distant_gain(estimates);
    Float64Matrix means = centers_;
    const std::vector<std::uint32_t> removed_centers =
        apply_relocations(training_, estimates, {.min_gain = get_min_gain()}, means);
    // A cluster that only loses an outlier, or gains one, keeps its center.
    const std::vector<double> gains = measure_gains(training_, means);
    for (std::size_t cluster = 0; cluster < options_.k; ++cluster) {
      if (gains[cluster] > 0) replace_center(cluster, means.get_row(cluster));
    }
    for (const std::uint32_t cluster : removed_centers) replace_center(cluster, means.get_row(cluster));
    return removed_centers.size();
  }

  SolverOptions options_;
  Clustering training_;
  Clustering held_out_;
  Float64Matrix centers_;
  std::vector<RelocationEstimate> estimates_;
};

}  // namespace

std::optional<WarmSolution> try_warm_start(WarmSample training, WarmSample held_out, Float64MatrixView initial_centers,
                                           const SolverOptions& options) {
  const std::size_t k = options.k;
  if (held_out.rows.weights.empty() || count_distinct_rows(training.rows.points, k + 1) <= k) return std::nullopt;
  Solution warm = WarmSearch(std::move(training), std::move(held_out), initial_centers, options).find_solution();
  if (!are_centers_distinct(warm.clusters.means)) return std::nullopt;
  std::size_t changed_count = k;
  for (std::size_t center = 0; center < std::min(k, initial_centers.row_count); ++center)
    changed_count -= std::ranges::equal(initial_centers.get_row(center), warm.clusters.means.get_row(center)) ? 1 : 0;
  return WarmSolution{std::move(warm), 2 * changed_count <= k ? Mobility::kSignificant : Mobility::kAll};
}

}  // namespace coreset
