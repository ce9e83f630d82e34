#include "coordinator/steps/solve_step.h"

#include "algorithm/solver/center_choice.h"
#include "base/bytes.h"
#include "base/message.h"

namespace coreset {
namespace {

constexpr const char* kSolutionKey = "solution";

}  // namespace

SolverOptions make_solver_options(const proto::JobSetup& job) {
  return {job.k(), job.seed(), job.max_magnitude(), job.has_unit_centers()};
}

proto::CenterCandidates run_solve_step(JobOperation& operation, const proto::JobSetup& job, CoresetSampler& sampler,
                                       const InitialCenters& initial, bool is_complete) {
  JobContext& context = operation.dependencies.context;
  if (const auto stored = context.load_blob(kSolutionKey)) {
    operation.progress.finish_step("solve");
    return parse_message<proto::CenterCandidates>(*stored);
  }
  operation.progress.start_step("solve");
  proto::CenterCandidates candidates;
  for (CoresetSolution& found : solve_candidates(sampler, make_solver_options(job), initial)) {
    // Refinement would see the same rows, and only add quantization errors to their means.
    if (is_complete && !found.is_warm && choose_final_fraction(sampler.get_row_count(), job.k()) == 1)
      found.mobility = Mobility::kNone;
    *candidates.add_solutions() = encode_solution(found);
  }
  context.store_blob(kSolutionKey, candidates.SerializeAsString());
  operation.progress.finish_step("solve");
  return candidates;
}

}  // namespace coreset
