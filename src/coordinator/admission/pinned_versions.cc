#include "coordinator/admission/pinned_versions.h"

#include <algorithm>
#include <set>

#include "base/error.h"
#include "base/partition_order.h"
#include "coordinator/admission/site_location.h"

namespace coreset {

const std::string& get_pin_job_id(const proto::JobRecord& record) {
  if (record.specification().parameters().kind() != proto::JOB_KIND_RECLUSTER) return record.specification().job_id();
  return record.source_pin_job_id().empty() ? record.result().coreset_job_id() : record.source_pin_job_id();
}

proto::VersionList apply_pin(const CatalogState& state, const std::string& pin_job_id, proto::VersionList versions) {
  const JobPin* pin = state.find_job(pin_job_id);
  for (proto::SiteVersion& version : *versions.mutable_versions()) {
    version.clear_partition_runs();
    const JobPin::Selection* selection = pin == nullptr ? nullptr : pin->find_selection(version.site());
    if (selection == nullptr) continue;
    version.mutable_partition_runs()->Assign(selection->runs->begin(), selection->runs->end());
    // A record of job store version 1 describes no partitions.
    const SiteState& site = *selection->site;
    const proto::SiteVersion listed = describe_selection(site, site.list_partitions(*selection->runs));
    version.set_digest(listed.digest());
    version.set_partition_count(listed.partition_count());
    version.set_total_weight(listed.total_weight());
  }
  return versions;
}

proto::VersionList describe_pin(const DatasetCatalog& catalog, const JobPin& pin,
                                const proto::JobSpecification& specification) {
  const std::uint64_t pin_index = std::ranges::max(pin.selections, {}, &JobPin::Selection::index).index;
  proto::VersionList versions;
  for (const proto::Region& region : specification.regions()) {
    for (const std::string& name : region.sites()) {
      proto::SiteVersion& version = *versions.add_versions();
      version.set_site(name);
      const SiteState* site = find_site(catalog, name);
      if (site == nullptr) continue;
      const auto later = std::ranges::upper_bound(site->version_commits, pin_index, {}, &VersionCommit::index);
      if (later == site->version_commits.begin()) continue;
      const JobPin::Selection* selection = pin.find_selection(name);
      version =
          describe_selection(*site, site->list_partitions(selection == nullptr ? PartitionRuns() : *selection->runs));
      version.set_version(std::prev(later)->version);
      version.set_commit_unix_ms(std::prev(later)->unix_ms);
    }
  }
  return versions;
}

std::vector<const PartitionState*> list_selected_partitions(const DatasetCatalog& catalog,
                                                            const proto::SiteVersion& version) {
  const SiteState* site = find_site(catalog, version.site());
  return site == nullptr ? std::vector<const PartitionState*>() : site->list_partitions(version.partition_runs());
}

std::vector<const PartitionState*> list_live_partitions(const DatasetCatalog& catalog,
                                                        const proto::SiteVersion& version) {
  std::vector<const PartitionState*> partitions = list_selected_partitions(catalog, version);
  if (partitions.empty()) {
    throw Error(ErrorCode::kNotFound,
                "the catalog lacks the job's partitions in version={} of site={}; submit a new job", version.version(),
                version.site());
  }
  check_partitions_live(catalog.sites.at(version.site()), partitions);
  return partitions;
}

std::vector<PinnedPartition> describe_partitions(const DatasetCatalog& catalog, const proto::SiteVersion& version) {
  std::vector<PinnedPartition> partitions;
  for (const PartitionState* state : list_live_partitions(catalog, version)) {
    const proto::CatalogPartition& partition = state->description;
    if (partition.row_count() == 0) continue;
    partitions.push_back(
        {partition.name(), partition.digest(), partition.number(), partition.row_count(), partition.total_weight()});
  }
  return partitions;
}

void set_partition_range(const DatasetCatalog& catalog, proto::JobRecord& record) {
  std::set<std::string_view> names;
  for (const proto::SiteVersion& version : record.versions().versions()) {
    for (const PartitionState* partition : list_selected_partitions(catalog, version)) {
      names.insert(get_parent_partition(partition->get_name()));
    }
  }
  if (names.empty()) return;
  const auto [first, last] = std::ranges::minmax(names, is_partition_before);
  record.set_first_partition(first);
  record.set_last_partition(last);
}

}  // namespace coreset
