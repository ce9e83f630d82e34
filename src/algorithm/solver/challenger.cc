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

bool does_short_search_win(CoresetSampler& sampler, const SolverOptions& options, Float64MatrixView warm_centers) {
  CoresetSample sample = sampler.read_rows({0, choose_fraction(sampler, kSearchSize, options.k, kEndAge), kEndAge});
  std::vector<std::size_t> scored_indexes;
  CoresetSample scored;
  for (std::size_t row = 0; row < sample.roles.size(); ++row) {
    if (sample.roles[row] == RowRole::kTraining) continue;
    scored_indexes.push_back(row);
    scored.rows.weights.push_back(sample.rows.weights[row]);
    scored.roles.push_back(sample.roles[row]);
  }
  scored.rows.points = gather_rows(sample.rows.points, scored_indexes);
  const WeightedPoints rows = remove_validation_rows(std::move(sample));
  if (scored.roles.empty() || list_distinct_rows(rows.points, options.k + 1).get_row_count() <= options.k) return true;

  const auto measure_cost = [&](const LocalSearch& search) {
    const CenterIndex index(search.get_solution().clusters.means, SearchAccuracy::kApproximate);
    return sum_coreset_costs(scored, index.find_nearest(scored.rows.points));
  };
  RandomStream random{options.seed, sampler.get_row_count()};
  // The warm centers move to their means on the same few rows, so that both solutions have the same sampling error.
  const ValidatedCost warm_cost =
      measure_cost(LocalSearch(rows, {.clusters = {.means = Float64Matrix(warm_centers)}}, random, options.is_cosine));
  Float64Matrix seeds = resize_centers(seed_centers_greedily(rows, options.k, /*trial_count=*/2, random), options.k);
  const ValidatedCost cold_cost = measure_cost(
      LocalSearch(rows, {.clusters = {.means = std::move(seeds)}}, random, options.is_cosine).relocate_centers());
  return compare_costs(warm_cost, cold_cost).is_rival_better();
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
