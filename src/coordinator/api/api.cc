#include "coordinator/api/api.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <ranges>

#include "coordinator/api/api_json.h"
#include "coordinator/api/metrics.h"
#include "coordinator/api/result_download.h"
#include "coordinator/lifecycle/job_admission.h"
#include "coordinator/lifecycle/job_estimate.h"
#include "rpc/credentials.h"

namespace coreset {
namespace {

constexpr double kMaxWaitSeconds = 60;
constexpr std::int64_t kDefaultListLimit = 50;
constexpr std::int64_t kMaxListLimit = 1000;

// NOLINTNEXTLINE(modernize-avoid-c-arrays)
constexpr unsigned char kOpenApiDocument[] = {
#embed "openapi.json"
};

// A request that matched a route.
struct Call {
  const ApiContext& context;
  const HttpRequest& request;
  // The path parameters and the query.
  std::map<std::string, std::string> parameters;

  [[nodiscard]] LeaderTerm& get_term() const {
    if (context.leadership.term) return *context.leadership.term;
    const std::string& store_error = context.leadership.store_error;
    throw Error(ErrorCode::kUnavailable, "coordinator={} is not the leader{}{}", context.node_name,
                store_error.empty() ? "" : ": ", store_error);
  }
  [[nodiscard]] JobLifecycle& get_lifecycle() const { return get_term().get_lifecycle(); }
  [[nodiscard]] JobStore& get_store() const { return get_term().get_store(); }
  [[nodiscard]] const std::string& get_job_id() const { return parameters.at("job_id"); }
  [[nodiscard]] const std::string& get_dataset() const { return parameters.at("dataset"); }
  [[nodiscard]] const std::string& get_site() const {
    return context.config.get_node(NodeRole::kSite, parameters.at("site")).name;
  }

  template <typename Number>
  [[nodiscard]] Number get_number(const std::string& name, Number default_value, Number max_value) const {
    if (!parameters.contains(name)) return default_value;
    const std::string& text = parameters.at(name);
    Number value{};
    const auto [end, status] = std::from_chars(text.data(), text.data() + text.size(), value);
    check_argument(status == std::errc() && end == text.data() + text.size() && value >= 0 && value <= max_value,
                   "{}={:.100}, expected a number from 0 to {}", name, text, max_value);
    return value;
  }

  [[nodiscard]] proto::JobRecord get_done_job() const {
    proto::JobRecord record = get_lifecycle().get_job(get_job_id());
    if (record.state() != proto::JOB_STATE_DONE) {
      throw Error(ErrorCode::kConflict, "job_id={} has no result: state={}, expected done", get_job_id(),
                  get_state_name(record.state()));
    }
    return record;
  }

  [[nodiscard]] proto::SiteVersion get_site_version() const {
    proto::SiteVersion version = decode_site_version(request.body);
    check_argument(version.site() == get_site(), "the request body has site={}, expected {}", version.site(),
                   get_site());
    return version;
  }
};

HttpResponse make_response(std::string content_type, std::string body, int status = 200) {
  return {.status = status, .headers = {{"content-type", std::move(content_type)}}, .body = std::move(body)};
}

HttpResponse make_json_response(const Json& body, int status = 200) {
  return make_response("application/json", format_json(body) + "\n", status);
}

Json encode_leader(const ApiContext& context) {
  const auto& coordinators = context.config.coordinators;
  const auto leader = std::ranges::find(coordinators, context.leadership.leader, &NodeConfig::name);
  if (leader == coordinators.end()) return nullptr;
  return {{"name", leader->name}, {"url", "https://" + format_address(leader->address)}};
}

HttpResponse get_health(const Call& call) {
  const Leadership& leadership = call.context.leadership;
  return make_json_response(
      {{"name", call.context.node_name},
       {"is_leader", leadership.term != nullptr},
       {"leader", encode_leader(call.context)},
       {"job_store_error", leadership.store_error.empty() ? Json() : Json(leadership.store_error)}});
}

HttpResponse get_readiness(const Call& call) {
  // Throws unless this coordinator leads and can read the job store.
  std::ignore = call.get_store().list_jobs(0, 0);
  return get_health(call);
}

HttpResponse get_metrics(const Call& call) {
  return make_response("text/plain; version=0.0.4", format_metrics(call.context.leadership));
}

HttpResponse get_openapi_document(const Call& /*call*/) {
  return make_response("application/json", std::string(std::begin(kOpenApiDocument), std::end(kOpenApiDocument)));
}

HttpResponse submit_job(const Call& call) {
  const JsonRequest body(call.request.body,
                         {"dataset", "k", "epsilon", "seed", "excluded_sites", "site_timeout_seconds", "standardize",
                          "metric", "skip_zero_vectors", "warm_start_job_id", "idempotency_key"});
  return make_json_response(
      encode_job(call.get_lifecycle().submit_job(decode_parameters(body), body.get_string("idempotency_key", ""))));
}

HttpResponse list_jobs(const Call& call) {
  constexpr std::int64_t kMaxSequence = std::numeric_limits<std::int64_t>::max();
  Json jobs = Json::array();
  for (const proto::JobRecord& record :
       call.get_lifecycle().list_jobs(call.get_number("before_sequence", kMaxSequence, kMaxSequence),
                                      call.get_number("limit", kDefaultListLimit, kMaxListLimit))) {
    jobs.push_back(encode_job(record));
  }
  return make_json_response({{"jobs", jobs}});
}

HttpResponse get_job(const Call& call) {
  const std::chrono::duration<double> timeout(call.get_number("wait_seconds", 0.0, kMaxWaitSeconds));
  return make_json_response(
      encode_job(call.get_term().wait_for_job(call.get_job_id(), std::chrono::ceil<Milliseconds>(timeout))));
}

HttpResponse cancel_job(const Call& call) {
  return make_json_response(encode_job(call.get_lifecycle().cancel_job(call.get_job_id())));
}

HttpResponse delete_job(const Call& call) {
  const std::vector<std::string> dependent_job_ids = call.get_lifecycle().delete_job(call.get_job_id());
  return make_json_response({{"job_id", call.get_job_id()}, {"dependent_job_ids", dependent_job_ids}});
}

HttpResponse rerun_job(const Call& call) {
  const JsonRequest body(call.request.body, {"idempotency_key"});
  return make_json_response(
      encode_job(call.get_lifecycle().rerun_job(call.get_job_id(), body.get_string("idempotency_key", ""))));
}

HttpResponse submit_assign_job(const Call& call) {
  const JsonRequest body(call.request.body, {"site_timeout_seconds", "idempotency_key"});
  return make_json_response(encode_job(call.get_lifecycle().submit_assign_job(
      call.get_job_id(), body.get_uint32("site_timeout_seconds", kDefaultSiteTimeoutSeconds),
      body.get_string("idempotency_key", ""))));
}

HttpResponse submit_recluster_job(const Call& call) {
  const JsonRequest body(call.request.body, {"k", "seed", "idempotency_key"});
  return make_json_response(encode_job(call.get_lifecycle().submit_recluster_job(
      call.get_job_id(), body.get_uint32("k"), body.get_uint64("seed", 0), body.get_string("idempotency_key", ""))));
}

HttpResponse get_report(const Call& call) { return make_json_response(encode_report(call.get_done_job())); }

template <ResultArray array>
HttpResponse download_array(const Call& call) {
  const proto::JobRecord record = call.get_done_job();
  return make_download_response({call.context.leadership.term, &call.get_store()}, record, array);
}

HttpResponse get_estimate(const Call& call) {
  const JsonRequest body(
      call.request.body,
      {"dataset", "k", "epsilon", "seed", "excluded_sites", "site_timeout_seconds", "standardize", "metric",
       "skip_zero_vectors", "warm_start_job_id", "link_mbit", "link_rtt_ms", "row_count", "dimension"});
  EstimateOptions options;
  options.link_mbit = body.get_number("link_mbit", options.link_mbit);
  options.link_rtt_ms = body.get_number("link_rtt_ms", options.link_rtt_ms);
  if (body.has_member("row_count")) options.row_count = body.get_uint64("row_count");
  if (body.has_member("dimension")) options.dimension = body.get_uint32("dimension");
  const proto::JobSpecification specification = make_specification(call.context.config, decode_parameters(body));
  return make_json_response(estimate_job(
      specification, call.get_store().get_catalog().list_site_versions(specification.parameters().dataset()),
      call.context.config.limits, options));
}

HttpResponse get_dataset(const Call& call) {
  return make_json_response(
      {{"versions", encode_versions(call.get_store().get_catalog().list_site_versions(call.get_dataset()))}});
}

HttpResponse get_site_version(const Call& call) {
  const auto version = call.get_store().get_catalog().find_site_version(call.get_dataset(), call.get_site());
  return make_json_response({{"version", version ? encode_site_version(*version) : Json()}});
}

HttpResponse record_site_version(const Call& call) {
  call.get_store().get_catalog().record_site_version(call.get_dataset(), call.get_site_version());
  return make_json_response(Json::object());
}

HttpResponse accept_site_version(const Call& call) {
  const proto::SiteVersion version = call.get_site_version();
  call.get_lifecycle().accept_site_version(call.get_dataset(), version);
  spdlog::warn("an operator accepted version={} of dataset={} at site={}", version.version(), call.get_dataset(),
               version.site());
  return make_json_response(Json::object());
}

HttpResponse reserve_dimension(const Call& call) {
  const JsonRequest body(call.request.body, {"dimension", "projection_seed", "feature_name_checksum"});
  call.get_store().get_catalog().reserve_dimension(call.get_dataset(), call.get_site(), body.get_uint32("dimension"),
                                                   body.get_uint64("projection_seed"),
                                                   body.get_uint64("feature_name_checksum", 0));
  return make_json_response(Json::object());
}

struct Route {
  std::string_view method;
  std::string_view path;
  HttpResponse (*handle_call)(const Call&);
  std::array<std::string_view, 2> query_names{};
};

constexpr auto kRoutes = std::to_array<Route>({
    {"GET", "/metrics", get_metrics},
    {"GET", "/v1/health", get_health},
    {"GET", "/v1/ready", get_readiness},
    {"GET", "/v1/openapi.json", get_openapi_document},
    {"POST", "/v1/estimate", get_estimate},
    {"POST", "/v1/jobs", submit_job},
    {"GET", "/v1/jobs", list_jobs, {"limit", "before_sequence"}},
    {"GET", "/v1/jobs/{job_id}", get_job, {"wait_seconds"}},
    {"DELETE", "/v1/jobs/{job_id}", delete_job},
    {"POST", "/v1/jobs/{job_id}/cancel", cancel_job},
    {"POST", "/v1/jobs/{job_id}/rerun", rerun_job},
    {"POST", "/v1/jobs/{job_id}/assign", submit_assign_job},
    {"POST", "/v1/jobs/{job_id}/recluster", submit_recluster_job},
    {"GET", "/v1/jobs/{job_id}/report.json", get_report},
    {"GET", "/v1/jobs/{job_id}/coreset_points.npy", download_array<ResultArray::kPoints>},
    {"GET", "/v1/jobs/{job_id}/coreset_weights.npy", download_array<ResultArray::kWeights>},
    {"GET", "/v1/jobs/{job_id}/centers.npy", download_array<ResultArray::kCenters>},
    {"GET", "/v1/datasets/{dataset}", get_dataset},
    {"GET", "/v1/datasets/{dataset}/sites/{site}/version", get_site_version},
    {"PUT", "/v1/datasets/{dataset}/sites/{site}/version", record_site_version},
    {"POST", "/v1/datasets/{dataset}/sites/{site}/accept", accept_site_version},
    {"PUT", "/v1/datasets/{dataset}/sites/{site}/dimension", reserve_dimension},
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
  const auto authorization = request.headers.find("authorization");
  if (authorization == request.headers.end() || !matches_bearer_token(authorization->second, context.token)) {
    throw Error(ErrorCode::kPermissionDenied, "the Authorization header does not hold the cluster's bearer token");
  }
  HttpTarget target = parse_target(request.target);
  for (const Route& route : kRoutes) {
    if (route.method != request.method) continue;
    auto parameters = match_path(route.path, target.segments);
    if (!parameters) continue;
    for (const auto& [name, value] : *parameters) validate_name(name, value);
    // A filter that was ignored, such as state=failed, would select the wrong jobs.
    for (const auto& [name, value] : target.query) {
      check_argument(std::ranges::contains(route.query_names, name),
                     "the query of {} has the unknown parameter {:.100}; see /v1/openapi.json", route.path, name);
    }
    parameters->merge(target.query);
    return route.handle_call({.context = context, .request = request, .parameters = std::move(*parameters)});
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
  if (code == ErrorCode::kPermissionDenied) response.headers["www-authenticate"] = "Bearer";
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
