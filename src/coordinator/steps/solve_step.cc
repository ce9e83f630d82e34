#include "coordinator/steps/solve_step.h"

#include "algorithm/refinement/center_refinement.h"
#include "base/bytes.h"
#include "base/message.h"

namespace coreset {
namespace {

constexpr const char* kSolutionKey = "solution";

proto::CenterSolution solve_cold(const proto::JobSetup& job, CoresetSampler& sampler, bool is_complete) {
  CoresetSolution found = solve_coreset(sampler, make_solver_options(job));
  // Refinement would see the same rows, and only add quantization errors to their means.
  if (is_complete && choose_final_fraction(sampler.get_row_count(), job.k()) == 1) found.mobility = Mobility::kNone;
  return encode_solution(found);
}

}  // namespace

SolverOptions make_solver_options(const proto::JobSetup& job) {
  return {job.k(), job.seed(), job.max_magnitude(), job.has_unit_centers()};
}

ColdSolver::ColdSolver(JobOperation& operation, const proto::JobSetup& job, CoresetSampler& sampler, bool is_complete)
    : checkpoint_key_(operation.get_checkpoint_key(kSolutionKey)),
      solve_task_(operation,
                  [this, &operation, &job, &sampler, is_complete] {
                    const auto stored = operation.dependencies.context.load_blob(checkpoint_key_);
                    has_checkpoint_ = stored.has_value();
                    solution_ =
                        stored ? parse_message<proto::CenterSolution>(*stored) : solve_cold(job, sampler, is_complete);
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
