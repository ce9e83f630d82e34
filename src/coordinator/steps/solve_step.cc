#include "coordinator/steps/solve_step.h"

#include "algorithm/refinement/center_refinement.h"
#include "base/bytes.h"
#include "base/message.h"

namespace coreset {
namespace {

constexpr const char* kSolutionKey = "solution";

}  // namespace

SolverOptions make_solver_options(const proto::JobSetup& job) {
  return {job.k(), job.seed(), job.max_magnitude(), job.has_unit_centers()};
}

proto::CenterSolution solve_cold(JobOperation& operation, const proto::JobSetup& job, CoresetSampler& sampler,
                                 bool is_complete) {
  JobContext& context = operation.dependencies.context;
  const std::string key = operation.get_checkpoint_key(kSolutionKey);
  if (const auto stored = context.load_blob(key)) return parse_message<proto::CenterSolution>(*stored);
  CoresetSolution found = solve_coreset(sampler, make_solver_options(job));
  // Refinement would see the same rows, and only add quantization errors to their means.
  if (is_complete && choose_final_fraction(sampler.get_row_count(), job.k()) == 1) found.mobility = Mobility::kNone;
  proto::CenterSolution solution = encode_solution(found);
  context.store_blob(key, solution.SerializeAsString());
  return solution;
}

proto::CenterSolution run_solve_step(JobOperation& operation, const proto::JobSetup& job, CoresetSampler& sampler,
                                     const InitialCenters& initial, bool is_complete) {
  operation.progress.start_step("solve");
  // A warm solution has no checkpoint, since storing it would take about as long as finding it again.
  const std::optional<CoresetSolution> warm = start_warm(sampler, make_solver_options(job), initial);
  proto::CenterSolution solution = warm ? encode_solution(*warm) : solve_cold(operation, job, sampler, is_complete);
  operation.progress.finish_step("solve");
  return solution;
}

}  // namespace coreset
