#include "coordinator/steps/refine_step.h"

#include "base/message.h"

namespace coreset {

RefineOutcome run_refine_step(JobOperation& operation, const RegionClients& regions,
                              const proto::CenterSolution& solution, const RefineRequest& request) {
  const proto::JobSetup& job = request.job;
  ChoiceSteps steps;
  steps.run_round = [&](const CenterRefinement& refinement, std::uint32_t round) {
    if (round == 0) request.propose_partition(refinement.get_partition_centers());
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
  steps.solve_cold = [&] { return request.cold_solver.value().wait_for_solution(); };
  steps.propose_outcome = request.propose_outcome;
  steps.run_both = [&](const std::function<void(std::size_t)>& task) {
    run_concurrently(operation.dependencies.runtime, 2, 2,
                     [&](std::size_t index) { operation.run_task([&] { task(index); }); });
  };
  operation.progress.start_step("refine");
  const RefinementOptions options{job.dimension(), regions.size(), job.epsilon(), job.has_unit_centers(),
                                  request.shared_centers};
  RefineOutcome chosen = choose_centers(solution, request.initial, options, steps);
  operation.progress.finish_step("refine");
  return chosen;
}

}  // namespace coreset
