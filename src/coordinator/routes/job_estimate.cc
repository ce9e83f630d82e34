#include "coordinator/routes/job_estimate.h"

#include <algorithm>
#include <ranges>

#include "algorithm/budget/scan_budget.h"
#include "algorithm/plan/sampling_plan.h"
#include "coordinator/admission/job_admission.h"
#include "coordinator/admission/version_selection.h"
#include "coordinator/lifecycle/plan_lineage.h"

namespace coreset {
namespace {

// The sequential round trips of a job, handshakes and refinement included.
constexpr double kRoundTripCount = 30;
constexpr double kInheritedRoundTripCount = 10;
constexpr std::uint32_t kMaxDimension = 1U << 20U;

proto::VersionList apply_overrides(const proto::JobSpecification& specification, proto::VersionList versions,
                                   const EstimateOptions& options) {
  const JobShape recorded = compute_job_size(specification, versions).shape;
  const std::uint32_t dimension = options.dimension.value_or(recorded.dimension);
  if (options.row_count) {
    versions.Clear();
    for (const proto::Region& region : specification.regions()) {
      for (const std::string& site : region.sites()) {
        const bool has_extra_row = std::cmp_less(versions.versions_size(), *options.row_count % recorded.site_count);
        proto::SiteVersion& version = *versions.add_versions();
        version.set_site(site);
        version.set_row_count(*options.row_count / recorded.site_count + (has_extra_row ? 1 : 0));
      }
    }
  }
  check_argument(dimension > 0 && dimension <= kMaxDimension,
                 "dimension={} for dataset={}, expected 1 to {}; ingest rows, or give row_count and dimension",
                 dimension, specification.parameters().dataset(), kMaxDimension);
  for (proto::SiteVersion& version : *versions.mutable_versions()) version.set_dimension(dimension);
  return versions;
}

// Returns the share of the larger of two selections that is in the same partitions as the other.
double compute_shared_fraction(const CatalogState& state, const proto::VersionList& versions,
                               const proto::JobRecord& earlier) {
  const JobPin* pin = state.find_job(earlier.specification().job_id());
  std::uint64_t shared_row_count = 0;
  for (const proto::SiteVersion& version : versions.versions()) {
    const JobPin::Selection* selection = pin == nullptr ? nullptr : pin->find_selection(version.site());
    if (selection == nullptr) continue;
    for (const PartitionState* partition : selection->site->list_partitions(version.partition_runs())) {
      if (contains_partition_number(*selection->runs, partition->get_number())) {
        shared_row_count += partition->description.row_count();
      }
    }
  }
  return static_cast<double>(shared_row_count) /
         static_cast<double>(std::max(count_rows(versions), count_rows(earlier.versions())));
}

Json encode_bytes(const ByteBudget& bytes) { return {{"total", bytes.total}, {"cross_region", bytes.cross_region}}; }

// Returns the members of the estimate that follow from each region's share of the sample.
Json estimate_regions(const proto::JobSpecification& specification, const JobSize& size, const SampleHistory& history,
                      const EstimateOptions& options) {
  ByteBudget bytes;
  RegionEstimate reuse;
  std::uint64_t max_thin_link_bytes = 0;
  Json links = Json::array();
  for (const auto& [region, share] : std::views::zip(specification.regions(), size.region_shares)) {
    const RegionEstimate estimate = estimate_region(size.shape, share, history);
    bytes.total += estimate.relay_link_bytes + estimate.site_link_bytes;
    reuse.reused_row_count += estimate.reused_row_count;
    reuse.reused_bytes += estimate.reused_bytes;
    links.push_back({{"region", region.name()},
                     {"is_cross_region", !region.is_local()},
                     {"relay_link_bytes", estimate.relay_link_bytes},
                     {"site_link_bytes", estimate.site_link_bytes}});
    if (region.is_local()) continue;
    bytes.cross_region += estimate.relay_link_bytes;
    max_thin_link_bytes = std::max(max_thin_link_bytes, estimate.relay_link_bytes);
  }
  const double transfer_seconds = static_cast<double>(max_thin_link_bytes) * 8e-6 / options.link_mbit;
  const double round_trip_count = history.is_plan_inherited ? kInheritedRoundTripCount : kRoundTripCount;
  const double round_trip_seconds = max_thin_link_bytes > 0 ? round_trip_count * options.link_rtt_ms / 1000 : 0;
  const ComputationEstimate seconds = estimate_computation(size.shape, std::ranges::max(size.region_shares), history);
  // The coordinator decodes and solves during the transfer.
  const double computation_seconds =
      seconds.relay + std::max(0.0, seconds.coordinator - transfer_seconds) + seconds.coordinator_after_transfer;
  return {{"bytes", encode_bytes(bytes)},
          {"reuse", {{"row_count", reuse.reused_row_count}, {"size_bytes", reuse.reused_bytes}}},
          {"links", links},
          {"seconds",
           {{"transfer", transfer_seconds},
            {"round_trips", round_trip_seconds},
            {"largest_site", seconds.site},
            {"computation", computation_seconds},
            {"total", transfer_seconds + round_trip_seconds + seconds.site + computation_seconds}}}};
}

}  // namespace

Json estimate_job(const ClusterConfig& config, CatalogLeader& catalog, JobLifecycle& lifecycle,
                  const proto::JobParameters& parameters, const EstimateOptions& options) {
  check_argument(options.link_mbit > 0, "link_mbit={}, expected a positive value", options.link_mbit);
  check_argument(options.link_rtt_ms >= 0, "link_rtt_ms={}, expected at least 0", options.link_rtt_ms);
  validate_name("dataset", parameters.dataset());
  auto state = catalog.read_state();
  const DatasetCatalog& dataset = state->get_dataset(parameters.dataset());
  proto::JobRecord job;
  const proto::JobSpecification& specification = *job.mutable_specification() =
      make_specification(config, dataset, parameters);
  *job.mutable_versions() =
      apply_overrides(specification, select_versions(config, dataset, specification).versions, options);
  state.unlock();
  SampleHistory history;
  if (const auto earlier = options.row_count || options.dimension ? std::nullopt : lifecycle.find_similar_job(job)) {
    *job.mutable_region_shares() = earlier->region_shares();
    history.coreset_fraction = static_cast<double>(earlier->result().coreset_row_count()) /
                               static_cast<double>(earlier->result().reservoir_row_count());
    history.reused_fraction = compute_shared_fraction(*catalog.read_state(), job.versions(), *earlier);
    // Standardization changes every row whenever any row changes.
    if (earlier->specification().parameters().seed() != parameters.seed() ||
        (parameters.should_standardize() && history.reused_fraction < 1)) {
      history.reused_fraction = 0;
    }
    history.is_plan_inherited =
        parameters.source_job_id() == earlier->specification().job_id() &&
        describe_plan_parameters(specification) == describe_plan_parameters(earlier->specification()) &&
        history.reused_fraction >= 1 - kMaxNewWeightShare;
  }
  const JobSize size = compute_job_size(job);
  check_row_count(specification, size.shape);

  proto::JobParameters assign_parameters;
  assign_parameters.set_kind(proto::JOB_KIND_ASSIGN);
  const ClusterLimits& limits = config.limits;
  Json estimate = {
      {"parameters", encode_parameters(specification.parameters())},
      {"point_count", size.shape.row_count},
      {"dimension", size.shape.dimension},
      {"site_count", size.shape.site_count},
      {"budget", encode_bytes(compute_job_budget(parameters, size.shape))},
      {"assign_budget", encode_bytes(compute_job_budget(assign_parameters, size.shape))},
      {"memory_bytes",
       {{"relay", std::clamp(limits.relay_memory_bytes, size.memory.relay_bytes - size.memory.movable_relay_bytes,
                             size.memory.relay_bytes)},
        {"coordinator", size.memory.coordinator_bytes}}},
      {"memory_limit_bytes", {{"relay", limits.relay_memory_bytes}, {"coordinator", limits.coordinator_memory_bytes}}}};
  estimate.update(estimate_regions(specification, size, history, options));
  return estimate;
}

}  // namespace coreset
