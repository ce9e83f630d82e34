#include "coordinator/steps/refine_step.h"

#include "algorithm/solver/center_refinement.h"
#include "base/message.h"

namespace coreset {
namespace {

constexpr std::uint32_t kLikelyWarmRoundCount = 2;

}  // namespace

RefineOutcome run_refine_step(JobOperation& operation, const RegionClients& regions, const proto::JobSetup& job,
                              const proto::CenterSolution& solution, MatrixView shared_centers,
                              const std::function<void(Float64MatrixView)>& propose_partition) {
  operation.progress.start_step("refine");
  CenterRefinement refinement(solution, {job.dimension(), regions.size(), job.epsilon(),
                                         operation.specification.parameters().is_cosine(), shared_centers});
  for (std::uint32_t round = 0;; ++round) {
    if (solution.is_warm() && round < kLikelyWarmRoundCount) propose_partition(refinement.get_partition_centers());
    proto::RelayLogEntry entry;
    *entry.mutable_centers() = refinement.get_update();
    for (const auto& region : regions) region->append_entry(entry);
    proto::RelayRequest call;
    call.mutable_refine();
    std::vector<proto::RegionMoments> replies;
    for (const std::string& payload : call_regions(operation, regions, "refine", fmt::format("refine/{}", round),
                                                   [&](std::size_t) { return call; })) {
      replies.push_back(parse_message<proto::RegionMoments>(payload));
    }
    std::optional<RefinedCenters> result = refinement.finish_round(replies);
    if (!result) continue;
    operation.progress.finish_step("refine");
    RefineOutcome outcome{std::move(*result)};
    outcome.statistics.set_iteration_count(solution.iteration_count());
    outcome.statistics.set_relocation_count(solution.relocation_count());
    outcome.statistics.set_refinement_round_count(round + 1);
    outcome.statistics.set_is_warm_start_kept(solution.is_warm());
    return outcome;
  }
}

}  // namespace coreset
