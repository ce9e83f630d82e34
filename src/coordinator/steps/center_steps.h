#pragma once

#include "base/matrix.h"
#include "coordinator/relay_client/job_operation.h"
#include "proto/protocol.pb.h"

// The steps that derive centers and results from a stored coreset or from another job. They contact no node.
namespace coreset {

// Returns the centers of `source` in the units of a job with `transform`.
[[nodiscard]] Float64Matrix convert_centers(const SourceJob& source, const proto::RowTransform& transform);

// Returns `previous_centers` as starting points for the solver, whose rows are scaled for `job`.
[[nodiscard]] Float64Matrix scale_initial_centers(Float64MatrixView previous_centers, const proto::JobSetup& job);

// Completes the `result` of a cluster job: under cosine distance, constrains the centers to unit length; with a
// `warm_start` job, which may be null, orders them by its IDs and reports the drift.
void finish_centers(JobOperation& operation, const SourceJob* warm_start, proto::JobResult& result);

// Solves for job.k() centers on the coreset of `source`.
[[nodiscard]] proto::JobResult recluster_coreset(JobOperation& operation, const proto::JobSetup& job,
                                                 const SourceJob& source);

// Returns the result of labeling the rows with the centers of `source`.
[[nodiscard]] proto::JobResult store_assignment(JobOperation& operation, const SourceJob& source,
                                                const proto::LabelSummary& summary);

}  // namespace coreset
