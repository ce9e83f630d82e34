#include "coordinator/admission/job_admission.h"

#include <algorithm>
#include <set>

#include "algorithm/budget/scan_budget.h"
#include "algorithm/plan/algorithm_version.h"
#include "base/error.h"
#include "base/partition_order.h"
#include "coordinator/admission/site_location.h"
#include "rpc/node_name.h"

namespace coreset {
namespace {

MemoryEstimate estimate_job_memory(const proto::JobSpecification& specification, const JobSize& size) {
  JobShape shape = size.shape;
  if (specification.parameters().kind() == proto::JOB_KIND_ASSIGN) {
    const std::uint64_t center_bytes = bound_assign_center_bytes(specification.parameters(), shape);
    const std::uint64_t call_bytes =
        3 * std::min<std::uint64_t>(center_bytes, kCenterChunkSizeBytes) +
        4 * bound_label_summary_bytes(shape.k, !specification.parameters().comparison_job_id().empty());
    return {.relay_bytes = 4 * center_bytes + shape.site_count * call_bytes,
            .coordinator_bytes = 8 * center_bytes + shape.region_count * call_bytes};
  }
  if (specification.parameters().kind() == proto::JOB_KIND_CLUSTER) {
    return estimate_memory(shape, std::ranges::max(size.region_shares));
  }
  shape.k = specification.coreset_k();
  return {.coordinator_bytes = estimate_memory(shape, std::ranges::max(size.region_shares)).coordinator_bytes};
}

}  // namespace

proto::JobSpecification make_specification(const ClusterConfig& config, const DatasetCatalog& catalog,
                                           proto::JobParameters parameters) {
  validate_parameters(parameters.k(), parameters.epsilon());
  check_argument(parameters.site_timeout_seconds() > 0, "site_timeout_seconds=0, expected at least 1");
  validate_transform(parameters);
  if (!parameters.first_partition().empty()) validate_name("first_partition", parameters.first_partition());
  if (!parameters.last_partition().empty()) {
    validate_name("last_partition", parameters.last_partition());
    check_argument(
        is_partition_in_range(parameters.last_partition(), parameters.first_partition(), parameters.last_partition()),
        "first_partition={} follows last_partition={}; numbers in names are compared by value",
        parameters.first_partition(), parameters.last_partition());
  }
  const std::set<std::string> excluded_sites(parameters.excluded_sites().begin(), parameters.excluded_sites().end());
  parameters.mutable_excluded_sites()->Assign(excluded_sites.begin(), excluded_sites.end());
  SiteRegions sites = locate_sites(config, catalog);
  for (const std::string& site : excluded_sites) {
    check_argument(sites.erase(site) > 0 || find_site(catalog, site) != nullptr,
                   "excluded_sites names site={}, which is not in the cluster", escape_name(site));
  }
  check_argument(!sites.empty(), "site_count=0 without the {} excluded_sites, expected at least 1",
                 excluded_sites.size());

  proto::JobSpecification specification;
  specification.set_algorithm_version(kAlgorithmVersion);
  // A region without sites is left out, so that its relays need not be reachable.
  for (proto::Region& region : group_sites(sites)) *specification.add_regions() = std::move(region);
  *specification.mutable_parameters() = std::move(parameters);
  return specification;
}

std::map<std::string_view, const proto::SiteVersion*> index_versions(const proto::VersionList& versions) {
  std::map<std::string_view, const proto::SiteVersion*> index;
  for (const proto::SiteVersion& version : versions.versions()) index[version.site()] = &version;
  return index;
}

JobSize compute_job_size(const proto::JobSpecification& specification, const proto::VersionList& versions,
                         std::span<const double> region_shares) {
  const auto index = index_versions(versions);
  JobSize size{.shape = {.k = specification.parameters().k(), .epsilon = specification.parameters().epsilon()}};
  for (const proto::Region& region : specification.regions()) {
    std::uint64_t region_row_count = 0;
    for (const std::string& site : region.sites()) {
      ++size.shape.site_count;
      const auto entry = index.find(site);
      if (entry == index.end() || entry->second->row_count() == 0) continue;
      region_row_count += entry->second->row_count();
      size.shape.dimension = std::max(size.shape.dimension, entry->second->dimension());
    }
    ++size.shape.region_count;
    size.shape.row_count += region_row_count;
    size.region_shares.push_back(static_cast<double>(region_row_count));
  }
  if (size.shape.row_count == 0) return size;
  for (double& share : size.region_shares) share /= static_cast<double>(size.shape.row_count);
  if (!region_shares.empty()) size.region_shares.assign_range(region_shares);
  size.memory = estimate_job_memory(specification, size);
  return size;
}

JobSize compute_job_size(const proto::JobRecord& record) {
  return compute_job_size(record.specification(), record.versions(), record.region_shares());
}

std::uint64_t count_rows(const proto::VersionList& versions) {
  std::uint64_t row_count = 0;
  for (const proto::SiteVersion& version : versions.versions()) row_count += version.row_count();
  return row_count;
}

void check_row_count(const proto::JobSpecification& specification, const JobShape& shape) {
  if (specification.parameters().kind() == proto::JOB_KIND_ASSIGN) {
    check_argument(shape.row_count > 0, "the selected sites and partitions of dataset={} have row_count=0",
                   specification.parameters().dataset());
    return;
  }
  check_argument(shape.k <= shape.row_count, "k={} exceeds row_count={} of dataset={}; lower k or ingest more rows",
                 shape.k, shape.row_count, specification.parameters().dataset());
}

void check_memory(const JobSize& size, const ClusterLimits& limits) {
  const auto check_limit = [&](std::string_view name, std::uint64_t needed_bytes, std::uint64_t limit_bytes) {
    if (needed_bytes <= limit_bytes) return;
    throw Error(ErrorCode::kResourceExhausted,
                "a job with k={}, epsilon={} and dimension={} needs {}={}, but the limit is {}; "
                "raise the limit, or lower k or the dimension, to whose product the memory is proportional",
                size.shape.k, size.shape.epsilon, size.shape.dimension, name, needed_bytes, limit_bytes);
  };
  check_limit("relay_memory_bytes", size.memory.relay_bytes - size.memory.movable_relay_bytes,
              limits.relay_memory_bytes);
  check_limit("coordinator_memory_bytes", size.memory.coordinator_bytes, limits.coordinator_memory_bytes);
}

}  // namespace coreset
