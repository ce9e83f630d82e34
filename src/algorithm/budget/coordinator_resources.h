#pragma once

#include <cstddef>
#include <cstdint>

#include "algorithm/plan/job_plan.h"

// What a cluster job takes on the coordinator. The factors are fitted to the measurements in journal 1962.
namespace coreset {

// Returns the typical size of a coded coreset row with its attributes.
double estimate_coded_row_bytes(const JobPlan& plan, double explained_share);

// Returns the job store's growth for `part_bytes` of new parts, `header_count` new headers, and the job's own blobs.
std::uint64_t estimate_result_bytes(const JobPlan& plan, double part_bytes, std::size_t header_count);

// Returns the peak anonymous memory.
std::uint64_t estimate_coordinator_memory(const JobShape& shape, std::uint64_t coreset_row_count);

}  // namespace coreset
