#pragma once

#include "algorithm/solver/coreset_solver.h"
#include "coordinator/relay_client/job_operation.h"
#include "proto/refinement.pb.h"
#include "proto/setup.pb.h"

namespace coreset {

[[nodiscard]] SolverOptions make_solver_options(const proto::JobSetup& job);

// Solves k-means on the first rows of the coreset, and returns the input of run_refine_step(). A job that resumes takes
// it from a checkpoint, and reads no rows. `is_complete` says that the coreset consists of all reservoir rows.
[[nodiscard]] proto::CenterCandidates run_solve_step(JobOperation& operation, const proto::JobSetup& job,
                                                     CoresetSampler& sampler, const InitialCenters& initial,
                                                     bool is_complete);

}  // namespace coreset
