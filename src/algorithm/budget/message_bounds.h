#pragma once

#include <cstdint>

#include "algorithm/plan/job_plan.h"

// Upper bounds on payload sizes that hold for any data. Callers reserve them, and the budget is their sum.
namespace coreset {

// One site's entry in a pin, draw or release message, or in a BlockedStatus, apart from its name.
inline constexpr std::uint64_t kSiteEntrySizeBytes = 256;
// The fields of a request or reply around its payload.
inline constexpr std::uint64_t kEnvelopeSizeBytes = 1024;

// Of a weight and a cost per cell.
std::uint64_t bound_cell_table_bytes(std::uint64_t cell_count);

}  // namespace coreset
