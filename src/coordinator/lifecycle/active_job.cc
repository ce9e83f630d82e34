#include "coordinator/lifecycle/active_job.h"

#include <algorithm>

namespace coreset {

void ActiveJob::set_size(const JobSize& size) {
  if (region_shares.empty()) memory = size.memory;
  if (size.shape.row_count == 0) return;
  const double largest_share = std::ranges::max(size.region_shares);
  const ComputationEstimate seconds = estimate_computation(size.shape, largest_share, {});
  computation_seconds = seconds.site + seconds.relay + seconds.coordinator + seconds.coordinator_after_transfer;
  // That estimate covers a sample, whereas an assign job reads every row.
  if (record.specification().parameters().kind() == proto::JOB_KIND_ASSIGN) {
    const auto row_count = static_cast<double>(size.shape.row_count);
    computation_seconds *= std::max(1.0, row_count / static_cast<double>(JobPlan(size.shape).reservoir_row_count));
  }
}

}  // namespace coreset
