#pragma once

#include "algorithm/coreset/calibration.h"
#include "coordinator/relay_client/job_operation.h"
#include "proto/result.pb.h"
#include "proto/setup.pb.h"

namespace coreset {

// Stores the description of the coreset, whose regions and parts `stored` has, and `centers`. Sets the fields of
// `result` that describe them, except for the headers' blob keys. The caller commits it.
void run_store_step(JobOperation& operation, const proto::JobSetup& job, proto::StoredCoreset stored,
                    const Calibration& calibration, const RefinedCenters& clusters, Float64MatrixView centers,
                    proto::JobResult& result);

}  // namespace coreset
