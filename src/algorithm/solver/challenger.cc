#include "algorithm/solver/challenger.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "algorithm/solver/coreset_solver.h"
#include "algorithm/solver/cost_comparison.h"
#include "algorithm/solver/cost_profile.h"
#include "algorithm/solver/solver_seeding.h"
#include "base/matrix_operations.h"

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

// Of the slices with `weight_share` of the weight.
double choose_fraction(const CoresetSampler& sampler, SampleSize size, std::size_t k, double weight_share) {
  return choose_sample_fraction(static_cast<std::uint64_t>(weight_share * static_cast<double>(sampler.get_row_count())),
                                std::max(size.min_row_count, size.rows_per_center * k));
}

proto::CostProfile measure_profile(CoresetSampler& sampler, MatrixView centers) {
  return measure_cost_profile(sampler.read_sample(0, choose_fraction(sampler, kProfileSize, centers.row_count, 1)),
                              centers);
}

CoresetSample select_rows(const CoresetSample& sample, RowRole role) {
  std::vector<std::size_t> row_indexes;
  CoresetSample selected;
  for (std::size_t row = 0; row < sample.roles.size(); ++row) {
    if (sample.roles[row] != role) continue;
    row_indexes.push_back(row);
    selected.rows.weights.push_back(sample.rows.weights[row]);
  }
  selected.rows.points = gather_rows(sample.rows.points, row_indexes);
  selected.roles.assign(row_indexes.size(), role);
  return selected;
}

// Returns the means of the non-empty clusters.
Float64Matrix refit_centers(WeightedView rows, Float64MatrixView centers, bool is_cosine) {
  Clustering clustering(rows, is_cosine);
  clustering.update(centers);
  const Float64Moments clusters = clustering.compute_best_centers();
  std::vector<std::size_t> used_clusters;
  for (std::size_t cluster = 0; cluster < centers.row_count; ++cluster) {
    if (clusters.weights[cluster] > 0) used_clusters.push_back(cluster);
  }
  return gather_rows<double>(clusters.means, used_clusters);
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

  const auto measure_cost = [&](Float64MatrixView centers) {
    const CenterIndex index(centers, SearchAccuracy::kApproximate, {.row_count = validation.roles.size()});
    return sum_coreset_costs(validation, index.find_nearest(validation.rows.points));
  };
  const Float64Matrix refitted_centers = refit_centers(rows, warm_centers, options.is_cosine);
  const std::size_t k = refitted_centers.get_row_count();
  RandomStream random{options.seed, sampler.get_row_count()};
  Solution seeds{.clusters = {.means = resize_centers(seed_centers_greedily(rows, k, /*trial_count=*/2, random), k)}};
  const Solution cold =
      LocalSearch(rows, std::move(seeds), random, options.is_cosine).relocate_centers().get_solution();
  return compare_costs(measure_cost(refitted_centers), measure_cost(cold.clusters.means)).is_rival_better();
}

}  // namespace

proto::ChallengerBaseline measure_baseline(CoresetSampler& sampler, const RefinedCenters& clusters) {
  const Matrix centers = convert_matrix<float>(clusters.centers.get_view());
  proto::ChallengerBaseline baseline;
  baseline.set_centers(view_bytes(centers.get_view().get_values()));
  baseline.set_cost(clusters.estimated_cost);
  *baseline.mutable_profile() = measure_profile(sampler, centers);
  return baseline;
}

bool challenge_centers(CoresetSampler& sampler, const SolverOptions& options, const proto::ChallengerBaseline& baseline,
                       Float64MatrixView warm_centers) {
  const Matrix centers = parse_matrix(baseline.centers(), warm_centers.dimension, "challenger baseline");
  return has_profile_changed(baseline.profile(), measure_profile(sampler, centers)) ||
         does_short_search_win(sampler, options, warm_centers);
}

}  // namespace coreset
