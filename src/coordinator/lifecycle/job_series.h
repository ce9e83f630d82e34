// A series is a named chain of cluster jobs, each of which starts warm from the last done one (docs/nightly.md). The
// catalog lists its jobs in the order of their pins, and notes each one's result before the job store has it. So a
// restored job store can hide neither a job nor that it was done, and cannot add an earlier job after a later one.
#pragma once

#include <optional>
#include <string>

#include "coordinator/lifecycle/leader_context.h"

namespace coreset {

[[nodiscard]] std::optional<proto::JobRecord> find_unfinished_job(const LeaderContext& leader,
                                                                  const std::string& dataset,
                                                                  const std::string& series);
// Returns whether an unfinished job reads the partitions that it would select now.
[[nodiscard]] bool has_newest_partitions(const LeaderContext& leader, const proto::JobRecord& record);

// Returns the value of JobRecord.series_result_count for a job that is submitted now.
[[nodiscard]] std::uint64_t count_series_results(const CatalogState& state, const proto::JobRecord& record);
// Throws kNotFound if the job is not yet in its series, and another one has had a result there since its submission.
void check_series_order(const CatalogState& state, const proto::JobRecord& record);

// Returns the last done job of a series without an unfinished one. If that is deleted, it has series_centers.
[[nodiscard]] std::optional<proto::JobRecord> find_series_head(const LeaderContext& leader, const std::string& dataset,
                                                               const std::string& series);

// Returns what the deletion of `record` stores as its series_centers.
[[nodiscard]] std::string select_series_centers(const LeaderContext& leader, const proto::JobRecord& record);
// Clears the series_centers of each job whose series has continued or is gone. No deletion may run meanwhile.
void clear_series_centers(const LeaderContext& leader);

}  // namespace coreset
