#pragma once

#include "algorithm/coreset/calibration.h"
#include "coordinator/steps/coreset_step.h"

namespace coreset {

struct LabeledCoreset {
  SampleMoments moments;
  proto::StoredCoreset stored;  // Only the header keys and the parts are set.
};

// Assigns every row of the coreset to its nearest partition center, as the parts arrive.
[[nodiscard]] LabeledCoreset run_calibrate_step(JobOperation& operation, const CoresetTransfer& transfer,
                                                Float64MatrixView partition_centers);

}  // namespace coreset
