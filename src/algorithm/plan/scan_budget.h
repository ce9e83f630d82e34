#pragma once

#include <cstddef>
#include <cstdint>

#include "algorithm/plan/budget.h"
#include "proto/job.pb.h"

// The bytes of the steps in which sites read all rows, and the budget of each kind of job (docs/byte-budget.md).
namespace coreset {

// Centers travel in chunks of this size, which bounds a relay's memory per site call.
inline constexpr std::size_t kCenterChunkSizeBytes = std::size_t{256} << 10;

// Of a RowTransform that standardizes.
std::uint64_t bound_feature_table_bytes(std::uint64_t dimension);
std::uint64_t bound_label_summary_bytes(std::uint64_t center_count);

// The bytes that an assign job needs on one link, to a site or to a relay, without faults.
std::uint64_t bound_assign_link_bytes(std::uint64_t center_count, std::uint64_t dimension, bool has_float64_centers);

// The published limit on the bytes of a job of any kind, retries included.
ByteBudget compute_job_budget(const proto::JobParameters& parameters, const JobShape& shape);

}  // namespace coreset
