#include "coordinator/operations/operation_request.h"

#include <algorithm>
#include <filesystem>
#include <ranges>
#include <set>

#include "base/error.h"
#include "base/object_uri.h"
#include "coordinator/admission/job_admission.h"
#include "coordinator/admission/site_location.h"
#include "coordinator/admission/version_selection.h"
#include "rpc/node_name.h"

namespace coreset {
namespace {

// Each request to a relay or site repeats the parameters.
constexpr std::size_t kMaxParameterSizeBytes = 256 << 10;
// A table's files go to one site.
constexpr std::size_t kMaxTableSizeBytes = 8 << 20;

void validate_path(std::string_view parameter, const std::string& path) {
  // The record is stored and listed, so it must not hold credentials.
  is_object_uri(path) ? check_uri_has_no_credentials(path) : void(normalize_location(path));
  check_argument(
      (path.starts_with('/') || is_object_uri(path)) && escape_name(path) == path,
      "{}={:.200}, expected an absolute path or an s3:// URI without control characters, which each site resolves",
      parameter, escape_name(path));
}

void validate_table(const proto::OperationParameters& parameters) {
  validate_name("table_id", parameters.table_id());
  check_argument(parameters.paths().empty() && !parameters.has_partition() && parameters.sites_size() == 1,
                 "an ingest with table_id needs one entry in sites, and neither paths nor partition");
  const proto::TableSelection& selection = parameters.table_selection();
  check_argument(!parameters.table_columns().empty() && !parameters.feature_columns().empty() &&
                     !selection.digest().empty() && !selection.feature_digest().empty(),
                 "an ingest with table_id needs table_columns, feature_columns and the digests of table_selection");
  for (const std::string& name : parameters.table_empty_partitions()) validate_name("partition", name);
  for (const proto::TableFile& file : parameters.table_files()) {
    validate_name("partition", file.partition());
    validate_path("path", file.path());
  }
}

void validate_parameters(proto::OperationKind kind, const proto::OperationParameters& parameters) {
  const std::size_t max_size_bytes = parameters.has_table_id() ? kMaxTableSizeBytes : kMaxParameterSizeBytes;
  check_argument(parameters.ByteSizeLong() <= max_size_bytes, "the parameters have size_bytes={}, expected at most {}",
                 parameters.ByteSizeLong(), max_size_bytes);
  validate_name("dataset", parameters.dataset());
  check_argument(parameters.site_timeout_seconds() > 0, "site_timeout_seconds=0, expected at least 1");
  if (parameters.has_key()) validate_name("key", parameters.key());
  if (parameters.has_partition()) validate_name("partition", parameters.partition());
  if (parameters.has_before()) validate_name("before", parameters.before());
  if (parameters.has_first_partition()) validate_name("first_partition", parameters.first_partition());
  if (parameters.has_last_partition()) validate_name("last_partition", parameters.last_partition());
  for (const std::string& name : parameters.names()) validate_name("partition", name);
  for (const std::string& path : parameters.paths()) validate_path("path", path);
  if (kind == proto::OPERATION_KIND_INGEST) {
    if (parameters.has_table_id() || !parameters.table_files().empty() || !parameters.table_columns().empty() ||
        parameters.has_table_selection() || !parameters.table_empty_partitions().empty()) {
      validate_table(parameters);
    } else {
      check_argument(!parameters.paths().empty(), "paths is empty, expected at least one path");
    }
    check_argument(!parameters.append() || (parameters.has_partition() && !parameters.replace()),
                   "an ingest with append needs partition, and cannot have replace");
    check_argument(!parameters.has_delimiter() || parameters.delimiter().size() == 1,
                   "delimiter={:?}, expected one ASCII character", parameters.delimiter());
    check_argument(!parameters.decimal_comma() || !parameters.decimal_point(),
                   "the request has both decimal_comma and decimal_point, expected at most one of them");
  } else if (kind == proto::OPERATION_KIND_DROP) {
    check_argument(parameters.names().empty() == parameters.has_before(),
                   "a drop needs exactly one of the partitions' names and `before`");
  } else {
    validate_path("output", parameters.output());
    check_argument(std::filesystem::path(parameters.output()).lexically_normal().native().contains("{site}"),
                   "output={} lacks {{site}}, so sites that share a file system would replace each other's labels",
                   parameters.output());
  }
}

std::set<std::string> list_candidate_sites(const ClusterConfig& config, const DatasetCatalog& catalog,
                                           const proto::JobRecord& assign_job, const proto::OperationRecord& record) {
  if (record.kind() != proto::OPERATION_KIND_EXPORT) {
    return {std::from_range, list_unretired_sites(config, catalog) | std::views::keys};
  }
  check_argument(assign_job.specification().parameters().kind() == proto::JOB_KIND_ASSIGN,
                 "cannot export labels: job_id={0} is no assign job; run `coreset assign {0}` and export the job that "
                 "it prints",
                 record.parameters().job_id());
  return {std::from_range, assign_job.versions().versions() | std::views::transform(&proto::SiteVersion::site)};
}

}  // namespace

void plan_operation(const ClusterConfig& config, const CatalogState& state, const proto::JobRecord& assign_job,
                    proto::OperationRecord& record) {
  const proto::OperationParameters& parameters = record.parameters();
  validate_parameters(record.kind(), parameters);
  const DatasetCatalog& catalog = state.get_dataset(parameters.dataset());
  check_argument(record.kind() != proto::OPERATION_KIND_DROP || has_version(catalog),
                 "no site has a version of dataset={:?}; nothing was dropped", parameters.dataset());
  for (const std::string& name : parameters.names()) {
    if (std::ranges::any_of(catalog.sites, [&](const auto& site) { return site.second.has_had_name(name); })) continue;
    throw Error(ErrorCode::kNotFound, "no site has ever had partition={:?} in dataset={:?}; nothing was dropped", name,
                parameters.dataset());
  }
  std::set<std::string> sites = list_candidate_sites(config, catalog, assign_job, record);
  for (const std::string& site : parameters.sites()) {
    check_argument(sites.contains(site),
                   "sites names site={:.100}, which is not in the cluster, the dataset or the job", escape_name(site));
  }
  if (!parameters.sites().empty()) sites = {parameters.sites().begin(), parameters.sites().end()};
  const SiteRegions nodes = locate_nodes(config);
  for (const std::string& site : parameters.excluded_sites()) {
    check_argument(sites.erase(site) > 0 || nodes.contains(site) || find_site(catalog, site) != nullptr,
                   "excluded_sites names site={:.100}, which is not in the cluster", escape_name(site));
  }
  for (const std::string& site : list_sites_outside_regions(config, catalog, {std::from_range, parameters.regions()},
                                                            {std::from_range, parameters.excluded_regions()})) {
    sites.erase(site);
  }
  check_argument(!sites.empty(), "the operation selects site_count=0, expected at least 1");
  if (parameters.has_before()) check_bounds(catalog, sites, parameters.before(), {});
  for (const std::string& site : sites) record.add_sites()->set_name(site);
}

}  // namespace coreset
