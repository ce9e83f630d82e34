#include "coordinator/steps/scan_steps.h"

#include <algorithm>
#include <numeric>

#include "algorithm/analytics/label_summary.h"
#include "algorithm/plan/message_bounds.h"
#include "algorithm/plan/scan_budget.h"
#include "algorithm/sampling/row_transform.h"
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

// Returns the number of rows that remain.
std::uint64_t apply_row_counts(const std::vector<std::string>& payloads, RegionClients& regions,
                               std::vector<proto::RegionSetup>& setups) {
  RegionClients remaining_regions;
  std::vector<proto::RegionSetup> remaining_setups;
  std::uint64_t row_count = 0;
  for (std::size_t region = 0; region < regions.size(); ++region) {
    const auto counts = parse_message<proto::RowCounts>(payloads[region]);
    check_argument(counts.row_counts_size() == setups[region].versions_size(),
                   "cannot use row counts: site_count={}, expected {}", counts.row_counts_size(),
                   setups[region].versions_size());
    proto::RegionSetup setup = setups[region];
    setup.clear_versions();
    setup.set_region_index(remaining_setups.size());
    for (int site = 0; site < counts.row_counts_size(); ++site) {
      if (counts.row_counts(site) == 0) continue;
      (*setup.add_versions() = setups[region].versions(site)).set_row_count(counts.row_counts(site));
      row_count += counts.row_counts(site);
    }
    if (setup.versions().empty()) continue;
    remaining_setups.push_back(std::move(setup));
    remaining_regions.push_back(std::move(regions[region]));
  }
  regions = std::move(remaining_regions);
  setups = std::move(remaining_setups);
  for (proto::RegionSetup& setup : setups) setup.mutable_job()->set_row_count(row_count);
  return row_count;
}

}  // namespace

TransformOutcome transform_rows(JobOperation& operation, RegionClients& regions,
                                std::vector<proto::RegionSetup>& setups) {
  const proto::JobParameters& parameters = operation.specification.parameters();
  const proto::JobSetup job = setups.front().job();
  append_scan_setups(regions, setups);

  TransformOutcome outcome;
  if (parameters.should_standardize()) {
    proto::RelayRequest call;
    call.mutable_measure();
    proto::FeatureMoments moments;
    for (const std::string& payload : call_sites(operation, regions, "measure", call)) {
      merge_feature_moments(moments, parse_message<proto::FeatureMoments>(payload));
    }
    check_scanned_row_count(moments.row_count(), job);
    outcome.transform = make_standardization(moments);
  }
  outcome.transform.set_should_normalize(parameters.is_cosine());
  outcome.transform.set_should_skip_zero_vectors(parameters.should_skip_zero_vectors());
  append_transform(regions, outcome.transform);

  proto::RelayRequest call;
  call.mutable_sketch();
  const std::uint64_t row_count = apply_row_counts(call_sites(operation, regions, "sketch", call), regions, setups);
  outcome.zero_vector_count = job.row_count() - row_count;
  check_argument(job.k() <= row_count, "k={} exceeds row_count={} of dataset={} without its zero_vector_count={}",
                 job.k(), row_count, job.dataset(), outcome.zero_vector_count);
  return outcome;
}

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
