#include "coordinator/lifecycle/derived_jobs.h"

#include "coordinator/api/api_json.h"
#include "coordinator/lifecycle/job_admission.h"
#include "coordinator/steps/job_runner.h"

namespace coreset {
namespace {

void check_done(const proto::JobRecord& source, std::string_view operation) {
  if (source.state() == proto::JOB_STATE_DONE) return;
  throw Error(ErrorCode::kConflict, "cannot {} job_id={}: state={}, expected done", operation,
              source.specification().job_id(), get_state_name(source.state()));
}

proto::JobRecord derive_record(const proto::JobRecord& source, proto::JobKind kind) {
  proto::JobRecord record;
  *record.mutable_versions() = source.versions();
  proto::JobSpecification& specification = *record.mutable_specification() = source.specification();
  if (specification.coreset_k() == 0) specification.set_coreset_k(specification.parameters().k());
  specification.set_algorithm_version(kAlgorithmVersion);
  specification.mutable_parameters()->set_kind(kind);
  specification.mutable_parameters()->set_source_job_id(specification.job_id());
  return record;
}

}  // namespace

proto::JobRecord make_rerun_record(const ClusterConfig& config, const proto::JobRecord& source) {
  check_done(source, "rerun");
  proto::JobRecord record;
  *record.mutable_specification() = make_rerun_specification(config, source.specification());
  *record.mutable_versions() = source.versions();
  record.mutable_original()->set_job_id(source.specification().job_id());
  record.mutable_original()->set_digest(source.result().digest());
  record.mutable_original()->set_algorithm_version(source.specification().algorithm_version());
  return record;
}

proto::JobRecord make_assign_record(const ClusterConfig& config, const proto::JobRecord& source,
                                    std::uint32_t site_timeout_seconds) {
  check_done(source, "assign");
  check_argument(site_timeout_seconds > 0, "site_timeout_seconds=0, expected at least 1");
  proto::JobRecord record = derive_record(source, proto::JOB_KIND_ASSIGN);
  *record.mutable_specification() = make_rerun_specification(config, record.specification());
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
