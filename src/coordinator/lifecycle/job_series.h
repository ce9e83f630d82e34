// A series is a named chain of cluster jobs, each of which starts warm from the last done one (docs/nightly.md). The
// catalog lists its jobs in the order of their pins, and notes each one's result before the job store has it. So a
// restored job store can hide neither a job nor that it was done.
#pragma once

#include <optional>
#include <string>

#include "coordinator/lifecycle/leader_context.h"

namespace coreset {

[[nodiscard]] std::optional<proto::JobRecord> find_unfinished_job(const LeaderContext& leader,
                                                                  const std::string& dataset,
                                                                  const std::string& series);
// Returns the last done job of a series without an unfinished one. If that is deleted, it has series_centers.
[[nodiscard]] std::optional<proto::JobRecord> find_series_head(const LeaderContext& leader, const std::string& dataset,
                                                               const std::string& series);

// Returns what the deletion of `record` stores as its series_centers.
[[nodiscard]] std::string select_series_centers(const LeaderContext& leader, const proto::JobRecord& record);
// Clears the series_centers of each job whose series has continued or is gone. No deletion may run meanwhile.
void clear_series_centers(const LeaderContext& leader);

}  // namespace coreset
