#include "algorithm/solver/challenger.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <numeric>
#include <ranges>
#include <utility>
#include <vector>

#include "algorithm/solver/block_search.h"
#include "algorithm/solver/coreset_solver.h"
#include "algorithm/solver/cost_profile.h"
#include "algorithm/solver/row_relabeling.h"
#include "algorithm/solver/trial_search.h"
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

// An outlier is a certain row with this fraction of the mean cluster cost.
constexpr double kMinOutlierCost = 0.05;
// Of the total cost.
constexpr double kMinOutlierGain = 0.005;
constexpr std::size_t kPerturbationRoundCount = 6;

SampleRange choose_range(std::uint64_t coreset_row_count, SampleSize size, std::size_t k, double end_age = 1) {
  const auto slice_row_count = static_cast<std::uint64_t>(end_age * static_cast<double>(coreset_row_count));
  return {0, choose_sample_fraction(slice_row_count, std::max(size.min_row_count, size.rows_per_center * k)), end_age};
}

LabeledSample read_profile_sample(CoresetSampler& sampler, MatrixView centers) {
  return sampler.read_labeled_rows(choose_range(sampler.get_row_count(), kProfileSize, centers.row_count), centers);
}

// The baseline's centers were fitted to the certain rows of its night. Their successors have other clusters even if the
// distribution is the same, so only their total counts.
proto::CostProfile measure_sample_profile(const LabeledSample& sample, MatrixView centers) {
  Assignment assignment = sample.assignment;
  for (auto [label, role] : std::views::zip(assignment.labels, sample.roles))
    label = role == RowRole::kCertain ? kNoCenter : label;
  return measure_cost_profile(sample.rows, assignment, centers);
}

CoresetSample select_rows(const CoresetSample& sample, RowRole role) {
  std::vector<std::size_t> row_indexes;
  for (std::size_t row = 0; row < sample.roles.size(); ++row) {
    if (sample.roles[row] == role) row_indexes.push_back(row);
  }
  return sample.select_rows(row_indexes);
}

// Both solutions are fitted to the same few rows, so that they have the same sampling error. Neither sees the certain
// rows or has the centers that serve only those: the centers of older outliers would be a gain that all rows do not
// offer.
bool does_short_search_win(const CoresetSample& sample, const SolverOptions& options, Float64MatrixView warm_centers) {
  const CoresetSample validation = select_rows(sample, RowRole::kValidation);
  const WeightedRows rows = select_rows(sample, RowRole::kTraining).rows;
  const bool is_mostly_certain = 2 * rows.weights.size() < sample.roles.size();
  if (is_mostly_certain || validation.roles.empty() || count_distinct_rows(rows.points, options.k + 1) <= options.k)
    return true;

  const Float64Matrix refitted_centers = refit_centers(rows, warm_centers, options.is_cosine);
  const Solution cold = search_briefly(rows, refitted_centers.get_row_count(), {options.seed}, options.is_cosine);
  return compare_centers(validation, refitted_centers, cold.clusters.means).is_rival_better();
}

// Perturbs the centers on the outliers and one mean for the other rows of each cluster. Better groups of outliers take
// moves that lose at first, which a warm start lacks. Such a summary has few rows, and no sampling error to fit.
bool does_outlier_search_win(const LabeledSample& sample, MatrixView label_centers, const SolverOptions& options,
                             Float64MatrixView warm_centers) {
  const auto& [points, weights] = sample.rows;
  const Assignment assignment =
      RowRelabeler(warm_centers, list_center_checksums(label_centers)).label_rows(points, sample.assignment.labels, {});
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

std::optional<proto::ChallengerBaseline> measure_baseline(CoresetSampler& sampler, const SolverOptions& options,
                                                          const RefinedCenters& clusters) {
  const Matrix centers = convert_matrix<float>(clusters.centers.get_view());
  std::optional<proto::BlockBaseline> blocks = measure_block_baseline(sampler, options, centers);
  if (!blocks) return std::nullopt;
  proto::ChallengerBaseline baseline;
  *baseline.mutable_blocks() = *std::move(blocks);
  baseline.set_centers(view_bytes(centers.get_view().get_values()));
  baseline.set_cost(clusters.estimated_cost);
  const LabeledSample sample = read_profile_sample(sampler, centers);
  *baseline.mutable_profile() = measure_sample_profile(sample, centers);
  return baseline;
}

std::array<SampleRange, 2> list_labeled_ranges(std::uint64_t coreset_row_count,
                                               const proto::ChallengerBaseline& baseline) {
  return {choose_range(coreset_row_count, kProfileSize, baseline.blocks().block_indexes_size()),
          choose_block_range(coreset_row_count, baseline.blocks())};
}

bool challenge_centers(CoresetSampler& sampler, const SolverOptions& options, const proto::ChallengerBaseline& baseline,
                       Float64MatrixView warm_centers, const PairRunner& run_both) {
  const Matrix centers = parse_matrix(baseline.centers(), warm_centers.dimension, "challenger baseline");
  // Each test has serial phases, which the others fill. Only the blocks need the coreset's last parts.
  std::atomic<bool> is_challenged = false;
  const auto run_test = [&](const std::function<bool()>& test) {
    if (!is_challenged && test()) is_challenged = true;
  };
  run_both([&](std::size_t task) {
    if (task == 1) return run_test([&] { return have_blocks_changed(sampler, options, baseline.blocks(), centers); });
    const CoresetSample newest =
        sampler.read_rows(choose_range(sampler.get_row_count(), kSearchSize, options.k, kEndAge));
    const LabeledSample sample = read_profile_sample(sampler, centers);
    const std::array<std::function<bool()>, 3> tests{
        [&] { return has_profile_changed(baseline.profile(), measure_sample_profile(sample, centers)); },
        [&] { return does_outlier_search_win(sample, centers, options, warm_centers); },
        [&] { return does_short_search_win(newest, options, warm_centers); }};
    run_parallel(tests.size(), [&](std::size_t index) { run_test(tests[index]); });
  });
  return is_challenged;
}

}  // namespace coreset
