#pragma once

#include "coordinator/lifecycle/leader_context.h"

namespace coreset {

// Pins, computes and commits, or releases the job, as the state of its `record` requires. A job's own error becomes its
// final state. Throws if the stage must be repeated, by this leader or the next.
void run_stage(const LeaderContext& leader, ActiveJob& job, const proto::JobRecord& record);

}  // namespace coreset
