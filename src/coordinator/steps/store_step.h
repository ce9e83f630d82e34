#pragma once

#include "algorithm/coreset/calibration.h"
#include "coordinator/relay_client/job_operation.h"
#include "coordinator/steps/calibrate_step.h"
#include "proto/setup.pb.h"

namespace coreset {

// Stores the description of `coreset`, and `centers`. Sets the fields of
// `result` that describe them, except for the headers' blob keys. The caller commits it.
void run_store_step(JobOperation& operation, const proto::JobSetup& job, LabeledCoreset coreset,
                    const Calibration& calibration, const RefinedCenters& clusters, Float64MatrixView centers,
                    proto::JobResult& result);

}  // namespace coreset
