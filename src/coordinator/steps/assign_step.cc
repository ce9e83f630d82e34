#include "coordinator/steps/assign_step.h"

#include <numeric>

#include "algorithm/analytics/label_summary.h"
#include "algorithm/analytics/previous_centers.h"
#include "algorithm/budget/scan_budget.h"
#include "base/bytes.h"
#include "base/matrix_operations.h"
#include "base/message.h"
#include "coordinator/steps/center_steps.h"
#include "features/rounding_error.h"

namespace coreset {
namespace {

std::string encode_centers(const proto::JobResult& result, const Float64Matrix& centers) {
  if (result.has_float64_centers()) return std::string(view_bytes(centers.get_view().get_values()));
  return std::string(view_bytes(convert_matrix<float>(centers.get_view()).get_view().get_values()));
}

void deliver_centers(JobOperation& operation, const RegionClients& regions,
                     const std::vector<proto::RegionSetup>& setups, const JobSources& sources) {
  operation.progress.start_step("centers");
  proto::AssignCenters centers;
  centers.set_centers(encode_centers(sources.source->result, sources.source->centers));
  if (sources.comparison != nullptr) {
    centers.set_has_float64_previous_centers(sources.comparison->result.has_float64_centers());
    encode_previous_centers(encode_centers(sources.comparison->result, sources.comparison->centers),
                            sources.comparison->centers.get_dimension(), centers);
    *centers.mutable_previous_transform() = sources.comparison->result.transform();
    centers.mutable_previous_transform()->set_should_skip_zero_vectors(centers.previous_transform().should_normalize());
  }
  const std::string center_bytes = centers.SerializeAsString();
  for (std::size_t region = 0; region < regions.size(); ++region) {
    proto::RelayLogEntry entry;
    *entry.mutable_scan_setup() = setups[region];
    regions[region]->append_entry(entry);
    *entry.mutable_transform() = sources.source->result.transform();
    regions[region]->append_entry(entry);
    for (std::size_t offset = 0; offset < center_bytes.size(); offset += kCenterChunkSizeBytes) {
      entry.set_center_chunk(center_bytes.substr(offset, kCenterChunkSizeBytes));
      regions[region]->append_entry(entry);
    }
  }
  proto::RelayRequest delivery;
  delivery.mutable_deliver();
  call_regions(operation, regions, "centers", "centers/delivered", [&](std::size_t) { return delivery; });
  operation.progress.finish_step("centers");
}

// A restore may have removed one site's labels while the job waited for another. So all sites confirm at the end, and
// again if that round waited too.
void confirm_labels(JobOperation& operation, const RegionClients& regions) {
  constexpr int kMaxRoundCount = 4;
  constexpr Milliseconds kMaxRoundTime{2000};
  Runtime& runtime = operation.dependencies.runtime;
  for (int round = 0; round < kMaxRoundCount; ++round) {
    const Milliseconds start_time = runtime.get_monotonic_time();
    proto::RelayRequest call;
    call.set_confirm_labels(runtime.generate_identifier());
    call_regions(operation, regions, "assign", "", [&](std::size_t) { return call; });
    if (runtime.get_monotonic_time() - start_time <= kMaxRoundTime) return;
  }
}

// Returns one summary per region.
std::vector<proto::LabelSummary> label_regions(JobOperation& operation, const RegionClients& regions) {
  operation.progress.start_step("assign");
  proto::RelayRequest call;
  call.mutable_assign();
  std::vector<proto::LabelSummary> summaries;
  for (const std::string& payload :
       call_regions(operation, regions, "assign", "assign", [&](std::size_t) { return call; })) {
    summaries.push_back(parse_message<proto::LabelSummary>(payload));
  }
  confirm_labels(operation, regions);
  operation.progress.finish_step("assign");
  return summaries;
}

void check_label_rounding(const proto::LabelSummary& total, const SourceJob& source, double epsilon) {
  // The centers of an exact fit are rounded rows, so the rows that they fit have a cost of about their rounding errors.
  const bool is_exact_fit =
      source.result.estimated_cost() == 0 ||
      (source.result.has_exact_fit() && source.result.exact_fit().center_count() <= source.result.center_count());
  if (total.cost() == 0 ||
      (is_exact_fit &&
       is_rounding_noise(total.cost(), sum_weighted_squares(source.centers, total.cluster_weights())))) {
    return;
  }
  // Twice a clustering job's limit, so that rows which their own job accepted by its estimated cost are not refused.
  const auto check_cost = [&](double rounding_cost, double cost) {
    check_argument(
        is_cost_resolved(rounding_cost, cost, 2 * kRoundingShare * epsilon),
        "cannot label accurately: rounding the rows to float32 has rounding_cost={:.3g}, which is too much for "
        "cost={:.3g} and epsilon={}; replace the columns' fill values, or ingest with --allow-precision-loss",
        rounding_cost, cost, epsilon);
  };
  check_cost(total.rounding_cost(), total.cost());
  if (is_exact_fit) return;
  // A fill value without a center causes the rounding of its column, and also has nearly all of the cost.
  const double weight = std::accumulate(total.cluster_weights().begin(), total.cluster_weights().end(), 0.0);
  check_cost(total.center_rounding_cost(), source.result.estimated_cost() * weight / source.result.total_weight());
}

}  // namespace

proto::LabelingInput make_labeling_input(const proto::JobRecord& record, const Float64Matrix& centers,
                                         const proto::SiteVersion& version) {
  proto::LabelingInput input;
  input.mutable_setup()->set_dataset(record.specification().parameters().dataset());
  input.mutable_setup()->set_dimension(version.dimension());
  input.mutable_setup()->set_has_float64_centers(record.result().has_float64_centers());
  *input.mutable_version() = version;
  *input.mutable_transform() = record.result().transform();
  input.mutable_centers()->set_centers(encode_centers(record.result(), centers));
  return input;
}

proto::JobResult assign_rows(JobOperation& operation, const RegionClients& regions,
                             const std::vector<proto::RegionSetup>& setups, const JobSources& sources) {
  deliver_centers(operation, regions, setups, sources);
  const std::vector<proto::LabelSummary> summaries = label_regions(operation, regions);
  proto::StoredProfile profile;
  profile.set_format_version(kProfileFormatVersion);
  const proto::LabelSummary& total = *profile.mutable_total() = merge_label_summaries(summaries);
  const std::uint64_t point_count = std::reduce(total.cluster_sizes().begin(), total.cluster_sizes().end());
  if (point_count + total.zero_vector_count() != setups.front().job().row_count()) {
    throw Error(ErrorCode::kInternal, "the sites scanned row_count={}, expected {}",
                point_count + total.zero_vector_count(), setups.front().job().row_count());
  }
  check_label_rounding(total, *sources.source, setups.front().job().epsilon());
  for (std::size_t region = 0; region < regions.size(); ++region) {
    proto::RegionSizes& sizes = *profile.add_regions();
    sizes.set_region(regions[region]->get_region().name());
    *sizes.mutable_cluster_sizes() = summaries[region].cluster_sizes();
  }
  operation.dependencies.context.store_blob(kProfileKey, profile.SerializeAsString());

  proto::JobResult result = store_assignment(operation, *sources.source, total);
  result.add_blob_keys(kProfileKey);
  result.set_point_count(point_count);
  result.set_zero_vector_count(total.zero_vector_count());
  result.set_total_weight(std::accumulate(total.cluster_weights().begin(), total.cluster_weights().end(), 0.0));
  return result;
}

}  // namespace coreset
