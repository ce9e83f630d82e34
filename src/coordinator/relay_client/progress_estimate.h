#pragma once

#include <optional>

#include "proto/job.pb.h"

namespace coreset {

struct ProgressEstimate {
  double completed_fraction = 0;
  // Absent until enough steps have finished to give the job's speed.
  std::optional<double> remaining_seconds;
};

// Extrapolates from the finished steps by each step's typical share of a job's time, and from the rate of the coreset's
// transfer, of which `transfer_fraction` has arrived. Time in the queue or blocked by a node does not count.
[[nodiscard]] ProgressEstimate estimate_progress(proto::JobKind kind, const proto::JobProgress& progress,
                                                 double now_seconds, double transfer_fraction);

}  // namespace coreset
