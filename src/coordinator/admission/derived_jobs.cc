#include "coordinator/admission/derived_jobs.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "algorithm/plan/algorithm_version.h"
#include "api/job_json.h"
#include "coordinator/admission/job_admission.h"
#include "coordinator/admission/pinned_versions.h"
#include "coordinator/admission/site_location.h"
#include "rpc/node_name.h"

namespace coreset {
namespace {

void check_done(const proto::JobRecord& source, std::string_view operation) {
  if (source.state() == proto::JOB_STATE_DONE) return;
  throw Error(ErrorCode::kConflict, "cannot {} job_id={}: state={}, expected done", operation,
              source.specification().job_id(), get_state_name(source.state()));
}

// The segment of a row in a nested job is not always that of its nearest center.
void check_not_nested(const proto::JobRecord& source, std::string_view operation) {
  const proto::JobParameters& parameters = source.specification().parameters();
  check_argument(!parameters.is_nested(),
                 "cannot {} job_id={}: it is nested, so its centers do not define its segments; use its "
                 "source_job_id={}, and map each label through the parent_ids of the nested job's report",
                 operation, source.specification().job_id(), parameters.source_job_id());
}

proto::JobRecord copy_inputs(const proto::JobRecord& source) {
  proto::JobRecord record;
  *record.mutable_specification() = source.specification();
  record.mutable_specification()->set_algorithm_version(kAlgorithmVersion);
  *record.mutable_versions() = source.versions();
  record.set_has_fixed_versions(true);
  record.set_source_pin_job_id(get_pin_job_id(source));
  record.set_first_partition(source.first_partition());
  record.set_last_partition(source.last_partition());
  *record.mutable_schema() = source.schema();
  return record;
}

// Gives the job's sites, apart from the excluded ones, their current regions and relays. A result depends on the
// regions, so a rerun cannot follow a site that has moved.
void update_regions(const ClusterConfig& config, const DatasetCatalog& catalog, bool is_rerun,
                    proto::JobRecord& record) {
  proto::JobSpecification& specification = *record.mutable_specification();
  const SiteRegions current = locate_sites(config, catalog);
  // A site without rows stays in the version list, even if it has left the cluster.
  auto& kept_versions = *record.mutable_versions()->mutable_versions();
  kept_versions.erase(std::ranges::remove_if(kept_versions,
                                             [&](const proto::SiteVersion& version) {
                                               return std::ranges::binary_search(
                                                   specification.parameters().excluded_sites(), version.site());
                                             })
                          .begin(),
                      kept_versions.end());
  const auto versions = index_versions(record.versions());
  SiteRegions sites;
  for (const proto::Region& region : specification.regions()) {
    for (const std::string& site : region.sites()) {
      // An excluded site has no version, and a deleted source has lost all.
      if (!versions.contains(site)) continue;
      if (current.contains(site)) sites.emplace(site, current.at(site));
      if (versions.at(site)->row_count() == 0) continue;
      check_argument(current.contains(site),
                     "cannot read the rows of job_id={}: site={} is retired or no longer in the cluster",
                     specification.job_id(), site);
      check_argument(!is_rerun || current.at(site)->name == region.name(),
                     "cannot rerun job_id={}: site={} is no longer in region={}", specification.job_id(), site,
                     region.name());
    }
  }
  const std::vector<proto::Region> regions = group_sites(sites);
  specification.mutable_regions()->Assign(regions.begin(), regions.end());
}

// Adds the sites that `options` leave out to the excluded ones.
void exclude_sites(const ClusterConfig& config, const DatasetCatalog& catalog, const AssignOptions& options,
                   proto::JobSpecification& specification) {
  auto known_sites = locate_sites(config, catalog) | std::views::keys | std::ranges::to<std::set>();
  known_sites.insert_range(catalog.sites | std::views::keys);
  proto::JobParameters& parameters = *specification.mutable_parameters();
  std::set<std::string> excluded(parameters.excluded_sites().begin(), parameters.excluded_sites().end());
  for (const std::string& site : options.excluded_sites) {
    check_argument(known_sites.contains(site), "excluded_sites names site={}, which is not in the cluster",
                   escape_name(site));
  }
  for (const std::string& site : options.sites) {
    check_argument(known_sites.contains(site), "sites names site={}, which is not in the cluster", escape_name(site));
    check_argument(!excluded.contains(site), "job_id={} excluded site={}; use --newest to label its rows",
                   specification.job_id(), site);
  }
  for (const std::string& site : known_sites) {
    if (!options.sites.empty() && !std::ranges::contains(options.sites, site)) excluded.insert(site);
  }
  excluded.insert_range(options.excluded_sites);
  parameters.mutable_excluded_sites()->Assign(excluded.begin(), excluded.end());
}

proto::JobRecord derive_record(const proto::JobRecord& source, proto::JobKind kind) {
  proto::JobRecord record = copy_inputs(source);
  proto::JobSpecification& specification = *record.mutable_specification();
  if (specification.coreset_k() == 0) specification.set_coreset_k(specification.parameters().k());
  specification.mutable_parameters()->set_kind(kind);
  specification.mutable_parameters()->set_source_job_id(specification.job_id());
  specification.mutable_parameters()->clear_initial_centers_digest();
  specification.mutable_parameters()->clear_warm_start_job_id();
  specification.mutable_parameters()->clear_comparison_job_id();
  specification.mutable_parameters()->clear_is_nested();
  return record;
}

}  // namespace

proto::JobRecord make_rerun_record(const ClusterConfig& config, const CatalogState& state,
                                   const proto::JobRecord& source) {
  check_done(source, "rerun");
  if (source.specification().algorithm_version() != kAlgorithmVersion) {
    throw Error(ErrorCode::kConflict,
                "cannot rerun job_id={}: it ran under algorithm_version={}, and this coordinator's {} gives another "
                "coreset; fetch the job, or submit a new one",
                source.specification().job_id(), source.specification().algorithm_version(), kAlgorithmVersion);
  }
  proto::JobRecord record = copy_inputs(source);
  if (source.specification().parameters().kind() != proto::JOB_KIND_RECLUSTER) {
    update_regions(config, state.get_dataset(source.specification().parameters().dataset()), true, record);
  }
  // An abandoned plan leaves no trace in the result, and a rerun would have to transfer all of its rows.
  if (source.result().plan().is_inherited()) record.set_plan_source_job_id(source.plan_source_job_id());
  record.mutable_original()->set_job_id(source.specification().job_id());
  record.mutable_original()->set_digest(source.result().digest());
  record.mutable_original()->set_algorithm_version(source.specification().algorithm_version());
  return record;
}

proto::JobRecord make_assign_record(const ClusterConfig& config, const CatalogState& state,
                                    const proto::JobRecord& source, const AssignOptions& options) {
  check_done(source, "assign");
  check_not_nested(source, "assign");
  check_argument(options.site_timeout_seconds > 0, "site_timeout_seconds=0, expected at least 1");
  proto::JobRecord record = derive_record(source, proto::JOB_KIND_ASSIGN);
  proto::JobSpecification& specification = *record.mutable_specification();
  proto::JobParameters& parameters = *specification.mutable_parameters();
  parameters.set_site_timeout_seconds(options.site_timeout_seconds);
  parameters.set_has_float64_centers(source.result().has_float64_centers());
  parameters.set_comparison_job_id(options.comparison_job_id);
  parameters.set_allow_empty_sites(parameters.allow_empty_sites() || options.allow_empty_sites);
  const bool has_other_rows =
      !options.dataset.empty() || !options.first_partition.empty() || !options.last_partition.empty();
  if (has_other_rows) {
    if (!options.dataset.empty()) parameters.set_dataset(options.dataset);
    parameters.set_first_partition(options.first_partition);
    parameters.set_last_partition(options.last_partition);
  }
  record.set_has_fixed_versions(!has_other_rows && !options.uses_newest_versions);
  if (!record.has_fixed_versions()) parameters.clear_excluded_sites();
  const DatasetCatalog& catalog = state.get_dataset(parameters.dataset());
  exclude_sites(config, catalog, options, specification);
  if (record.has_fixed_versions()) {
    update_regions(config, catalog, false, record);
  } else {
    const SiteRegions current = locate_sites(config, catalog);
    for (const std::string& site : options.sites) {
      check_argument(current.contains(site), "sites names site={}, which is retired or no longer in the cluster", site);
    }
    *specification.mutable_regions() = make_specification(config, catalog, parameters).regions();
    record.clear_versions();
    record.clear_source_pin_job_id();
    record.clear_first_partition();
    record.clear_last_partition();
  }
  return record;
}

proto::JobRecord make_recluster_record(const proto::JobRecord& source, const ReclusterOptions& options) {
  check_done(source, "recluster");
  proto::JobRecord record = derive_record(source, proto::JOB_KIND_RECLUSTER);
  const std::uint32_t coreset_k = record.specification().coreset_k();
  check_argument(options.k >= 1 && options.k <= coreset_k,
                 "cannot recluster job_id={}: k={}, expected 1 to {}, the k of its coreset; submit a new job for more",
                 source.specification().job_id(), options.k, coreset_k);
  proto::JobParameters& parameters = *record.mutable_specification()->mutable_parameters();
  record.set_delete_after_seconds(options.delete_after_seconds);
  parameters.set_k(options.k);
  parameters.set_seed(options.seed);
  parameters.set_warm_start_job_id(options.warm_start_job_id);
  parameters.set_is_nested(options.is_nested);
  if (!options.is_nested) return record;
  const proto::JobParameters& source_parameters = source.specification().parameters();
  check_argument(source_parameters.kind() != proto::JOB_KIND_ASSIGN,
                 "cannot nest the segments of job_id={}: kind=assign; name its source_job_id={}, which has the same "
                 "segments",
                 source.specification().job_id(), source_parameters.source_job_id());
  check_argument(options.k <= source_parameters.k(), "cannot nest the segments of job_id={}: k={}, expected at most {}",
                 source.specification().job_id(), options.k, source_parameters.k());
  return record;
}

void check_same_features(std::string_view operation, const proto::JobRecord& record, const proto::JobRecord& source) {
  check_done(source, operation);
  const std::string& job_id = source.specification().job_id();
  const proto::JobParameters& parameters = record.specification().parameters();
  const proto::JobParameters& previous = source.specification().parameters();
  const std::uint32_t dimension = compute_job_size(record.specification(), record.versions()).shape.dimension;
  check_argument(dimension == 0 || dimension == source.result().dimension(),
                 "cannot {} job_id={}: dimension={}, expected {}", operation, job_id, dimension,
                 source.result().dimension());
  const auto [name, expected_name] =
      std::ranges::mismatch(record.schema().feature_names(), source.schema().feature_names());
  if (name != record.schema().feature_names().end() && expected_name != source.schema().feature_names().end()) {
    throw Error(ErrorCode::kInvalidArgument, "cannot {} job_id={}: the rows have column={} where it had {}", operation,
                job_id, *name, *expected_name);
  }
  const std::string& column = record.schema().vector_column();
  const std::string& expected_column = source.schema().vector_column();
  check_argument(column.empty() || expected_column.empty() || column == expected_column,
                 "cannot {} job_id={}: the rows have vector_column={} where it had {}", operation, job_id, column,
                 expected_column);
  check_argument(parameters.should_standardize() == previous.should_standardize() &&
                     parameters.is_cosine() == previous.is_cosine(),
                 "cannot {} job_id={}: standardize={} and metric={}, expected {} and {}", operation, job_id,
                 parameters.should_standardize(), get_metric_name(parameters), previous.should_standardize(),
                 get_metric_name(previous));
}

void check_earlier_centers(std::string_view operation, const proto::JobRecord& record, const proto::JobRecord& source) {
  check_same_features(operation, record, source);
  check_not_nested(source, operation);
  const std::uint32_t k = record.specification().parameters().k();
  check_argument(k >= source.result().center_count(),
                 "cannot {} job_id={}: k={}, expected at least its center_count={}; recluster it first", operation,
                 source.specification().job_id(), k, source.result().center_count());
}

}  // namespace coreset
