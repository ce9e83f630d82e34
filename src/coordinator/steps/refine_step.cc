#include "coordinator/steps/refine_step.h"

#include "base/message.h"

namespace coreset {
namespace {

constexpr std::uint32_t kLikelyWarmRoundCount = 2;

}  // namespace

RefineOutcome run_refine_step(JobOperation& operation, const RegionClients& regions, const proto::JobSetup& job,
                              const proto::CenterCandidates& candidates, MatrixView shared_centers,
                              OverfitBound overfit_bound,
                              const std::function<void(Float64MatrixView)>& propose_partition) {
  const auto run_round = [&](const CenterRefinement& refinement, std::uint32_t round) {
    if (refinement.is_warm() && round < kLikelyWarmRoundCount) propose_partition(refinement.get_partition_centers());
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
    return replies;
  };
  operation.progress.start_step("refine");
  const RefinementOptions options{job.dimension(), regions.size(), job.epsilon(), job.has_unit_centers(),
                                  shared_centers};
  RefineOutcome chosen = choose_centers(candidates, options, overfit_bound, run_round);
  operation.progress.finish_step("refine");
  return chosen;
}

}  // namespace coreset
