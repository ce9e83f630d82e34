#include "coordinator/lifecycle/job_estimate.h"

#include <algorithm>

#include "algorithm/plan/scan_budget.h"
#include "coordinator/lifecycle/job_admission.h"

namespace coreset {
namespace {

// Planning figures: the sequential round trips of a job, and one core's time for each row of a site.
constexpr double kRoundTripCount = 30;
constexpr double kSiteRowSeconds = 1.2e-7;
constexpr double kSiteRowSecondsPerCenter = 5e-11;
// Of one core in a pass that measures or sketches all rows.
constexpr double kScanValuesPerSecond = 5e8;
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

Json encode_bytes(const ByteBudget& bytes) { return {{"total", bytes.total}, {"cross_region", bytes.cross_region}}; }

}  // namespace

Json estimate_job(const proto::JobSpecification& specification, const proto::VersionList& recorded_versions,
                  const ClusterLimits& limits, const EstimateOptions& options) {
  check_argument(options.link_mbit > 0, "link_mbit={}, expected a positive value", options.link_mbit);
  check_argument(options.link_rtt_ms >= 0, "link_rtt_ms={}, expected at least 0", options.link_rtt_ms);
  const proto::VersionList versions = apply_overrides(specification, recorded_versions, options);
  const JobSize size = compute_job_size(specification, versions);
  const JobShape& shape = size.shape;
  check_row_count(specification, shape);

  // estimate_bytes assumes equal shares and exactly one local region, whose relay link is counted with the site links.
  ByteBudget bytes = estimate_bytes(shape);
  JobShape remote_shape = shape;
  remote_shape.region_count = std::max(2U, shape.region_count);
  const proto::JobParameters& parameters = specification.parameters();
  const std::uint64_t transform_bytes =
      parameters.should_standardize() ? 2 * bound_feature_table_bytes(shape.dimension) : 0;
  bytes.total += (shape.site_count + shape.region_count) * transform_bytes;
  const std::uint64_t relay_link_bytes = transform_bytes + estimate_bytes(remote_shape).cross_region /
                                                               (remote_shape.region_count - 1) *
                                                               remote_shape.region_count / shape.region_count;
  const std::uint64_t site_link_bytes =
      bytes.total / shape.region_count - std::min(relay_link_bytes, bytes.total / shape.region_count);
  bytes.cross_region = 0;
  Json links = Json::array();
  for (const proto::Region& region : specification.regions()) {
    if (!region.is_local()) bytes.cross_region += relay_link_bytes;
    links.push_back({{"region", region.name()},
                     {"is_cross_region", !region.is_local()},
                     {"relay_link_bytes", relay_link_bytes},
                     {"site_link_bytes", site_link_bytes}});
  }

  const bool has_thin_link = bytes.cross_region > 0;
  const double transfer_seconds = has_thin_link ? static_cast<double>(relay_link_bytes) * 8e-6 / options.link_mbit : 0;
  const double round_trip_seconds = has_thin_link ? kRoundTripCount * options.link_rtt_ms / 1000 : 0;
  const int scan_count = parameters.should_standardize() ? 2 : static_cast<int>(parameters.is_cosine());
  const double site_seconds =
      static_cast<double>(std::ranges::max(versions.versions(), {}, &proto::SiteVersion::row_count).row_count()) *
      (kSiteRowSeconds + kSiteRowSecondsPerCenter * shape.k + scan_count * (shape.dimension / kScanValuesPerSecond));
  proto::JobParameters assign_parameters;
  assign_parameters.set_kind(proto::JOB_KIND_ASSIGN);
  return {
      {"parameters", encode_parameters(specification.parameters())},
      {"point_count", shape.row_count},
      {"dimension", shape.dimension},
      {"site_count", shape.site_count},
      {"bytes", encode_bytes(bytes)},
      {"budget", encode_bytes(compute_job_budget(parameters, shape))},
      {"assign_budget", encode_bytes(compute_job_budget(assign_parameters, shape))},
      {"links", links},
      {"memory_bytes", {{"relay", size.memory.relay_bytes}, {"coordinator", size.memory.coordinator_bytes}}},
      {"memory_limit_bytes", {{"relay", limits.relay_memory_bytes}, {"coordinator", limits.coordinator_memory_bytes}}},
      {"seconds",
       {{"transfer", transfer_seconds},
        {"round_trips", round_trip_seconds},
        {"largest_site", site_seconds},
        {"total", transfer_seconds + round_trip_seconds + site_seconds}}}};
}

}  // namespace coreset
