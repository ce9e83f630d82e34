#include "algorithm/budget/scan_budget.h"

#include "algorithm/analytics/label_summary.h"

namespace coreset {
namespace {

// A link may carry its bytes this many times.
constexpr std::uint64_t kAttemptCount = 3;
// Handshakes, envelopes and heartbeats on one link.
constexpr std::uint64_t kAssignOverheadBytes = 48 << 10;
// One site's entries in its relay's pin, setup and replies.
constexpr std::uint64_t kSiteCrossRegionBytes = 1 << 10;
// The retry allowance of small jobs.
constexpr std::uint64_t kRegionRetryBytes = 2 << 20;

ByteBudget sum_links(const JobShape& shape, std::uint64_t link_bytes) {
  const std::uint64_t cross_region =
      kAttemptCount * (shape.region_count * link_bytes + shape.site_count * kSiteCrossRegionBytes) +
      shape.region_count * kRegionRetryBytes;
  return {.total = cross_region + kAttemptCount * shape.site_count * link_bytes, .cross_region = cross_region};
}

}  // namespace

std::uint64_t bound_feature_table_bytes(std::uint64_t dimension) { return 2 * dimension * sizeof(double) + 32; }

std::uint64_t bound_label_summary_bytes(std::uint64_t center_count, bool has_moves) {
  return 26 * center_count + 128 + (has_moves ? 20 * center_count + 12 * get_max_move_count(center_count) : 0);
}

std::uint64_t bound_assign_center_bytes(const proto::JobParameters& parameters, const JobShape& shape) {
  const std::uint64_t value_count = std::uint64_t{shape.k} * shape.dimension;
  const std::uint64_t transform_bytes = bound_feature_table_bytes(shape.dimension);
  return value_count * (parameters.has_float64_centers() ? sizeof(double) : sizeof(float)) + transform_bytes +
         (parameters.comparison_job_id().empty() ? 0 : value_count * sizeof(double) + transform_bytes);
}

ByteBudget compute_job_budget(const proto::JobParameters& parameters, const JobShape& shape) {
  if (parameters.kind() == proto::JOB_KIND_RECLUSTER) return {};
  if (parameters.kind() == proto::JOB_KIND_ASSIGN) {
    const std::uint64_t payload_bytes = bound_assign_center_bytes(parameters, shape) +
                                        bound_label_summary_bytes(shape.k, !parameters.comparison_job_id().empty());
    // TLS records and the envelope of each chunk add under 1/64.
    return sum_links(shape, payload_bytes + payload_bytes / 64 + kAssignOverheadBytes);
  }
  const ByteBudget budget = compute_byte_budget(shape);
  if (parameters.source_job_id().empty()) return budget;
  const ByteBudget added = compute_inheritance_budget(shape);
  return {.total = budget.total + added.total, .cross_region = budget.cross_region + added.cross_region};
}

}  // namespace coreset
