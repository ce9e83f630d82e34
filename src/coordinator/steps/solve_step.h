#pragma once

#include "algorithm/coreset/coreset_sampler.h"
#include "base/matrix.h"
#include "coordinator/relay_client/job_operation.h"
#include "proto/refinement.pb.h"
#include "proto/setup.pb.h"

namespace coreset {

// Solves k-means on the first rows of the coreset, and returns the input of run_refine_step(). A job that resumes takes
// it from a checkpoint, and reads no rows. `initial_centers` is empty, or the scaled centers of a warm start.
[[nodiscard]] proto::CenterSolution run_solve_step(JobOperation& operation, const proto::JobSetup& job,
                                                   CoresetSampler& sampler, Float64MatrixView initial_centers);

}  // namespace coreset
