#include "algorithm/solver/center_choice.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include "algorithm/solver/refinement_messages.h"
#include "base/error.h"

namespace coreset {
namespace {

// A cold solution must gain this fraction of the cost, beyond its overfit.
constexpr double kMinColdGain = 0.004;
// Centers overfit by at most this multiple of what their refinement has gained after its first round.
constexpr double kRefinementGainFactor = 2;
// Rows that the warm centers were fitted to favor them as much. The other rows move their means, and the remaining
// advantage of the cold centers is at most this multiple of the gain of that move.
constexpr double kWarmGainFactor = 10;
// Or it must gain this fraction beyond a measured overfit, which in few dimensions has an error of about 0.3%.
constexpr double kMinMeasuredColdGain = 0.007;

bool is_cold_solution_better(const RefinedCenters& cold, const RefinedCenters& warm, double max_overfit) {
  const double cost = cold.estimated_cost;
  const double overfit = std::min({max_overfit * cost, kRefinementGainFactor * (cold.first_round_cost - cost),
                                   kWarmGainFactor * warm.first_round_gain});
  return warm.estimated_cost - cost > kMinColdGain * cost + std::max(0.0, overfit);
}

}  // namespace

std::vector<CoresetSolution> solve_candidates(CoresetSampler& sampler, const SolverOptions& options,
                                              const InitialCenters& initial) {
  std::vector<CoresetSolution> candidates;
  candidates.push_back(solve_coreset(sampler, options, initial));
  if (candidates.front().is_warm && !initial.is_final) candidates.push_back(solve_coreset(sampler, options, {}));
  return candidates;
}

OverfitBound bound_overfit(double explained_share, std::uint64_t reservoir_row_count, std::uint64_t row_count,
                           std::size_t k) {
  const auto sample_size = static_cast<double>(reservoir_row_count);
  const double unsampled_share = 1 - sample_size / static_cast<double>(row_count);
  return {explained_share * std::sqrt(static_cast<double>(k) / sample_size) * unsampled_share, unsampled_share};
}

RefineOutcome choose_centers(const proto::CenterCandidates& candidates, const RefinementOptions& options,
                             OverfitBound overfit_bound, const RoundFunction& run_round) {
  const auto& solutions = candidates.solutions();
  check_argument(solutions.size() == 1 || solutions.size() == 2, "cannot refine candidate_count={}, expected 1 or 2",
                 solutions.size());
  std::uint32_t round_count = 0;
  std::uint64_t link_bytes = 0;
  const auto refine_solution = [&](const proto::CenterSolution& solution, std::uint64_t byte_limit) {
    CenterRefinement refinement(solution, options, byte_limit);
    std::optional<RefinedCenters> clusters;
    while (!clusters) clusters = refinement.finish_round(run_round(refinement, round_count++));
    link_bytes += refinement.get_link_bytes();
    RefineOutcome refined{std::move(*clusters)};
    refined.statistics.set_iteration_count(solution.iteration_count());
    refined.statistics.set_relocation_count(solution.relocation_count());
    refined.statistics.set_is_warm_start_kept(solution.is_warm());
    return refined;
  };
  const std::size_t k = solutions[0].weights_size();
  const std::uint64_t byte_limit = get_refinement_byte_limit(k, options.dimension);
  const std::uint64_t warm_byte_limit = get_warm_byte_limit(k, options.dimension);
  RefineOutcome chosen = refine_solution(solutions[0], solutions.size() == 1 ? byte_limit : warm_byte_limit);
  if (solutions.size() == 2) {
    RefineOutcome cold = refine_solution(solutions[1], byte_limit - std::min(byte_limit, link_bytes));
    // The bounds can be twice the overfit. Warm centers that all converge on the same reservoirs overfit as much as the
    // cold ones, so their gain measures it.
    const auto exceeds_measured_overfit = [&] {
      const double warm_cost = chosen.clusters.estimated_cost;
      const double excess_gain = warm_cost - (1 + kMinMeasuredColdGain) * cold.clusters.estimated_cost;
      const std::uint64_t spare_bytes = get_spare_byte_limit(k, options.dimension, link_bytes);
      if (excess_gain <= 0 || spare_bytes == 0) return false;
      const std::uint64_t end_bytes = link_bytes + spare_bytes;
      proto::CenterSolution free_solution = solutions[0];
      free_solution.set_mobility(std::to_underlying(Mobility::kAll));
      const double overfit = warm_cost - refine_solution(free_solution, spare_bytes).clusters.estimated_cost;
      // A refinement that ends at its byte limit has not converged, and underestimates the overfit.
      return link_bytes < end_bytes && excess_gain > overfit_bound.unsampled_share * overfit;
    };
    if (is_cold_solution_better(cold.clusters, chosen.clusters, overfit_bound.max_fraction) ||
        exceeds_measured_overfit())
      chosen = std::move(cold);
  }
  chosen.statistics.set_refinement_round_count(round_count);
  return chosen;
}

}  // namespace coreset
