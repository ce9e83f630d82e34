#include "algorithm/refinement/center_choice.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "algorithm/refinement/refinement_messages.h"
#include "algorithm/solver/cost_comparison.h"
#include "base/matrix_operations.h"

namespace coreset {
namespace {

constexpr double kMaxFirstRoundCostRatio = 1.01;

}  // namespace

RefineOutcome choose_centers(const proto::CenterSolution& solution, const InitialCenters& initial,
                             const RefinementOptions& options, const ChoiceSteps& steps) {
  std::uint32_t round_count = 0;
  std::uint64_t link_bytes = 0;
  const auto refine_solution = [&](const proto::CenterSolution& start, std::uint64_t byte_limit) {
    CenterRefinement refinement(start, options, byte_limit);
    std::optional<RefinedCenters> clusters;
    while (!clusters) clusters = refinement.finish_round(steps.run_round(refinement, round_count++));
    link_bytes += refinement.get_link_bytes();
    RefineOutcome refined{std::move(*clusters)};
    const std::optional<RefinedCenters>& first_round = refinement.get_first_round();
    if (first_round && refined.clusters.is_stable &&
        sum_values(first_round->costs) <= kMaxFirstRoundCostRatio * refined.clusters.estimated_cost)
      refined.first_round = first_round;
    refined.statistics.set_iteration_count(start.iteration_count());
    refined.statistics.set_relocation_count(start.relocation_count());
    refined.statistics.set_is_warm_start_kept(start.is_warm());
    refined.statistics.set_refinement_round_count(round_count);
    return refined;
  };
  const auto finish_cold_solve = [&](RefineOutcome chosen) {
    chosen.statistics.set_refinement_round_count(round_count);
    chosen.statistics.set_is_cold_solved(true);
    return chosen;
  };
  const std::size_t k = solution.weights_size();
  const std::uint64_t byte_limit = get_refinement_byte_limit(k, options.dimension);
  if (!solution.is_warm()) return finish_cold_solve(refine_solution(solution, byte_limit));
  if (initial.is_final) return refine_solution(solution, byte_limit);

  RefineOutcome warm = refine_solution(solution, get_warm_byte_limit(k, options.dimension));
  const proto::CenterSolution cold_solution = steps.solve_cold();
  RefineOutcome cold;
  steps.run_both([&](std::size_t task) {
    if (task == 0) cold = refine_solution(cold_solution, byte_limit - std::min(byte_limit, link_bytes));
    if (task == 1 && warm.clusters.is_stable) steps.propose_outcome(warm);
  });
  const CostComparison comparison = compare_costs(warm.clusters, cold.clusters);
  return finish_cold_solve(std::move(comparison.is_rival_better() ? cold : warm));
}

}  // namespace coreset
