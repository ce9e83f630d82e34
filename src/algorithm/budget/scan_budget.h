#pragma once

#include <cstddef>
#include <cstdint>

#include "algorithm/budget/budget.h"
#include "proto/job.pb.h"

// The bytes of the steps in which sites read all rows, and the budget of each kind of job (docs/byte-budget.md).
namespace coreset {

// Centers travel in chunks of this size, which bounds a relay's memory per site call.
inline constexpr std::size_t kCenterChunkSizeBytes = std::size_t{256} << 10;

// Of a RowTransform that standardizes.
std::uint64_t bound_feature_table_bytes(std::uint64_t dimension);
std::uint64_t bound_label_summary_bytes(std::uint64_t center_count, bool has_moves);

// The centers and transforms that an assign job sends on each link.
std::uint64_t bound_assign_center_bytes(const proto::JobParameters& parameters, const JobShape& shape);

// The published limit on the bytes of a job of any kind, retries included.
ByteBudget compute_job_budget(const proto::JobParameters& parameters, const JobShape& shape);

}  // namespace coreset
