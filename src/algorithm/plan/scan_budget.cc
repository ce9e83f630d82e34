#include "algorithm/plan/scan_budget.h"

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

std::uint64_t bound_label_summary_bytes(std::uint64_t center_count) { return 10 * center_count + 64; }

std::uint64_t bound_assign_link_bytes(std::uint64_t center_count, std::uint64_t dimension, bool has_float64_centers) {
  const std::uint64_t value_size_bytes = has_float64_centers ? sizeof(double) : sizeof(float);
  const std::uint64_t payload_bytes = center_count * dimension * value_size_bytes +
                                      bound_feature_table_bytes(dimension) + bound_label_summary_bytes(center_count);
  // TLS records and the envelope of each chunk add under 1/64.
  return payload_bytes + payload_bytes / 64 + kAssignOverheadBytes;
}

ByteBudget compute_job_budget(const proto::JobParameters& parameters, const JobShape& shape) {
  if (parameters.kind() == proto::JOB_KIND_RECLUSTER) return {};
  if (parameters.kind() == proto::JOB_KIND_ASSIGN) {
    return sum_links(shape, bound_assign_link_bytes(shape.k, shape.dimension, parameters.has_float64_centers()));
  }
  return compute_byte_budget(shape);
}

}  // namespace coreset
