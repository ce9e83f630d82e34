#include "coordinator/routes/api.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "api/api_client.h"
#include "coordinator/admission/job_admission.h"
#include "coordinator/routes/api_call.h"
#include "coordinator/routes/copy_routes.h"
#include "coordinator/routes/dataset_routes.h"
#include "coordinator/routes/holder_routes.h"
#include "coordinator/routes/job_estimate.h"
#include "coordinator/routes/labeling_route.h"
#include "coordinator/routes/log_routes.h"
#include "coordinator/routes/metrics.h"
#include "coordinator/routes/operation_routes.h"
#include "coordinator/routes/profile_route.h"
#include "coordinator/routes/result_download.h"
#include "rpc/node_name.h"
#include "rpc/wire_format.h"

namespace coreset {
namespace {

constexpr std::int64_t kDefaultListLimit = 50;
constexpr std::int64_t kMaxListLimit = 1000;

Json encode_leader(const ApiContext& context) {
  const auto& coordinators = context.config.coordinators;
  const auto leader = std::ranges::find(coordinators, context.leadership.leader, &NodeConfig::name);
  if (leader == coordinators.end()) return nullptr;
  return {{"name", leader->name}, {"url", "https://" + format_address(leader->address)}};
}

// The cause can name hosts and paths, so only an authenticated caller sees it.
std::string describe_store_error(const ApiContext& context) {
  const std::string& error = context.leadership.store_error;
  return error.empty() || context.caller.is_reader ? error : "the job store is unusable; send a token to see the cause";
}

std::string describe_log_error(const ApiContext& context, const std::string& error) {
  return error.empty() || context.caller.is_reader ? error
                                                   : "the catalog log is unavailable; send a token to see the cause";
}

HttpResponse get_health(const Call& call) {
  const Leadership& leadership = call.context.leadership;
  const std::string& log_error = leadership.term ? leadership.commit_error : leadership.log_error;
  return make_json_response({{"name", call.context.node_name},
                             {"is_leader", leadership.term != nullptr},
                             {"leader", encode_leader(call.context)},
                             {"job_store_error", encode_name(describe_store_error(call.context))},
                             {"catalog_log_error", encode_name(describe_log_error(call.context, log_error))}});
}

HttpResponse get_readiness(const Call& call) {
  for (const std::string& error :
       {describe_store_error(call.context), describe_log_error(call.context, call.context.leadership.log_error)}) {
    if (!error.empty()) throw Error(ErrorCode::kUnavailable, "{}", error);
  }
  std::ignore = call.get_term();
  return get_health(call);
}

HttpResponse get_metrics(const Call& call) {
  return make_response("text/plain; version=0.0.4", format_metrics(call.context));
}

HttpResponse list_nodes(const Call& call) {
  std::ignore = call.get_term();
  const auto encode_time = [](std::int64_t unix_ms) { return unix_ms == 0 ? Json() : Json(unix_ms); };
  Json nodes = Json::array();
  for (const NodeStatus& status : call.context.monitor.list_nodes()) {
    const std::string& error = status.error.empty() ? status.store_error : status.error;
    nodes.push_back({{"name", status.node->name},
                     {"role", get_role_name(status.node->role)},
                     {"region", status.node->region.empty() ? Json() : Json(status.node->region)},
                     {"is_up", status.error.empty()},
                     {"error", error.empty() ? Json() : Json(error)},
                     {"has_other_configuration", status.has_other_membership},
                     {"last_success_unix_ms", encode_time(status.last_success_unix_ms)},
                     {"certificate_expiry_unix_ms", encode_time(status.certificate_expiry_unix_ms)}});
  }
  return make_json_response(
      {{"nodes", nodes}, {"catalog_log", probe_catalog_log(call.context.config, *call.context.leadership.log)}});
}

HttpResponse get_openapi_document(const Call& /*call*/) {
  return make_response("application/json", get_openapi_text());
}

HttpResponse submit_job(const Call& call) {
  const JsonRequest body = call.parse_body();
  const std::unique_ptr<Float64Matrix> centers = body.get_matrix("initial_centers");
  return make_json_response(encode_job(call.get_jobs().submitter.submit_job(
      decode_parameters(body), body.get_name("idempotency_key"), centers.get(),
      body.get_strings("initial_feature_names"), body.get_name("series"), body.get_boolean("is_key_generated"),
      {body.get_strings("regions"), body.get_strings("excluded_regions")})));
}

HttpResponse list_jobs(const Call& call) {
  constexpr std::int64_t kMaxSequence = std::numeric_limits<std::int64_t>::max();
  const std::string search_text = call.parameters.contains("search") ? call.parameters.at("search") : "";
  if (!search_text.empty()) validate_name("search", search_text);
  Json jobs = Json::array();
  for (const proto::JobRecord& record :
       call.get_jobs().lifecycle.list_jobs(call.get_number("before_sequence", kMaxSequence, kMaxSequence),
                                           call.get_number("limit", kDefaultListLimit, kMaxListLimit), search_text)) {
    jobs.push_back(encode_job(record));
  }
  return make_json_response({{"jobs", jobs}});
}

HttpResponse get_job(const Call& call) {
  return make_json_response(encode_job(call.get_term().wait_for_job(call.get_job_id(), call.get_wait_time())));
}

HttpResponse cancel_job(const Call& call) {
  return make_json_response(encode_job(call.get_jobs().lifecycle.cancel_job(call.get_job_id())));
}

HttpResponse delete_job(const Call& call) {
  const std::vector<std::string> dependent_job_ids = call.get_jobs().deleter.delete_job(call.get_job_id());
  return make_json_response({{"job_id", call.get_job_id()}, {"dependent_job_ids", dependent_job_ids}});
}

HttpResponse rerun_job(const Call& call) {
  const JsonRequest body = call.parse_body();
  return make_json_response(
      encode_job(call.get_jobs().submitter.rerun_job(call.get_job_id(), body.get_name("idempotency_key"))));
}

HttpResponse submit_assign_job(const Call& call) {
  const JsonRequest body = call.parse_body();
  const AssignOptions options{
      .site_timeout_seconds = body.get_uint32("site_timeout_seconds", kDefaultSiteTimeoutSeconds),
      .sites = body.get_strings("sites"),
      .excluded_sites = body.get_strings("excluded_sites"),
      .uses_newest_versions = body.get_boolean("newest"),
      .dataset = body.get_name("dataset"),
      .first_partition = body.get_name("first_partition"),
      .last_partition = body.get_name("last_partition"),
      .allow_empty_sites = body.get_boolean("allow_empty_sites"),
      .comparison_job_id = body.get_name("comparison_job_id")};
  check_argument(!body.has_member("sites") || !options.sites.empty(),
                 "sites is empty, expected at least one site; omit it to label all sites");
  return make_json_response(encode_job(
      call.get_jobs().submitter.submit_assign_job(call.get_job_id(), options, body.get_name("idempotency_key"))));
}

HttpResponse submit_recluster_job(const Call& call) {
  const JsonRequest body = call.parse_body();
  const ReclusterOptions options{.k = body.get_uint32("k"),
                                 .seed = body.get_uint64("seed", 0),
                                 .warm_start_job_id = body.get_name("warm_start_job_id"),
                                 .delete_after_seconds = body.get_uint32("delete_after_seconds", 0),
                                 .is_nested = body.get_boolean("nested")};
  return make_json_response(encode_job(call.get_jobs().submitter.submit_recluster_job(
      call.get_job_id(), options, body.get_name("idempotency_key"), body.get_matrix("initial_centers").get(),
      body.get_strings("initial_feature_names"))));
}

HttpResponse get_report(const Call& call) {
  proto::JobRecord record = call.get_done_job();
  const Caller& caller = call.context.caller;
  // A site gets what it needs to export its labels. Every site may ask at once, so the others are not even encoded.
  auto& versions = *record.mutable_versions()->mutable_versions();
  const auto is_hidden = [&](const proto::SiteVersion& version) {
    if (call.parameters.contains("site") && version.site() != call.parameters.at("site")) return true;
    return !caller.is_reader && !can_hold_site(call, record.specification().parameters().dataset(), version.site());
  };
  versions.erase(std::remove_if(versions.begin(), versions.end(), is_hidden), versions.end());
  Json report = encode_full_report(call, record);
  if (caller.is_reader && caller.site == nullptr) return make_json_response(report);
  return make_json_response({{"job_id", report["job_id"]},
                             {"kind", report["kind"]},
                             {"source_job_id", report["source_job_id"]},
                             {"parameters", report["parameters"]},
                             {"id_type", report["id_type"]},
                             {"id_format", report["id_format"]},
                             {"versions", report["versions"]}});
}

template <ResultArray array>
HttpResponse download_array(const Call& call) {
  const proto::JobRecord record = call.get_done_job();
  return make_download_response({call.context.leadership.term, &call.get_store()}, record, array);
}

HttpResponse get_estimate(const Call& call) {
  const JsonRequest body = call.parse_body();
  EstimateOptions options;
  options.link_mbit = body.get_number("link_mbit", options.link_mbit);
  options.link_rtt_ms = body.get_number("link_rtt_ms", options.link_rtt_ms);
  if (body.has_member("row_count")) options.row_count = body.get_uint64("row_count");
  if (body.has_member("dimension")) options.dimension = body.get_uint32("dimension");
  return make_json_response(estimate_job(call.context.config, call.get_term().get_catalog(), call.get_jobs().lifecycle,
                                         decode_parameters(body), options));
}

struct Route {
  std::string_view method;
  std::string_view path;
  HttpResponse (*handle_call)(const Call&);
  Audience audience = Audience::kOperators;
};

constexpr auto kRoutes = std::to_array<Route>({
    {"GET", "/metrics", get_metrics, Audience::kReaders},
    {"GET", "/v1/health", get_health, Audience::kAnyone},
    {"GET", "/v1/ready", get_readiness, Audience::kAnyone},
    {"GET", "/v1/openapi.json", get_openapi_document, Audience::kReaders},
    {"GET", "/v1/nodes", list_nodes, Audience::kReaders},
    {"PUT", "/v1/catalog/replicas", set_log_replicas},
    {"POST", "/v1/catalog/recover", recover_log},
    {"POST", "/v1/estimate", get_estimate},
    {"POST", "/v1/jobs", submit_job},
    {"GET", "/v1/jobs", list_jobs, Audience::kReaders},
    {"GET", "/v1/jobs/{job_id}", get_job, Audience::kReaders},
    {"DELETE", "/v1/jobs/{job_id}", delete_job},
    {"POST", "/v1/jobs/{job_id}/cancel", cancel_job},
    {"POST", "/v1/jobs/{job_id}/rerun", rerun_job},
    {"POST", "/v1/jobs/{job_id}/assign", submit_assign_job},
    {"POST", "/v1/jobs/{job_id}/recluster", submit_recluster_job},
    {"GET", "/v1/jobs/{job_id}/report.json", get_report, Audience::kReadersAndSites},
    {"GET", "/v1/jobs/{job_id}/profile.json", get_profile},
    {"GET", "/v1/jobs/{job_id}/coreset_points.npy", download_array<ResultArray::kPoints>},
    {"GET", "/v1/jobs/{job_id}/coreset_weights.npy", download_array<ResultArray::kWeights>},
    {"GET", "/v1/jobs/{job_id}/centers.npy", download_array<ResultArray::kCenters>},
    {"GET", "/v1/jobs/{job_id}/sites/{site}/holders/{holder}/labeling", get_labeling_input,
     Audience::kRestrictedHolder},
    {"POST", "/v1/jobs/{job_id}/export-labels", submit_export_operation},
    {"POST", "/v1/operations/ingest", submit_ingest_operation},
    {"POST", "/v1/operations/drop-partition", submit_drop_operation},
    {"GET", "/v1/operations", list_operations, Audience::kReaders},
    {"GET", "/v1/operations/{operation_id}", get_operation, Audience::kReaders},
    {"GET", "/v1/datasets/{dataset}/sites/{site}/holders/{holder}/operations/{operation_id}", confirm_running_site,
     Audience::kRestrictedHolder},
    {"POST", "/v1/datasets/{dataset}/sites/{site}/holders/{holder}/operations/{operation_id}", complete_site_export,
     Audience::kRestrictedHolder},
    {"POST", "/v1/operations/{operation_id}/cancel", cancel_operation},
    {"GET", "/v1/datasets", list_datasets, Audience::kReaders},
    {"GET", "/v1/datasets/{dataset}", get_dataset, Audience::kReaders},
    {"POST", "/v1/datasets/{dataset}/delete", delete_dataset},
    {"GET", "/v1/datasets/{dataset}/copies", get_copies, Audience::kReaders},
    {"PUT", "/v1/datasets/{dataset}/copies", set_copies},
    {"GET", "/v1/datasets/{dataset}/partitions", list_partitions, Audience::kReaders},
    {"GET", "/v1/datasets/{dataset}/sites/{site}/version", get_site_version, Audience::kReaders},
    {"POST", "/v1/datasets/{dataset}/sites/{site}/holders/{holder}/catalog", handle_catalog_request,
     Audience::kRestrictedHolder},
    {"POST", "/v1/datasets/{dataset}/sites/{site}/holders/{holder}/import", handle_holder_import,
     Audience::kRestrictedHolder},
    {"GET", "/v1/datasets/{dataset}/sites/{site}/holders/{holder}/versions", list_site_versions,
     Audience::kRestrictedHolder},
    {"GET", "/v1/holders/{holder}/datasets", list_holder_datasets, Audience::kRestrictedHolder},
    {"POST", "/v1/sites/{site}/retire", retire_site},
});

// Returns the path parameters if `segments` match `path`.
std::optional<std::map<std::string, std::string>> match_path(std::string_view path,
                                                             const std::vector<std::string>& segments) {
  std::map<std::string, std::string> parameters;
  auto segment = segments.begin();
  for (const auto part : std::views::split(path.substr(1), '/')) {
    const std::string_view pattern(part);
    if (segment == segments.end()) return std::nullopt;
    if (pattern.starts_with('{')) {
      parameters.emplace(pattern.substr(1, pattern.size() - 2), *segment);
    } else if (pattern != *segment) {
      return std::nullopt;
    }
    ++segment;
  }
  if (segment != segments.end()) return std::nullopt;
  return parameters;
}

HttpResponse route_request(const ApiContext& context, const HttpRequest& request) {
  HttpTarget target = parse_target(request.target);
  if (const auto version = target.query.find(kProtocolVersionParameter); version != target.query.end()) {
    check_argument(version->second == std::to_string(kProtocolVersion),
                   "coordinator={} has protocol_version={}, but its caller has protocol_version={:.16}; run the same "
                   "release of coreset, coresetd and the Python package on both",
                   context.node_name, kProtocolVersion, escape_name(version->second));
  }
  for (const Route& route : kRoutes) {
    if (route.method != request.method) continue;
    auto parameters = match_path(route.path, target.segments);
    if (!parameters) continue;
    context.caller.check_permission(route.audience, *parameters);
    for (const auto& [name, value] : *parameters) validate_name(name, value);
    const RequestSchema& schema = get_request_schema(route.method, route.path);
    // A filter that was ignored, such as state=failed, would select the wrong jobs.
    for (const auto& [name, value] : target.query) {
      check_argument(name == kProtocolVersionParameter || schema.query_names.contains(name),
                     "the query of {} has the unknown parameter {:.100}; see /v1/openapi.json", route.path, name);
    }
    parameters->merge(target.query);
    HttpResponse response = route.handle_call(
        {.context = context, .request = request, .schema = schema, .parameters = std::move(*parameters)});
    // A job's state is only in the job store, so a former primary would withdraw it.
    if (context.leadership.log && route.path.starts_with("/v1/jobs"))
      context.election.wait_for_timeline(*context.leadership.log);
    return response;
  }
  throw Error(ErrorCode::kNotFound, "no route for method={:.20} and target={:.200}; see /v1/openapi.json",
              request.method, request.target);
}

HttpResponse make_error_response(const ApiContext& context, ErrorCode code, std::string_view message) {
  // To a client, a fenced leader is one more coordinator that is not the leader.
  if (code == ErrorCode::kFenced) code = ErrorCode::kUnavailable;
  Json body = {{"error", encode_error(code, message)}};
  if (code == ErrorCode::kUnavailable) body["leader"] = encode_leader(context);
  HttpResponse response = make_json_response(body, get_http_status(code));
  if (code == ErrorCode::kPermissionDenied && context.caller.is_authenticated()) response.status = 403;
  if (response.status == 401) response.headers["www-authenticate"] = "Bearer";
  return response;
}

}  // namespace

HttpResponse handle_api_request(const ApiContext& context, const HttpRequest& request) {
  try {
    return route_request(context, request);
  } catch (const Error& error) {
    return make_error_response(context, error.get_code(), error.what());
  } catch (const std::exception& error) {
    spdlog::error("cannot answer a request: {}", error.what());
    return make_error_response(context, ErrorCode::kInternal, error.what());
  }
}

std::vector<std::string> list_api_routes() {
  std::vector<std::string> routes;
  routes.reserve(kRoutes.size());
  for (const Route& route : kRoutes) routes.push_back(fmt::format("{} {}", route.method, route.path));
  return routes;
}

}  // namespace coreset
