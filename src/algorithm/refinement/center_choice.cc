#include "algorithm/refinement/center_choice.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include "algorithm/refinement/refinement_messages.h"
#include "algorithm/solver/cost_comparison.h"
#include "base/matrix_operations.h"

namespace coreset {
namespace {

// A job solves from scratch if more than this share of its weight is new, or if its cost differs from the baseline's by
// more than this fraction.
constexpr double kMaxChange = 0.1;
constexpr double kMaxFirstRoundCostRatio = 1.01;

// A cold solution that gains this much shows that a change is passing through the window. The gain then goes on rising,
// while the newest rows no longer change, and so the challenger sees little.
constexpr double kMinUnsettledGain = 0.002;
constexpr double kMinErrorMultiple = 2;
// So the later jobs solve from scratch until this share of the weight is new.
constexpr double kUnsettledWeightShare = 0.5;

// Returns the share of the weight that is still to be replaced, or at most 0. Only a win prolongs it, since the warm
// centers may keep a smaller loss for ever.
double update_unsettled_share(const InitialCenters& initial, const CostComparison& comparison) {
  if (!initial.baseline) return 0;
  if (comparison.is_rival_better()) return kUnsettledWeightShare;
  if (initial.baseline->unsettled_weight_share() > 0)
    return initial.baseline->unsettled_weight_share() - initial.new_weight_share;
  const bool is_gain_real =
      comparison.gain > std::max(kMinUnsettledGain, kMinErrorMultiple * comparison.standard_error);
  return is_gain_real ? kUnsettledWeightShare : 0;
}

}  // namespace

RefineOutcome choose_centers(CoresetSampler& sampler, const proto::CenterSolution& solution,
                             const InitialCenters& initial, const SolverOptions& solver_options,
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
  const auto finish_cold_solve = [&](RefineOutcome chosen, double unsettled_weight_share) {
    chosen.statistics.set_refinement_round_count(round_count);
    chosen.statistics.set_is_cold_solved(true);
    if (unsettled_weight_share > 0) {
      chosen.baseline.emplace().set_unsettled_weight_share(unsettled_weight_share);
      return chosen;
    }
    // A small job stores no baseline, so the next one solves from scratch too. Without validation rows, the reservoirs
    // hold about all rows.
    const std::size_t work =
        estimate_search_work(count_search_rows(solver_options.k), options.dimension, solver_options.k);
    if (work > steps.max_unconditional_work && sum_values(chosen.clusters.validated_cost.group_costs) > 0)
      chosen.baseline = measure_baseline(sampler, solver_options, chosen.clusters);
    return chosen;
  };
  const std::size_t k = solution.weights_size();
  const std::uint64_t byte_limit = get_refinement_byte_limit(k, options.dimension);
  if (!solution.is_warm()) return finish_cold_solve(refine_solution(solution, byte_limit), 0);
  if (initial.is_final) return refine_solution(solution, byte_limit);

  RefineOutcome warm;
  std::optional<proto::CenterSolution> cold_solution;
  steps.run_both([&](std::size_t task) {
    if (task == 0) {
      warm = refine_solution(solution, get_warm_byte_limit(k, options.dimension));
      if (warm.clusters.is_stable) steps.propose_clusters(warm.clusters);
    } else if (!initial.baseline || initial.baseline->unsettled_weight_share() > 0 ||
               initial.new_weight_share > kMaxChange ||
               challenge_centers(sampler, solver_options, *initial.baseline,
                                 parse_matrix<double>(solution.centers(), options.dimension, "solution"),
                                 steps.run_both)) {
      cold_solution = steps.solve_cold();
    }
  });
  if (!cold_solution) {
    const double cost_change = warm.clusters.estimated_cost / initial.baseline.value().cost() - 1;
    if (warm.clusters.is_stable && std::abs(cost_change) <= kMaxChange) return warm;
    cold_solution = steps.solve_cold();
  }
  RefineOutcome cold = refine_solution(*cold_solution, byte_limit - std::min(byte_limit, link_bytes));
  const CostComparison comparison = compare_costs(warm.clusters.validated_cost, cold.clusters.validated_cost);
  return finish_cold_solve(std::move(comparison.is_rival_better() ? cold : warm),
                           update_unsettled_share(initial, comparison));
}

}  // namespace coreset
