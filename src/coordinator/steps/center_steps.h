#pragma once

#include <optional>

#include "algorithm/sampling/exact_fit.h"
#include "algorithm/solver/refined_centers.h"
#include "coordinator/relay_client/job_operation.h"
#include "coordinator/steps/solve_step.h"
#include "proto/protocol.pb.h"
#include "sample_index/column_moments.h"

// The steps that derive centers and results from a stored coreset or from another job. They contact no node.
// `warm_start` is null in a cold job.
namespace coreset {

// Returns the centers of `warm_start` in the scaled units of `job`, whose rows have `transform` and, before it,
// `moments`.
[[nodiscard]] InitialCenters prepare_initial_centers(const SourceJob* warm_start, const proto::JobSetup& job,
                                                     const proto::RowTransform& transform, ColumnMoments moments);

struct FinishedCenters {
  // Without the value scale, in the order of the IDs of `warm_start`.
  Float64Matrix centers;
  // Has only the cluster sizes, the drift, and the squared rounding errors of an exact fit.
  proto::JobResult result;
};

// `noise_cost` is the mean squared quantization error of the scaled rows of `coreset`.
[[nodiscard]] FinishedCenters finish_centers(const proto::JobSetup& job, const proto::RowTransform& transform,
                                             const SourceJob* warm_start, const RefinedCenters& clusters,
                                             const std::optional<ExactFit>& exact_fit, CoresetSampler& coreset,
                                             double noise_cost);

// Solves for job.k() centers on the coreset of `source`.
[[nodiscard]] proto::JobResult recluster_coreset(JobOperation& operation, const proto::JobSetup& job,
                                                 const SourceJob& source, const SourceJob* warm_start);

// Merges the segments of `source` into at most job.k() unions.
[[nodiscard]] proto::JobResult nest_segments(JobOperation& operation, const proto::JobSetup& job,
                                             const SourceJob& source);

// Returns the result of labeling the rows with the centers of `source`.
[[nodiscard]] proto::JobResult store_assignment(JobOperation& operation, const SourceJob& source,
                                                const proto::LabelSummary& summary);

}  // namespace coreset
