#include "api/job_json.h"

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/case_conv.hpp>
#include <cmath>

#include "algorithm/plan/job_plan.h"
#include "algorithm/segments/segment_matching.h"
#include "api/job_parameters.h"
#include "base/source_format.h"
#include "features/column_transform.h"
#include "formats/row_reader.h"
#include "job_store/job_store.h"

namespace coreset {
namespace {

template <typename Range, typename Encode>
Json encode_array(const Range& values, const Encode& encode_value) {
  Json array = Json::array();
  for (const auto& value : values) array.push_back(encode_value(value));
  return array;
}

Json encode_time(std::int64_t unix_ms) { return unix_ms == 0 ? Json() : Json(unix_ms); }

Json encode_byte_totals(const proto::ByteTotals& totals) {
  return {{"total", totals.total()}, {"cross_region", totals.cross_region()}};
}

Json encode_site_time(const proto::SiteTime& time) {
  return {{"site", time.site()}, {"holder", time.holder()}, {"seconds", time.seconds()}};
}

Json encode_blocked_interval(const proto::BlockedInterval& interval) {
  return {{"node", interval.node()},
          {"reason", interval.reason()},
          {"start_seconds", interval.start_seconds()},
          {"end_seconds", interval.end_seconds()}};
}

Json encode_site_holders(const proto::SiteHolders& site) {
  return {{"site", site.site()}, {"holders", encode_array(site.holders(), std::identity())}};
}

Json encode_step(const proto::StepTime& step) {
  return {{"step", step.step()},
          {"start_seconds", step.start_seconds()},
          {"end_seconds", step.has_end_seconds() ? Json(step.end_seconds()) : Json()},
          {"slowest_sites", encode_array(step.slowest_sites(), encode_site_time)},
          {"blocked_intervals", encode_array(step.blocked_intervals(), encode_blocked_interval)}};
}

Json encode_link(const proto::LinkBytes& link) {
  return {{"step", link.step()},
          {"region", link.region()},
          {"is_site_link", link.is_site_link()},
          {"is_cross_region", link.is_cross_region()},
          {"downstream_bytes", link.downstream_bytes()},
          {"upstream_bytes", link.upstream_bytes()}};
}

Json encode_blocking_node(const proto::BlockingNode& node) {
  return {{"node", node.node()}, {"reason", node.reason()}, {"blocked_seconds", node.blocked_seconds()}};
}

std::string get_kind_name(proto::JobKind kind) {
  return boost::algorithm::to_lower_copy(proto::JobKind_Name(kind).substr(std::string_view("JOB_KIND_").size()));
}

Json encode_drift(const proto::JobResult& result) {
  const proto::Drift& drift = result.drift();
  // A result of release 0.1.0 has neither the solver's statistics nor that share.
  const bool has_changed_share = result.has_solver() && !std::isnan(drift.changed_row_share());
  return {{"distances", encode_array(drift.distances(), std::identity())},
          {"previous_cluster_sizes", encode_array(drift.previous_cluster_sizes(), std::identity())},
          {"relocated_ids", encode_array(drift.relocated_ids(), std::identity())},
          {"changed_row_share", has_changed_share ? Json(drift.changed_row_share()) : Json()}};
}

Json encode_segment_warning(const proto::JobRecord& record) {
  const proto::Drift& drift = record.result().drift();
  if (!drift.has_mismatch_column()) return nullptr;
  return describe_mismatch({drift.mismatch_column(), drift.is_already_standardized()},
                           std::vector(std::from_range, record.schema().feature_names()),
                           !record.specification().parameters().initial_centers_digest().empty());
}

// The members that a job and its report share.
Json encode_common_members(const proto::JobRecord& record) {
  const proto::JobProgress& progress = record.progress();
  const proto::JobParameters& parameters = record.specification().parameters();
  Json job = {
      {"job_id", record.specification().job_id()},
      {"kind", get_kind_name(parameters.kind())},
      {"source_job_id", parameters.kind() == proto::JOB_KIND_CLUSTER ? Json() : Json(parameters.source_job_id())},
      {"series", encode_name(record.series())},
      {"start_job_id", encode_name(get_start_job_id(record))},
      {"comparison_job_id", encode_name(parameters.comparison_job_id())},
      {"initial_centers_digest", encode_name(boost::algorithm::hex_lower(parameters.initial_centers_digest()))},
      {"parameters", encode_parameters(parameters)},
      {"first_partition_read", encode_name(record.first_partition())},
      {"last_partition_read", encode_name(record.last_partition())},
      {"algorithm_version", record.specification().algorithm_version()},
      {"submit_unix_ms", record.submit_unix_ms()},
      {"start_unix_ms", encode_time(record.start_unix_ms())},
      {"finish_unix_ms", encode_time(record.finish_unix_ms())},
      {"job_seconds", is_final_state(record.state()) ? Json(compute_job_seconds(record)) : Json()},
      {"bytes", encode_byte_totals(progress.bytes())},
      {"bytes_are_upper_bound", progress.bytes_are_upper_bound()},
      {"budget", encode_byte_totals(progress.budget())},
      {"steps", encode_array(progress.steps(), encode_step)},
      {"links", encode_array(progress.links(), encode_link)},
      {"congestion_control", encode_name(progress.congestion_control())},
      {"serving_holders", encode_array(progress.serving_holders(), encode_site_holders)},
      {"segment_warning", encode_segment_warning(record)},
      {"rerun", nullptr}};
  if (record.has_original()) {
    const proto::OriginalJob& original = record.original();
    const bool is_same_algorithm = original.algorithm_version() == record.specification().algorithm_version();
    job["rerun"] = {
        {"original_job_id", original.job_id()},
        {"original_digest", original.digest()},
        {"original_algorithm_version", original.algorithm_version()},
        {"is_identical",
         record.has_result() ? Json(is_same_algorithm && record.result().digest() == original.digest()) : Json()}};
  }
  return job;
}

Json encode_accuracy(const proto::AccuracyCheck& accuracy) {
  // Results before algorithm version 4 have probes instead of an estimate.
  if (accuracy.attempt_count() == 0) {
    return {{"max_probe_error", accuracy.max_probe_error()},
            {"probe_count", accuracy.probe_count()},
            {"is_calibrated", accuracy.is_calibrated()}};
  }
  return {{"estimated_error", accuracy.estimated_error()}, {"sampling_error", accuracy.sampling_error()},
          {"noise_error", accuracy.noise_error()},         {"tie_error", accuracy.tie_error()},
          {"explained_share", accuracy.explained_share()}, {"rows_per_center", accuracy.rows_per_center()},
          {"distortion", accuracy.distortion()},           {"attempt_count", accuracy.attempt_count()},
          {"is_calibrated", accuracy.is_calibrated()}};
}

Json encode_plan_origin(const proto::JobResult& result) {
  if (!result.has_plan()) return {};
  return {{"is_inherited", result.plan().is_inherited()},
          {"job_id", result.plan().job_id()},
          {"renewal_reason", encode_name(result.plan().renewal_reason())}};
}

Json encode_result(const proto::JobResult& result) {
  return {
      {"point_count", result.point_count()},
      {"total_weight", result.total_weight() > 0 ? result.total_weight() : static_cast<double>(result.point_count())},
      {"dimension", result.dimension()},
      {"center_count", result.center_count()},
      {"coreset_row_count", result.coreset_row_count()},
      {"reservoir_row_count", result.reservoir_row_count()},
      {"estimated_cost", result.estimated_cost()},
      {"rounding_cost", result.has_exact_fit() ? Json(result.exact_fit().rounding_cost()) : Json()},
      {"exact_cost", result.has_exact_cost() ? Json(result.exact_cost()) : Json()},
      {"zero_vector_count", result.zero_vector_count()},
      {"digest", result.digest()},
      {"seeding",
       {{"seed_count", result.seeding().seed_count()},
        {"round_count", result.seeding().round_count()},
        {"site_request_count", result.seeding().site_request_count()},
        {"index_row_count", result.seeding().index_row_count()},
        {"read_size_bytes", result.seeding().read_size_bytes()}}},
      {"reuse", {{"row_count", result.reuse().row_count()}, {"size_bytes", result.reuse().size_bytes()}}},
      {"plan", encode_plan_origin(result)},
      {"solver",
       {{"iteration_count", result.solver().iteration_count()},
        {"relocation_count", result.solver().relocation_count()},
        {"refinement_round_count", result.solver().refinement_round_count()},
        {"is_warm_start_kept", result.solver().is_warm_start_kept()},
        {"is_cold_solved", result.solver().is_cold_solved()}}},
      {"accuracy", encode_accuracy(result.accuracy())}};
}

}  // namespace

std::string get_state_name(proto::JobState state) {
  return boost::algorithm::to_lower_copy(proto::JobState_Name(state).substr(std::string_view("JOB_STATE_").size()));
}

std::string_view get_metric_name(const proto::JobParameters& parameters) {
  return parameters.is_cosine() ? "cosine" : "euclidean";
}

double compute_job_seconds(const proto::JobRecord& record) {
  return static_cast<double>(std::max<std::int64_t>(0, record.finish_unix_ms() - record.submit_unix_ms())) / 1000;
}

Json encode_parameters(const proto::JobParameters& parameters) {
  return {{"dataset", parameters.dataset()},
          {"k", parameters.k()},
          {"epsilon", parameters.epsilon()},
          {"seed", parameters.seed()},
          {"excluded_sites", encode_array(parameters.excluded_sites(), std::identity())},
          {"allow_empty_sites", parameters.allow_empty_sites()},
          {"first_partition", encode_name(parameters.first_partition())},
          {"last_partition", encode_name(parameters.last_partition())},
          {"site_timeout_seconds", parameters.site_timeout_seconds()},
          {"standardize", parameters.should_standardize()},
          {"metric", get_metric_name(parameters)},
          {"skip_zero_vectors", parameters.should_skip_zero_vectors()},
          {"warm_start_job_id", encode_name(get_warm_start_job_id(parameters))}};
}

proto::JobParameters decode_parameters(const JsonRequest& request) {
  proto::JobParameters parameters;
  parameters.set_dataset(request.get_string("dataset", std::string(kDefaultDataset)));
  parameters.set_k(request.get_uint32("k"));
  parameters.set_epsilon(request.get_number("epsilon", kDefaultEpsilon));
  parameters.set_seed(request.get_uint64("seed", 0));
  for (const std::string& site : request.get_strings("excluded_sites")) parameters.add_excluded_sites(site);
  parameters.set_site_timeout_seconds(request.get_uint32("site_timeout_seconds", kDefaultSiteTimeoutSeconds));
  parameters.set_should_standardize(request.get_boolean("standardize"));
  const std::string metric = request.get_string("metric", "euclidean");
  check_argument(metric == "euclidean" || metric == "cosine", "metric={:.100}, expected euclidean or cosine",
                 format_json(metric));
  parameters.set_is_cosine(metric == "cosine");
  parameters.set_should_skip_zero_vectors(request.get_boolean("skip_zero_vectors"));
  parameters.set_source_job_id(request.get_name("warm_start_job_id"));
  parameters.set_allow_empty_sites(request.get_boolean("allow_empty_sites"));
  parameters.set_first_partition(request.get_name("first_partition"));
  parameters.set_last_partition(request.get_name("last_partition"));
  return parameters;
}

Json encode_site_version(const proto::SiteVersion& version) {
  return {{"site", version.site()},
          {"store_id", fmt::format("{:016x}", version.store_id())},
          {"version", version.version()},
          {"digest", boost::algorithm::hex_lower(version.digest())},
          {"row_count", version.row_count()},
          {"dimension", version.dimension()},
          {"commit_unix_ms", version.commit_unix_ms()},
          {"max_magnitude", version.max_magnitude()},
          {"projection_seed", version.projection_seed()}};
}

Json encode_job(const proto::JobRecord& record) {
  Json job = encode_common_members(record);
  job["state"] = get_state_name(record.state());
  job["sequence"] = record.sequence();
  job["idempotency_key"] = record.idempotency_key();
  job["completed_fraction"] = record.progress().completed_fraction();
  const bool has_estimate = record.progress().has_remaining_seconds() && !is_final_state(record.state());
  job["remaining_seconds"] = has_estimate ? Json(record.progress().remaining_seconds()) : Json();
  job["blocking_nodes"] = encode_array(record.progress().blocking_nodes(), encode_blocking_node);
  job["is_released"] = record.is_released();
  job["result"] = record.has_result() ? encode_result(record.result()) : Json();
  job["error"] = record.error_code() == 0
                     ? Json()
                     : encode_error(static_cast<ErrorCode>(record.error_code()), record.error_message());
  return job;
}

Json encode_report(const proto::JobRecord& record) {
  Json report = encode_common_members(record);
  report.update(encode_result(record.result()));
  report["format_version"] = 1;
  report["versions"] = encode_array(record.versions().versions(), encode_site_version);
  report["feature_names"] = encode_array(record.schema().feature_names(), std::identity());
  // So that a model refuses the files of its ingest unless their columns are reordered again.
  if (const std::string& order = record.schema().column_order();
      report["feature_names"].empty() && order != kFileColumnOrder) {
    for (const auto name : order | std::views::split(',')) report["feature_names"].push_back(std::string_view(name));
  }
  report["tensor_layout"] = encode_name(record.schema().tensor_layout());
  report["id_format"] = encode_name(record.schema().id_format());
  report["vector_column"] = encode_name(record.schema().vector_column());
  const auto id_type = static_cast<IdType>(record.schema().id_type());
  report["id_type"] = id_type == IdType::kNone ? Json() : Json(id_type == IdType::kInteger ? "integer" : "string");
  report["cluster_sizes"] = encode_array(record.result().cluster_sizes(), std::identity());
  const auto& parent_ids = record.result().parent_ids();
  report["parent_ids"] = parent_ids.empty() ? Json() : encode_array(parent_ids, std::identity());
  const ColumnTransform transform = decode_transform(record.result().transform(), record.result().dimension());
  report["feature_mean"] = transform.means.empty() ? Json() : Json(transform.means);
  report["feature_scale"] = transform.means.empty() ? Json() : Json(transform.scales);
  report["drift"] = record.result().has_drift() ? encode_drift(record.result()) : Json();
  // Only `coreset run` ingests as part of a job.
  report["ingest_seconds"] = nullptr;
  return report;
}

}  // namespace coreset
