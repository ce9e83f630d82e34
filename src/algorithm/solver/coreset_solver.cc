#include "algorithm/solver/coreset_solver.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <ranges>
#include <utility>

#include "algorithm/solver/cost_comparison.h"
#include "algorithm/solver/warm_start.h"

namespace coreset {
namespace {

// A cold start ends on a sample of this size. Refinement does the rest.
constexpr std::size_t kRowsPerCenter = 100;
constexpr std::size_t kMinRowCount = 32768;
// A warm start divides that sample in two, but above this row count it takes fewer rows per center.
constexpr std::size_t kMaxFullWarmRowCount = 131072;
constexpr std::size_t kMinWarmRowsPerCenter = 64;
constexpr std::size_t kMaxConvergenceIterationCount = 20;

double choose_half_fraction(std::uint64_t coreset_row_count, std::size_t k) {
  const std::size_t row_count =
      std::max(kMinWarmRowsPerCenter * k, std::clamp(kRowsPerCenter * k, kMinRowCount, kMaxFullWarmRowCount));
  return std::ceil(choose_sample_fraction(coreset_row_count, row_count) * CoresetSampler::kRangeCount / 2) /
         CoresetSampler::kRangeCount;
}

WeightedRows read_fitted_rows(CoresetSampler& sampler, double first_fraction, double end_fraction) {
  return remove_validation_rows(sampler.read_rows({first_fraction, end_fraction}));
}

// Like read_fitted_rows(), with the sampler's search of those rows.
std::pair<WeightedRows, std::optional<SearchResult>> read_warm_rows(CoresetSampler& sampler, SampleRange range,
                                                                    Float64MatrixView centers) {
  SearchedSample sample = sampler.read_searched_rows(range, centers);
  if (sample.search) {
    const auto get_result = [&rows = sample.search->rows](std::size_t row) { return rows[row]; };
    sample.search->rows =
        Buffer<NearCenters>(std::from_range, list_fitted_rows(sample) | std::views::transform(get_result));
  }
  return {remove_validation_rows(sample), std::move(sample.search)};
}

// Refinement needs each cluster's weight and cost, to choose the precision of its center.
CoresetSolution measure_final_centers(CoresetSampler& sampler, Float64MatrixView centers) {
  const WeightedRows rows =
      sampler.read_sample(0, choose_sample_fraction(sampler.get_row_count(), count_search_rows(centers.row_count)));
  Float64Moments clusters =
      compute_cluster_moments(rows.points, rows.weights, find_nearest_centers(rows.points, centers), centers);
  clusters.means = Float64Matrix(centers);
  return {.solution = {.clusters = std::move(clusters)}, .is_warm = true, .mobility = Mobility::kNone};
}

}  // namespace

CoresetSolution solve_coreset(CoresetSampler& sampler, const SolverOptions& options) {
  const std::uint64_t row_count = sampler.get_row_count();
  const double final_fraction = choose_final_fraction(row_count, options.k);
  const double fraction = std::min(choose_sample_fraction(row_count, count_search_rows(options.k)), final_fraction);
  Solution cold = solve_kmeans(read_fitted_rows(sampler, 0, fraction), options);
  // If the sample has no more distinct rows than centers, the centers must be all distinct rows of the coreset.
  if (cold.cost == 0) return {solve_kmeans(sampler.read_sample(0, 1), options, std::move(cold))};
  if (final_fraction == fraction) return {std::move(cold)};
  return {solve_kmeans(read_fitted_rows(sampler, 0, final_fraction), options, std::move(cold))};
}

std::optional<CoresetSolution> adapt_centers(CoresetSampler& sampler, const SolverOptions& options,
                                             Float64MatrixView centers) {
  if (centers.row_count == 0) return std::nullopt;
  const auto [training_range, held_out_range] = list_warm_ranges(sampler.get_row_count(), options.k);
  const Float64Matrix resized = centers.row_count == options.k ? Float64Matrix() : resize_centers(centers, options.k);
  const Float64MatrixView searched_centers = centers.row_count == options.k ? centers : resized.get_view();
  auto [training, training_search] = read_warm_rows(sampler, training_range, searched_centers);
  auto [held_out, held_out_search] = read_warm_rows(sampler, held_out_range, searched_centers);
  std::optional<WarmSolution> warm =
      try_warm_start({training, std::move(training_search)}, {held_out, std::move(held_out_search)}, centers, options);
  if (!warm) return std::nullopt;
  return CoresetSolution{std::move(warm->solution), true, warm->mobility};
}

std::optional<CoresetSolution> start_warm(CoresetSampler& sampler, const SolverOptions& options,
                                          const InitialCenters& initial) {
  if (initial.is_final) return measure_final_centers(sampler, initial.centers);
  return adapt_centers(sampler, options, initial.centers);
}

std::optional<CoresetSolution> converge_centers(CoresetSampler& sampler, const SolverOptions& options,
                                                Float64Matrix centers) {
  const WeightedRows rows = read_fitted_rows(sampler, 0, choose_final_fraction(sampler.get_row_count(), options.k));
  Solution solution = LocalSearch(rows, {.clusters = {.means = std::move(centers)}}, {options.seed}, options.is_cosine)
                          .relocate_centers()
                          .run_iterations(kMaxConvergenceIterationCount)
                          .get_solution();
  if (!are_centers_distinct(solution.clusters.means)) return std::nullopt;
  return CoresetSolution{std::move(solution)};
}

double choose_sample_fraction(std::uint64_t coreset_row_count, std::size_t row_count) {
  const double fraction = static_cast<double>(row_count) / static_cast<double>(std::max(row_count, coreset_row_count));
  return std::ceil(fraction * CoresetSampler::kRangeCount) / CoresetSampler::kRangeCount;
}

double choose_final_fraction(std::uint64_t coreset_row_count, std::size_t k) {
  return choose_sample_fraction(coreset_row_count, std::max(kMinRowCount, kRowsPerCenter * k));
}

std::array<SampleRange, 2> list_warm_ranges(std::uint64_t coreset_row_count, std::size_t k) {
  const double fraction = choose_half_fraction(coreset_row_count, k);
  return {{{0, fraction}, {fraction, 2 * fraction}}};
}

}  // namespace coreset
