#pragma once

#include "algorithm/solver/coreset_solver.h"
#include "coordinator/relay_client/job_operation.h"
#include "proto/refinement.pb.h"
#include "proto/setup.pb.h"

namespace coreset {

[[nodiscard]] SolverOptions make_solver_options(const proto::JobSetup& job);

// Solves k-means from scratch on the first rows of the coreset. A job that resumes takes the result from a checkpoint,
// and reads no rows. `is_complete` says that the coreset consists of all reservoir rows.
[[nodiscard]] proto::CenterSolution solve_cold(JobOperation& operation, const proto::JobSetup& job,
                                               CoresetSampler& sampler, bool is_complete);

// Returns the solution that run_refine_step() starts with: the warm one, or else the result of solve_cold().
[[nodiscard]] proto::CenterSolution run_solve_step(JobOperation& operation, const proto::JobSetup& job,
                                                   CoresetSampler& sampler, const InitialCenters& initial,
                                                   bool is_complete);

}  // namespace coreset
