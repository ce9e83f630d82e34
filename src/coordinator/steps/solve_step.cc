#include "coordinator/steps/solve_step.h"

#include <spdlog/spdlog.h>

#include "algorithm/refinement/center_refinement.h"
#include "base/bytes.h"
#include "base/message.h"

namespace coreset {
namespace {

constexpr const char* kSolutionKey = "solution";

proto::CenterSolution solve_cold(JobOperation& operation, const proto::JobSetup& job, CoresetTransfer& transfer,
                                 KeptRowSearch& kept_row_search) {
  const SolverOptions options = make_solver_options(job);
  std::optional<CoresetSolution> found;
  if (std::optional<Solution> start = kept_row_search.finish_search(transfer, options)) {
    found = extend_solution(transfer, options, std::move(*start),
                            std::bind_front(&CoresetTransfer::read_new_rows, &transfer));
    spdlog::info("job_id={} {} its search on the kept slices", operation.specification.job_id(),
                 found ? "uses" : "discards");
  }
  if (!found) found = solve_coreset(transfer, options);
  // Refinement would see the same rows, and only add quantization errors to their means.
  if (transfer.get_request().regions.front().plan.is_complete() &&
      choose_final_fraction(transfer.get_row_count(), job.k()) == 1)
    found->mobility = Mobility::kNone;
  return encode_solution(*found);
}

}  // namespace

SolverOptions make_solver_options(const proto::JobSetup& job) {
  return {job.k(), job.seed(), job.max_magnitude(), job.has_unit_centers()};
}

ColdSolver::ColdSolver(JobOperation& operation, const proto::JobSetup& job, CoresetTransfer& transfer,
                       KeptRowSearch& kept_row_search)
    : checkpoint_key_(operation.get_checkpoint_key(kSolutionKey)),
      solve_task_(operation,
                  [this, &operation, &job, &transfer, &kept_row_search] {
                    const auto stored = operation.dependencies.context.load_blob(checkpoint_key_);
                    has_checkpoint_ = stored.has_value();
                    solution_ = stored ? parse_message<proto::CenterSolution>(*stored)
                                       : solve_cold(operation, job, transfer, kept_row_search);
                  }),
      checkpoint_task_(operation, [this, &operation] {
        solve_task_.wait_until_done();
        if (!has_checkpoint_) operation.dependencies.context.store_blob(checkpoint_key_, solution_.SerializeAsString());
      }) {}

const proto::CenterSolution& ColdSolver::wait_for_solution() const {
  solve_task_.wait_until_done();
  return solution_;
}

proto::CenterSolution run_solve_step(JobOperation& operation, const proto::JobSetup& job, CoresetSampler& sampler,
                                     const InitialCenters& initial, const std::optional<ColdSolver>& cold_solver) {
  operation.progress.start_step("solve");
  // A warm solution has no checkpoint, since storing it would take about as long as finding it again.
  const std::optional<CoresetSolution> warm = start_warm(sampler, make_solver_options(job), initial);
  proto::CenterSolution solution = warm ? encode_solution(*warm) : cold_solver.value().wait_for_solution();
  operation.progress.finish_step("solve");
  return solution;
}

}  // namespace coreset
