#include "coordinator/lifecycle/job_sources.h"

#include <algorithm>
#include <cmath>

#include "base/feature_names.h"
#include "base/matrix_operations.h"
#include "base/message.h"
#include "coordinator/admission/derived_jobs.h"
#include "coordinator/admission/job_admission.h"
#include "coordinator/results/stored_centers.h"
#include "coordinator/results/stored_parts.h"

namespace coreset {
namespace {

constexpr std::uint32_t kInitialCentersFormatVersion = 2;

// Jobs with equal descriptions solve the same problem, whatever their seeds.
std::string describe_problem(const proto::JobRecord& record) {
  const proto::JobSpecification& specification = record.specification();
  const proto::JobParameters& parameters = specification.parameters();
  std::string description = fmt::format("{} {} {} {}", specification.algorithm_version(),
                                        std::to_underlying(parameters.kind()), parameters.k(), parameters.epsilon());
  for (const proto::SiteVersion& version : record.versions().versions()) {
    if (version.row_count() > 0) description += fmt::format("\n{}\n{}", version.site(), version.digest());
  }
  return description;
}

}  // namespace

std::string encode_initial_feature_names(const std::vector<std::string>& names) {
  proto::DatasetSchema schema;
  schema.mutable_feature_names()->Assign(names.begin(), names.end());
  return schema.SerializeAsString();
}

std::vector<std::string> list_feature_columns(const proto::DatasetSchema& schema) {
  if (!schema.vector_column().empty()) return {schema.vector_column()};
  return {std::from_range, schema.feature_names()};
}

std::string encode_initial_centers(Float64MatrixView centers, std::uint32_t k,
                                   std::span<const std::uint32_t> erased_ids) {
  check_argument(centers.row_count >= 1 && centers.row_count <= k,
                 "initial_centers has center_count={}, expected 1 to k={}", centers.row_count, k);
  const auto values = centers.get_values();
  const auto invalid = std::ranges::find_if_not(values, [](double value) { return std::isfinite(float(value)); });
  if (invalid != values.end()) {
    throw Error(ErrorCode::kInvalidArgument, "initial_centers has value={} in row={}, expected a finite float32 value",
                *invalid, static_cast<std::size_t>(invalid - values.begin()) / centers.dimension);
  }
  proto::StoredInitialCenters stored;
  stored.set_format_version(erased_ids.empty() ? 1 : kInitialCentersFormatVersion);
  stored.mutable_erased_ids()->Assign(erased_ids.begin(), erased_ids.end());
  stored.set_dimension(centers.dimension);
  stored.set_centers(view_bytes(values));
  return stored.SerializeAsString();
}

DecodedCenters decode_initial_centers(const std::string& blob) {
  const auto stored = parse_message<proto::StoredInitialCenters>(blob);
  check_argument(stored.format_version() >= 1 && stored.format_version() <= kInitialCentersFormatVersion,
                 "cannot read initial_centers: format_version={}, expected 1 to {}; upgrade this program",
                 stored.format_version(), kInitialCentersFormatVersion);
  check_stored_fields(stored.dimension() > 0, "dimensions");
  return {parse_as_float64(stored.centers(), true, stored.dimension(), "centers"),
          {std::from_range, stored.erased_ids()}};
}

LoadedSources::LoadedSources(JobStore& store, Runtime& runtime, StoredJobContext& context,
                             const proto::JobRecord& record, std::stop_token stop_token)
    : store_(store), runtime_(runtime), context_(context), stop_token_(std::move(stop_token)) {
  const proto::JobParameters& parameters = record.specification().parameters();
  if (parameters.kind() != proto::JOB_KIND_CLUSTER) {
    const proto::JobRecord source = load_record(parameters.source_job_id());
    check_same_features("use the centers of", record, source);
    // The counts of an assign job may be those of other rows than the coreset's, and a recluster job has fewer centers.
    const bool needs_coreset_job = parameters.kind() == proto::JOB_KIND_RECLUSTER && !parameters.is_nested() &&
                                   source.specification().parameters().kind() != proto::JOB_KIND_CLUSTER;
    sources_.source = load_job(needs_coreset_job ? load_record(source.result().coreset_job_id()) : source);
  }
  if (const std::string& job_id = get_start_job_id(record); !job_id.empty()) {
    proto::JobRecord start = load_record(job_id);
    check_earlier_centers("warm start from", record, start);
    sources_.warm_start = load_job(start);
    // An assign job has the centers of its source, which may have solved another problem.
    while (start.specification().parameters().kind() == proto::JOB_KIND_ASSIGN) {
      start = load_record(start.specification().parameters().source_job_id());
    }
    *jobs_.back().result.mutable_solver() = start.result().solver();
    sources_.is_warm_start_final =
        parameters.kind() == proto::JOB_KIND_CLUSTER && describe_problem(record) == describe_problem(start);
  } else if (!parameters.initial_centers_digest().empty()) {
    const auto initial_schema =
        parse_message<proto::DatasetSchema>(context_.load_blob(kInitialFeatureNamesKey).value_or(""));
    check_initial_feature_names(list_feature_columns(initial_schema), list_feature_columns(record.schema()));
    sources_.warm_start =
        load_initial_centers(compute_job_size(record.specification(), record.versions()).shape.dimension);
  }
  if (!record.plan_source_job_id().empty()) sources_.plan_source = sources_.warm_start;
  sources_.pin_index = record.pin_index();
  sources_.can_reuse_rows = record.pin_index() != 0;
  context_.set_link_source(sources_.can_reuse_rows ? record.plan_source_job_id() : "");
  if (!parameters.comparison_job_id().empty()) {
    sources_.comparison = load_job(load_record(parameters.comparison_job_id()));
  }
}

proto::JobRecord LoadedSources::load_record(const std::string& job_id) {
  proto::JobRecord record;
  context_.retry_operation([&] { record = store_.get_job(job_id); });
  return record;
}

const SourceJob* LoadedSources::load_job(const proto::JobRecord& record) {
  const std::string& coreset_job_id = record.result().coreset_job_id();
  const proto::JobSpecification coreset_job =
      (coreset_job_id.empty() ? record : load_record(coreset_job_id)).specification();
  StoredJobContext blobs(store_, runtime_, record.specification(), stop_token_);
  return &jobs_.emplace_back(
      SourceJob{.result = record.result(),
                .centers = load_centers(blobs, record.result()),
                .coreset_job_id = coreset_job.job_id(),
                .coreset_blobs = contexts_.emplace_back(store_, runtime_, coreset_job, stop_token_)});
}

const SourceJob* LoadedSources::load_initial_centers(std::uint32_t dimension) {
  auto [centers, erased_ids] = decode_initial_centers(load_required_blob(context_, kInitialCentersKey));
  check_argument(centers.get_dimension() == dimension, "initial_centers has dimension={}, expected {}",
                 centers.get_dimension(), dimension);
  return &jobs_.emplace_back(
      SourceJob{.centers = std::move(centers), .coreset_blobs = context_, .erased_ids = std::move(erased_ids)});
}

}  // namespace coreset
