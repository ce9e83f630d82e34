#pragma once

#include <optional>
#include <string>

#include "algorithm/solver/coreset_solver.h"
#include "coordinator/relay_client/job_operation.h"
#include "coordinator/steps/background_task.h"
#include "proto/refinement.pb.h"
#include "proto/setup.pb.h"

namespace coreset {

[[nodiscard]] SolverOptions make_solver_options(const proto::JobSetup& job);

// Solves k-means from scratch on the first rows of the coreset, in the background. A job that resumes takes the result
// from a checkpoint, and reads no rows. Thread-safe.
class ColdSolver {
 public:
  // The references must outlive the object. `is_complete` says that the coreset consists of all reservoir rows.
  ColdSolver(JobOperation& operation, const proto::JobSetup& job, CoresetSampler& sampler, bool is_complete);

  // Does not wait for the checkpoint.
  [[nodiscard]] const proto::CenterSolution& wait_for_solution() const;
  void wait_for_checkpoint() const { checkpoint_task_.wait_until_done(); }

 private:
  std::string checkpoint_key_;
  proto::CenterSolution solution_;
  bool has_checkpoint_ = false;
  BackgroundTask solve_task_;
  BackgroundTask checkpoint_task_;
};

// Returns the solution that run_refine_step() starts with: the warm one, or else that of `cold_solver`, which has no
// value if `initial` is final.
[[nodiscard]] proto::CenterSolution run_solve_step(JobOperation& operation, const proto::JobSetup& job,
                                                   CoresetSampler& sampler, const InitialCenters& initial,
                                                   const std::optional<ColdSolver>& cold_solver);

}  // namespace coreset
