#include "coordinator/lifecycle/derived_jobs.h"

#include "coordinator/api/api_json.h"
#include "coordinator/lifecycle/job_admission.h"
#include "coordinator/lifecycle/version_selection.h"
#include "coordinator/steps/job_runner.h"

namespace coreset {
namespace {

void check_done(const proto::JobRecord& source, std::string_view operation) {
  if (source.state() == proto::JOB_STATE_DONE) return;
  throw Error(ErrorCode::kConflict, "cannot {} job_id={}: state={}, expected done", operation,
              source.specification().job_id(), get_state_name(source.state()));
}

proto::JobRecord copy_inputs(const proto::JobRecord& source) {
  proto::JobRecord record;
  *record.mutable_specification() = source.specification();
  record.mutable_specification()->set_algorithm_version(kAlgorithmVersion);
  *record.mutable_versions() = source.versions();
  record.set_has_fixed_versions(true);
  *record.mutable_schema() = source.schema();
  return record;
}

// Gives the job's sites their current regions and relays. A result depends on the regions, so a rerun cannot follow a
// site that has moved.
void update_regions(const ClusterConfig& config, Catalog& catalog, bool is_rerun,
                    proto::JobSpecification& specification) {
  const SiteRegions current = locate_sites(config, catalog.get_snapshot(specification.parameters().dataset()));
  SiteRegions sites;
  for (const proto::Region& region : specification.regions()) {
    for (const std::string& site : region.sites()) {
      check_argument(current.contains(site), "cannot read the rows of job_id={}: site={} is no longer in the cluster",
                     specification.job_id(), site);
      check_argument(!is_rerun || current.at(site)->name == region.name(),
                     "cannot rerun job_id={}: site={} is no longer in region={}", specification.job_id(), site,
                     region.name());
      sites.emplace(site, current.at(site));
    }
  }
  specification.clear_regions();
  for (proto::Region& region : group_sites(sites)) *specification.add_regions() = std::move(region);
}

proto::JobRecord derive_record(const proto::JobRecord& source, proto::JobKind kind) {
  proto::JobRecord record = copy_inputs(source);
  proto::JobSpecification& specification = *record.mutable_specification();
  if (specification.coreset_k() == 0) specification.set_coreset_k(specification.parameters().k());
  specification.mutable_parameters()->set_kind(kind);
  specification.mutable_parameters()->set_source_job_id(specification.job_id());
  return record;
}

}  // namespace

proto::JobRecord make_rerun_record(const ClusterConfig& config, Catalog& catalog, const proto::JobRecord& source) {
  check_done(source, "rerun");
  proto::JobRecord record = copy_inputs(source);
  if (source.specification().parameters().kind() != proto::JOB_KIND_RECLUSTER) {
    update_regions(config, catalog, true, *record.mutable_specification());
  }
  record.mutable_original()->set_job_id(source.specification().job_id());
  record.mutable_original()->set_digest(source.result().digest());
  record.mutable_original()->set_algorithm_version(source.specification().algorithm_version());
  return record;
}

proto::JobRecord make_assign_record(const ClusterConfig& config, Catalog& catalog, const proto::JobRecord& source,
                                    std::uint32_t site_timeout_seconds) {
  check_done(source, "assign");
  check_argument(site_timeout_seconds > 0, "site_timeout_seconds=0, expected at least 1");
  proto::JobRecord record = derive_record(source, proto::JOB_KIND_ASSIGN);
  update_regions(config, catalog, false, *record.mutable_specification());
  record.mutable_specification()->mutable_parameters()->set_site_timeout_seconds(site_timeout_seconds);
  record.mutable_specification()->mutable_parameters()->set_has_float64_centers(source.result().has_float64_centers());
  return record;
}

proto::JobRecord make_recluster_record(const proto::JobRecord& source, std::uint32_t k, std::uint64_t seed) {
  check_done(source, "recluster");
  proto::JobRecord record = derive_record(source, proto::JOB_KIND_RECLUSTER);
  const std::uint32_t coreset_k = record.specification().coreset_k();
  check_argument(k >= 1 && k <= coreset_k,
                 "cannot recluster job_id={}: k={}, expected 1 to {}, the k of its coreset; submit a new job for more",
                 source.specification().job_id(), k, coreset_k);
  record.mutable_specification()->mutable_parameters()->set_k(k);
  record.mutable_specification()->mutable_parameters()->set_seed(seed);
  return record;
}

void check_warm_start(const proto::JobParameters& parameters, std::uint32_t dimension, const proto::JobRecord& source) {
  check_done(source, "warm start from");
  const std::string& job_id = source.specification().job_id();
  const proto::JobParameters& previous = source.specification().parameters();
  check_argument(parameters.k() >= source.result().center_count(),
                 "cannot warm start from job_id={}: k={}, expected at least its center_count={}; recluster it first",
                 job_id, parameters.k(), source.result().center_count());
  check_argument(dimension == 0 || dimension == source.result().dimension(),
                 "cannot warm start from job_id={}: dimension={}, expected {}", job_id, dimension,
                 source.result().dimension());
  check_argument(parameters.should_standardize() == previous.should_standardize() &&
                     parameters.is_cosine() == previous.is_cosine(),
                 "cannot warm start from job_id={}: standardize={} and metric={}, expected {} and {}", job_id,
                 parameters.should_standardize(), get_metric_name(parameters), previous.should_standardize(),
                 get_metric_name(previous));
}

}  // namespace coreset
