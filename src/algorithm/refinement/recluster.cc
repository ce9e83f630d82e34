#include "algorithm/refinement/recluster.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "algorithm/solver/cost_comparison.h"

namespace coreset {
namespace {

// The values of the coreset that are in memory at once.
constexpr std::size_t kBatchValueCount = std::size_t{128} << 20;
// A search on the coreset overfits it, and a small coreset has too few validation rows to show by how much. The real
// gain was measured at up to about a fifth of what merging adds to the source job's cost. These are the ratios to that
// cost above which converging the merged centers, and solving from scratch, gain more than they lose.
constexpr double kMinConvergenceCostRatio = 1.04;
constexpr double kMinColdStartCostRatio = 1.08;

void visit_coreset(CoresetSampler& sampler, std::size_t dimension, const RowVisitor& visit) {
  const double step = choose_sample_fraction(sampler.get_row_count(), kBatchValueCount / dimension);
  for (double first = 0; first < 1;) {
    const double end = std::min(1.0, first + step);
    CoresetSample sample = sampler.read_rows({first, end});
    for (double& weight : sample.rows.weights) weight *= end - first;
    visit(sample);
    first = end;
  }
}

}  // namespace

RefineOutcome recluster_rows(CoresetSampler& sampler, const SolverOptions& options, std::size_t dimension,
                             const ReclusterStarts& starts) {
  const auto refine_solution = [&](const CoresetSolution& start) {
    RefineOutcome refined{refine_locally([&](const RowVisitor& visit) { visit_coreset(sampler, dimension, visit); },
                                         start.solution.clusters.means, start.mobility, options.is_cosine)};
    refined.statistics.set_iteration_count(start.solution.iteration_count);
    refined.statistics.set_relocation_count(start.solution.relocation_count);
    return refined;
  };
  const std::optional<CoresetSolution> merged = adapt_centers(sampler, options, starts.merged_centers);
  RefineOutcome best = refine_solution(merged ? *merged : solve_coreset(sampler, options));
  const auto try_solution = [&](const std::optional<CoresetSolution>& start) {
    if (!start) return;
    RefineOutcome refined = refine_solution(*start);
    if (refined.clusters.estimated_cost < best.clusters.estimated_cost) best = std::move(refined);
  };
  const double merged_cost = best.clusters.estimated_cost;
  if (merged && merged_cost > kMinConvergenceCostRatio * starts.source_cost)
    try_solution(converge_centers(sampler, options, starts.merged_centers));
  if (merged && merged_cost > kMinColdStartCostRatio * starts.source_cost)
    try_solution(solve_coreset(sampler, options));

  if (const std::optional<CoresetSolution> start = adapt_centers(sampler, options, starts.warm_centers)) {
    RefineOutcome warm = refine_solution(*start);
    warm.statistics.set_is_warm_start_kept(true);
    if (!compare_costs(warm.clusters, best.clusters).is_rival_better()) best = std::move(warm);
  }
  best.statistics.set_is_cold_solved(true);
  return best;
}

}  // namespace coreset
