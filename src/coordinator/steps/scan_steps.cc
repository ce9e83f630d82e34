#include "coordinator/steps/scan_steps.h"

#include <algorithm>
#include <numeric>

#include "algorithm/analytics/label_summary.h"
#include "algorithm/plan/message_bounds.h"
#include "algorithm/plan/scan_budget.h"
#include "base/bytes.h"
#include "base/matrix_operations.h"
#include "base/message.h"

namespace coreset {
namespace {

void append_scan_setups(const RegionClients& regions, const std::vector<proto::RegionSetup>& setups) {
  for (std::size_t region = 0; region < regions.size(); ++region) {
    proto::RelayLogEntry entry;
    *entry.mutable_scan_setup() = setups[region];
    regions[region]->append_entry(entry);
  }
}

void append_transform(const RegionClients& regions, const proto::RowTransform& transform) {
  proto::RelayLogEntry entry;
  *entry.mutable_transform() = transform;
  for (const auto& region : regions) region->append_entry(entry);
}

// Runs one checkpointed step.
std::vector<std::string> call_sites(JobOperation& operation, const RegionClients& regions, const std::string& step,
                                    const proto::RelayRequest& call) {
  operation.progress.start_step(step);
  std::vector<std::string> payloads = call_regions(operation, regions, step, step, [&](std::size_t) { return call; });
  operation.progress.finish_step(step);
  return payloads;
}

void check_scanned_row_count(std::uint64_t row_count, const proto::JobSetup& job) {
  if (row_count == job.row_count()) return;
  throw Error(ErrorCode::kInternal, "the sites scanned row_count={}, expected {}", row_count, job.row_count());
}

}  // namespace

proto::LabelSummary assign_rows(JobOperation& operation, const RegionClients& regions,
                                const std::vector<proto::RegionSetup>& setups, const proto::RowTransform& transform,
                                Float64MatrixView centers) {
  operation.progress.start_step("centers");
  append_scan_setups(regions, setups);
  append_transform(regions, transform);
  const bool is_float64 = setups.front().job().has_float64_centers();
  const Matrix rounded_centers = convert_matrix<float>(centers);
  const std::string_view center_bytes =
      is_float64 ? view_bytes(centers.get_values()) : view_bytes(rounded_centers.get_view().get_values());
  const std::size_t chunk_count = (center_bytes.size() + kCenterChunkSizeBytes - 1) / kCenterChunkSizeBytes;
  for (std::size_t chunk = 0; chunk < chunk_count; ++chunk) {
    proto::RelayLogEntry entry;
    entry.set_center_chunk(center_bytes.substr(chunk * kCenterChunkSizeBytes, kCenterChunkSizeBytes));
    for (const auto& region : regions) region->append_entry(entry);
  }
  proto::RelayRequest delivery;
  delivery.mutable_deliver();
  call_regions(operation, regions, "centers", "centers/delivered", [&](std::size_t) { return delivery; });
  operation.progress.finish_step("centers");
  operation.progress.advance_fraction(0.1);

  proto::RelayRequest call;
  call.mutable_assign();
  proto::LabelSummary total;
  for (const std::string& payload : call_sites(operation, regions, "assign", call)) {
    merge_label_summary(total, parse_message<proto::LabelSummary>(payload));
  }
  check_scanned_row_count(
      std::accumulate(total.cluster_sizes().begin(), total.cluster_sizes().end(), total.zero_vector_count()),
      setups.front().job());
  return total;
}

}  // namespace coreset
