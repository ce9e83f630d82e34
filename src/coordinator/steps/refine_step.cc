#include "coordinator/steps/refine_step.h"

#include "algorithm/plan/message_bounds.h"
#include "algorithm/solver/refinement.h"
#include "base/message.h"

namespace coreset {

RefineOutcome run_refine_step(JobOperation& operation, const RegionClients& regions, const proto::JobSetup& job,
                              const proto::CenterSolution& solution, const RefineOptions& options) {
  operation.progress.start_step("refine");
  CenterRefinement refinement(solution.first_update(), job.dimension(), regions.size());
  for (std::uint32_t round = 0;; ++round) {
    proto::RelayLogEntry entry;
    *entry.mutable_centers() = refinement.get_update();
    const bool is_final = entry.centers().is_final();
    if (is_final && options.publish_partition) options.publish_partition(refinement.compute_centers());
    for (const auto& region : regions) region->append_entry(entry);
    proto::RelayRequest call;
    call.mutable_refine();
    std::vector<proto::RegionMoments> replies;
    for (const std::string& payload : call_regions(operation, regions, "refine", fmt::format("refine/{}", round),
                                                   [&](std::size_t) { return call; })) {
      replies.push_back(parse_message<proto::RegionMoments>(payload));
    }
    const std::optional<RefinementResult> result = refinement.finish_round(replies);
    if (!result) continue;
    operation.progress.finish_step("refine");
    RefineOutcome outcome{
        .clusters = {.centers = compute_means(result->moments),
                     .estimated_cost = sum_values(compute_scatters(result->moments, result->partition_centers)),
                     .partition_centers = refinement.compute_centers(),
                     .weights = result->moments.weights,
                     .means = compute_means(result->moments),
                     .costs = result->moments.costs}};
    outcome.statistics.set_refinement_round_count(round + 1);
    return outcome;
  }
}

}  // namespace coreset
