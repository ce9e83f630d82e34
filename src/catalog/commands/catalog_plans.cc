#include "catalog/commands/catalog_plans.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "catalog/state/catalog_queries.h"

namespace coreset {
namespace {

proto::CatalogEntry make_job_entry(proto::JobChange::Kind kind, const std::string& job_id) {
  proto::CatalogEntry entry;
  proto::JobChange& change = *entry.add_job_changes();
  change.set_kind(kind);
  change.set_job_id(job_id);
  return entry;
}

proto::CatalogEntry make_retirement_entry(const std::string& dataset, const std::string& site, bool is_retired,
                                          std::uint64_t version, std::int64_t unix_ms) {
  proto::CatalogEntry entry;
  proto::SiteChange& change = *entry.add_site_changes();
  change.set_dataset(dataset);
  change.set_site(site);
  change.set_is_retired(is_retired);
  change.set_version(version);
  change.set_commit_unix_ms(unix_ms);
  change.set_touches_all_names(true);
  return entry;
}

// `change` has its version.
void remove_all_partitions(const SiteState& site, bool should_purge, proto::SiteChange& change) {
  change.mutable_schema();
  for (const PartitionState& partition : site.partitions) {
    if (partition.is_current()) {
      proto::PartitionRemoval& removal = *change.add_removals();
      removal.set_number(partition.get_number());
      removal.set_version(change.version());
    }
    if (!site.is_dead(partition)) change.add_revoked_partitions(partition.get_number());
    if (should_purge && !partition.is_purged()) change.add_purged_partitions(partition.get_number());
  }
}

}  // namespace

proto::CatalogEntry plan_job_pin(const CatalogState& state, const std::string& job_id, const std::string& dataset,
                                 const proto::VersionList& versions, std::int64_t unix_ms) {
  const JobPin* job = state.find_job(job_id);
  if (job != nullptr && job->is_released) {
    throw Error(ErrorCode::kNotFound, "cannot pin the rows of job_id={}: it was {}; submit a new job", job_id,
                job->is_deleted ? "deleted" : "released");
  }
  proto::CatalogEntry entry = make_job_entry(proto::JobChange::KIND_PIN, job_id);
  proto::JobChange& change = *entry.mutable_job_changes(0);
  change.set_dataset(dataset);
  change.set_commit_unix_ms(unix_ms);
  for (const proto::SiteVersion& version : versions.versions()) {
    const JobPin::Selection* pinned = job == nullptr ? nullptr : job->find_selection(version.site());
    if (!version.partition_runs().empty()) {
      const SiteState* site = state.find_site(dataset, version.site());
      check_argument(site != nullptr, "cannot pin site={}: dataset={} has no such site", version.site(), dataset);
      check_partitions_live(*site, site->list_partitions(version.partition_runs()));
    }
    if (pinned == nullptr ? version.partition_runs().empty()
                          : std::ranges::equal(*pinned->runs, version.partition_runs())) {
      continue;
    }
    proto::SitePin& pin = *change.add_pins();
    pin.set_site(version.site());
    if (!version.partition_runs().empty()) pin.set_version(version.version());
    *pin.mutable_partition_runs() = version.partition_runs();
  }
  return job != nullptr && change.pins().empty() ? proto::CatalogEntry() : entry;
}

proto::CatalogEntry plan_job_result(const CatalogState& state, const std::string& job_id) {
  const JobPin* job = state.find_job(job_id);
  if (job == nullptr || job->has_result || job->end) return {};
  proto::CatalogEntry entry = make_job_entry(proto::JobChange::KIND_PIN, job_id);
  proto::JobChange& change = *entry.mutable_job_changes(0);
  change.set_dataset(job->dataset);
  change.set_commit_unix_ms(job->pin_unix_ms);
  change.set_has_result(true);
  return entry;
}

proto::CatalogEntry plan_job_release(const CatalogState& state, const std::string& job_id) {
  const JobPin* job = state.find_job(job_id);
  if (job == nullptr || job->is_released) return {};
  return make_job_entry(proto::JobChange::KIND_RELEASE, job_id);
}

proto::CatalogEntry plan_job_end(const CatalogState& state, const std::string& job_id, const proto::JobEnd& end) {
  const JobPin* job = state.find_job(job_id);
  if (job != nullptr && (job->end || job->is_deleted)) return {};
  proto::CatalogEntry entry = make_job_entry(proto::JobChange::KIND_RELEASE, job_id);
  *entry.mutable_job_changes(0)->mutable_end() = end;
  return entry;
}

proto::CatalogEntry plan_job_deletion(const CatalogState& state, const std::string& job_id) {
  const JobPin* job = state.find_job(job_id);
  if (job != nullptr && job->is_deleted) return {};
  return make_job_entry(proto::JobChange::KIND_DELETE, job_id);
}

proto::CatalogEntry plan_site_retirement(const CatalogState& state, const std::string& dataset, const std::string& site,
                                         bool should_purge, std::int64_t unix_ms) {
  static const SiteState kEmptySite;
  const SiteState* found = state.find_site(dataset, site);
  const SiteState& retired = found != nullptr ? *found : kEmptySite;
  proto::CatalogEntry entry = make_retirement_entry(dataset, site, true, retired.version + 1, unix_ms);
  proto::SiteChange& change = *entry.mutable_site_changes(0);
  remove_all_partitions(retired, should_purge, change);
  std::set<std::string_view> purged_names;
  for (const PartitionNumber number : change.purged_partitions()) {
    const std::string& name = retired.get_partition(number).get_name();
    if (purged_names.insert(name).second) change.add_purged_names(name);
  }
  return retired.is_retired && change.purged_partitions().empty() ? proto::CatalogEntry() : entry;
}

proto::CatalogEntry plan_dataset_deletion(const CatalogState& state, const std::string& dataset, std::int64_t unix_ms) {
  for (const std::string& operation_id : state.get_operations().get_running_ids()) {
    if (state.get_operations().find_record(operation_id)->parameters().dataset() != dataset) continue;
    throw Error(ErrorCode::kConflict,
                "cannot delete dataset={:?}: operation_id={} is running; wait for it, or cancel it", dataset,
                operation_id);
  }
  const DatasetCatalog& catalog = state.get_dataset(dataset);
  proto::CatalogEntry entry;
  // Before the first commit, a holder may have the rows of an interrupted or cancelled ingest.
  const auto may_have_rows = [](const SiteState& site) {
    return site.has_commit() || (site.version == 0 && !site.holders.empty());
  };
  if (catalog.copy_settings.ByteSizeLong() == 0 &&
      std::ranges::none_of(catalog.sites | std::views::values, may_have_rows))
    return entry;
  for (const auto& [name, site] : catalog.sites) {
    proto::SiteChange& change = *entry.add_site_changes() =
        make_retirement_entry(dataset, name, site.is_retired, site.version + 1, unix_ms).site_changes(0);
    change.set_is_deletion(true);
    remove_all_partitions(site, true, change);
  }
  proto::DatasetChange& change = *entry.add_dataset_changes();
  change.set_dataset(dataset);
  change.set_is_deletion(true);
  return entry;
}

proto::CatalogEntry plan_site_return(const CatalogState& state, const std::string& dataset, const std::string& site,
                                     std::int64_t unix_ms) {
  const SiteState* retired = state.find_site(dataset, site);
  if (retired == nullptr || !retired->is_retired) return {};
  return make_retirement_entry(dataset, site, false, retired->version + 1, unix_ms);
}

}  // namespace coreset
