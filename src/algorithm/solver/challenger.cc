#include "algorithm/solver/challenger.h"

#include <algorithm>
#include <array>
#include <functional>
#include <limits>
#include <numeric>
#include <utility>
#include <vector>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/solver/coreset_solver.h"
#include "algorithm/solver/cost_comparison.h"
#include "algorithm/solver/cost_profile.h"
#include "algorithm/solver/solver_seeding.h"
#include "algorithm/solver/solver_starts.h"
#include "base/matrix_operations.h"
#include "base/parallel.h"

namespace coreset {
namespace {

struct SampleSize {
  std::size_t rows_per_center;
  std::size_t min_row_count;
};

constexpr SampleSize kProfileSize{32, 131072};
constexpr SampleSize kSearchSize{16, 32768};
// A change fills the newest quarter of the weight while it is too small a share of all rows to matter.
constexpr double kEndAge = 0.25;

constexpr std::size_t kMaxBlockCount = 4;
// The newest quarter of the coreset has too few rows to show structure inside a segment.
constexpr double kBlockEndAge = 0.5;
// The blocks' sample has as many rows per center as kBlockSampleWork allows. Too few show no more than the short
// search.
constexpr std::size_t kMinBlockRowsPerCenter = 128;
constexpr std::size_t kMaxBlockRowsPerCenter = 384;
constexpr std::size_t kBlockSampleWork = 40'000'000;
// A block's solution overfits its rows by about 0.4% more than the warm centers, so this gain suffices,
constexpr double kMinBlockGain = 0.002;
// if it exceeds this many standard errors.
constexpr double kMinErrorMultiple = 2;

// An outlier is a certain row with this fraction of the mean cluster cost.
constexpr double kMinOutlierCost = 0.05;
// Of the total cost.
constexpr double kMinOutlierGain = 0.005;
constexpr std::size_t kPerturbationRoundCount = 6;

// Of the slices with `weight_share` of the weight.
double choose_fraction(const CoresetSampler& sampler, SampleSize size, std::size_t k, double weight_share) {
  return choose_sample_fraction(static_cast<std::uint64_t>(weight_share * static_cast<double>(sampler.get_row_count())),
                                std::max(size.min_row_count, size.rows_per_center * k));
}

CoresetSample read_profile_sample(CoresetSampler& sampler, std::size_t k) {
  return sampler.read_rows({0, choose_fraction(sampler, kProfileSize, k, 1)});
}

CoresetSample select_rows(const CoresetSample& sample, RowRole role,
                          const std::function<bool(std::size_t row)>& is_selected = nullptr) {
  std::vector<std::size_t> row_indexes;
  CoresetSample selected;
  for (std::size_t row = 0; row < sample.roles.size(); ++row) {
    if (sample.roles[row] != role || (is_selected && !is_selected(row))) continue;
    row_indexes.push_back(row);
    selected.rows.weights.push_back(sample.rows.weights[row]);
  }
  selected.rows.points = gather_rows(sample.rows.points, row_indexes);
  selected.roles.assign(row_indexes.size(), role);
  return selected;
}

std::vector<std::size_t> list_used_clusters(const Float64Moments& clusters) {
  std::vector<std::size_t> used_clusters;
  for (std::size_t cluster = 0; cluster < clusters.weights.size(); ++cluster) {
    if (clusters.weights[cluster] > 0) used_clusters.push_back(cluster);
  }
  return used_clusters;
}

// Returns the means of the non-empty clusters.
Float64Matrix refit_centers(WeightedView rows, Float64MatrixView centers, bool is_cosine) {
  Clustering clustering(rows, is_cosine);
  clustering.update(centers);
  const Float64Moments clusters = clustering.compute_best_centers();
  return gather_rows<double>(clusters.means, list_used_clusters(clusters));
}

ValidatedCost measure_cost(const CoresetSample& validation, Float64MatrixView centers) {
  const CenterIndex index(centers, SearchAccuracy::kApproximate, {.row_count = validation.roles.size()});
  return sum_coreset_costs(validation, index.find_nearest(validation.rows.points));
}

// Both solutions are fitted to the same few rows, so that they have the same sampling error. Neither sees the certain
// rows or has the centers that serve only those: the centers of older outliers would be a gain that all rows do not
// offer.
bool does_short_search_win(CoresetSampler& sampler, const SolverOptions& options, Float64MatrixView warm_centers) {
  CoresetSample sample = sampler.read_rows({0, choose_fraction(sampler, kSearchSize, options.k, kEndAge), kEndAge});
  const CoresetSample validation = select_rows(sample, RowRole::kValidation);
  const WeightedPoints rows = select_rows(sample, RowRole::kTraining).rows;
  const bool is_mostly_certain = 2 * rows.weights.size() < std::exchange(sample, {}).roles.size();
  if (is_mostly_certain || validation.roles.empty() ||
      list_distinct_rows(rows.points, options.k + 1).get_row_count() <= options.k)
    return true;

  const Float64Matrix refitted_centers = refit_centers(rows, warm_centers, options.is_cosine);
  const std::size_t k = refitted_centers.get_row_count();
  RandomStream random{options.seed, sampler.get_row_count()};
  Solution seeds{.clusters = {.means = resize_centers(seed_centers_greedily(rows, k, /*trial_count=*/2, random), k)}};
  const Solution cold =
      LocalSearch(rows, std::move(seeds), random, options.is_cosine).relocate_centers().get_solution();
  return compare_costs(measure_cost(validation, refitted_centers), measure_cost(validation, cold.clusters.means))
      .is_rival_better();
}

// Returns up to kMaxBlockCount disjoint blocks of center indexes. Each grows from a random center by single linkage, so
// that it completes one group of close centers before it enters another.
std::vector<std::vector<std::size_t>> choose_blocks(Float64MatrixView centers, RandomStream random) {
  std::vector<std::size_t> unused(centers.row_count);
  std::ranges::iota(unused, 0);
  std::vector<std::vector<std::size_t>> blocks;
  while (blocks.size() < kMaxBlockCount && !unused.empty()) {
    std::vector<std::size_t>& block = blocks.emplace_back();
    std::vector<double> distances(centers.row_count, std::numeric_limits<double>::infinity());
    distances[unused[random.draw_index(unused.size())]] = 0;
    while (block.size() < kMaxSummaryK && !unused.empty()) {
      const auto nearest = std::ranges::min_element(unused, {}, [&](std::size_t center) { return distances[center]; });
      const std::span<const double> added = centers.get_row(block.emplace_back(*nearest));
      unused.erase(nearest);
      for (const std::size_t center : unused)
        distances[center] = std::min(distances[center], compute_float64_cost(centers.get_row(center), added));
    }
  }
  return blocks;
}

// Runs the whole solver on the newest rows of a few blocks of neighboring clusters.
bool does_block_search_win(CoresetSampler& sampler, const SolverOptions& options, Float64MatrixView warm_centers) {
  const std::size_t row_count = std::min(kMaxBlockRowsPerCenter * options.k,
                                         kBlockSampleWork / estimate_search_work(1, warm_centers.dimension, 1));
  if (row_count < kMinBlockRowsPerCenter * options.k) return false;
  const CoresetSample sample =
      sampler.read_rows({0, choose_fraction(sampler, {0, row_count}, options.k, kBlockEndAge), kBlockEndAge});
  const Assignment assignment =
      CenterIndex(warm_centers, SearchAccuracy::kApproximate).find_nearest(sample.rows.points);
  const auto blocks = choose_blocks(warm_centers, {options.seed, sampler.get_row_count()});
  std::vector<std::array<ValidatedCost, 2>> costs(blocks.size());
  run_parallel(blocks.size(), [&](std::size_t block) {
    const auto is_in_block = [&](std::size_t row) {
      return std::ranges::contains(blocks[block], assignment.labels[row]);
    };
    const CoresetSample validation = select_rows(sample, RowRole::kValidation, is_in_block);
    const WeightedPoints rows = select_rows(sample, RowRole::kTraining, is_in_block).rows;
    if (validation.roles.empty() || rows.weights.empty()) return;
    const Float64Matrix refitted =
        refit_centers(rows, gather_rows<double>(warm_centers, blocks[block]), options.is_cosine);
    const Solution cold =
        solve_kmeans(rows, {.k = refitted.get_row_count(), .seed = options.seed, .is_cosine = options.is_cosine});
    costs[block] = {measure_cost(validation, refitted), measure_cost(validation, cold.clusters.means)};
  });
  ValidatedCost warm_cost;
  ValidatedCost cold_cost;
  for (const auto& [warm, cold] : costs) {
    warm_cost.add_part(warm);
    cold_cost.add_part(cold);
  }
  const CostComparison comparison = compare_costs(warm_cost, cold_cost);
  return comparison.gain > std::max(kMinBlockGain, kMinErrorMultiple * comparison.standard_error);
}

// Perturbs the centers on the outliers and one mean for the other rows of each cluster. Better groups of outliers take
// moves that lose at first, which a warm start lacks. Such a summary has few rows, and no sampling error to fit.
bool does_outlier_search_win(const CoresetSample& sample, const SolverOptions& options,
                             Float64MatrixView warm_centers) {
  const auto& [points, weights] = sample.rows;
  const Assignment assignment = CenterIndex(warm_centers, SearchAccuracy::kApproximate).find_nearest(points);
  const double cost = std::inner_product(weights.begin(), weights.end(), assignment.costs.begin(), 0.0);
  const double min_outlier_cost = kMinOutlierCost * cost / static_cast<double>(options.k);
  Assignment groups = assignment;
  std::vector<std::size_t> group_centers(warm_centers.row_count);
  std::ranges::iota(group_centers, 0);
  double outlier_cost = 0;
  for (std::size_t row = 0; row < weights.size(); ++row) {
    const double row_cost = weights[row] * assignment.costs[row];
    if (sample.roles[row] != RowRole::kCertain || row_cost <= min_outlier_cost) continue;
    groups.labels[row] = group_centers.size();
    group_centers.push_back(assignment.labels[row]);
    outlier_cost += row_cost;
  }
  if (outlier_cost <= kMinOutlierGain * cost) return false;

  const Float64Moments moments =
      compute_cluster_moments(points, weights, groups, gather_rows<double>(warm_centers, group_centers));
  const std::vector<std::size_t> used_groups = list_used_clusters(moments);
  WeightedPoints summary{convert_matrix<float>(gather_rows<double>(moments.means, used_groups).get_view()), {}};
  for (const std::size_t group : used_groups) summary.weights.push_back(moments.weights[group]);
  LocalSearch search(summary, {.clusters = {.means = Float64Matrix(warm_centers)}}, {options.seed}, options.is_cosine);
  const double warm_cost = search.get_cost();
  const double gain = warm_cost - search.relocate_centers().repeat_perturbation(kPerturbationRoundCount).get_cost();
  return gain > kMinOutlierGain * cost;
}

}  // namespace

proto::ChallengerBaseline measure_baseline(CoresetSampler& sampler, const RefinedCenters& clusters) {
  const Matrix centers = convert_matrix<float>(clusters.centers.get_view());
  proto::ChallengerBaseline baseline;
  baseline.set_centers(view_bytes(centers.get_view().get_values()));
  baseline.set_cost(clusters.estimated_cost);
  *baseline.mutable_profile() =
      measure_cost_profile(read_profile_sample(sampler, centers.get_row_count()).rows, centers);
  return baseline;
}

bool challenge_centers(CoresetSampler& sampler, const SolverOptions& options, const proto::ChallengerBaseline& baseline,
                       Float64MatrixView warm_centers) {
  const Matrix centers = parse_matrix(baseline.centers(), warm_centers.dimension, "challenger baseline");
  if (const CoresetSample sample = read_profile_sample(sampler, centers.get_row_count());
      has_profile_changed(baseline.profile(), measure_cost_profile(sample.rows, centers)) ||
      does_outlier_search_win(sample, options, warm_centers))
    return true;
  return does_short_search_win(sampler, options, warm_centers) || does_block_search_win(sampler, options, warm_centers);
}

}  // namespace coreset
