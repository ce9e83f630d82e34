#include "api/api_client.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "api/json.h"
#include "rpc/credentials.h"
#include "rpc/http.h"
#include "rpc/wire_format.h"

namespace coreset {
namespace {

constexpr Milliseconds kFirstRetryDelay{10};
constexpr Milliseconds kMaxRetryDelay{250};

// Returns the string at `pointer` in a response body, or `default_value` if the body has none.
std::string find_string(const Json& body, const char* pointer, const std::string& default_value) {
  const Json::json_pointer path(pointer);
  return body.contains(path) && body.at(path).is_string() ? body.at(path).get<std::string>() : default_value;
}

}  // namespace

struct ApiClient::State {
  State(const ClusterConfig& config, ApiClientOptions client_options)
      : coordinators(config.coordinators),
        progress_timeout(config.limits.progress_timeout),
        options(std::move(client_options)),
        token_path(get_api_token_path(config)),
        http_client(config, options.site.empty() ? nullptr : &config.get_node(NodeRole::kSite, options.site)) {
    if (options.site.empty()) {
      *last_token.lock() = load_token(token_path);
      return;
    }
    const std::string& region = config.get_node(NodeRole::kSite, options.site).region;
    for (NodeConfig& coordinator : coordinators) {
      const auto route = std::ranges::find_if(config.emulated_routes, [&](const EmulatedRoute& other) {
        return other.region == region && other.target == coordinator.address;
      });
      if (route != config.emulated_routes.end()) coordinator.address = route->address;
    }
  }

  // Follows a replacement of the token's file, during which the file may be missing or empty.
  std::string reload_token() {
    const auto token = last_token.lock();
    try {
      return *token = load_token(token_path);
    } catch (const Error&) {
      return *token;
    }
  }

  // Returns the body of a successful response. `wait_time` is how long the server may block by design.
  std::string exchange(HttpRequest request, Milliseconds wait_time, const std::function<void()>& begin_attempt = {},
                       const BodySink& body_sink = {}) {
    request.headers.emplace("content-type", "application/json");
    const std::string target = std::exchange(request.target, add_protocol_version(request.target));
    // Every site may send a command at once, and the leader plans one at a time.
    const int stall_factor = options.site.empty() ? 1 : kStallTimeoutFactor;
    const HttpCallOptions call_options{.progress_timeout = progress_timeout + wait_time,
                                       .stall_timeout = stall_factor * progress_timeout + wait_time,
                                       .body_sink = body_sink,
                                       .stop_token = options.stop_token};
    Runtime& runtime = get_system_runtime();
    std::optional<Milliseconds> first_failure_time;
    // Attempts after retry_seconds: each coordinator gets one, since a single timeout may have used up the period.
    std::size_t final_attempt_count = 0;
    std::size_t index = leader_index;
    for (Milliseconds delay = kFirstRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
      if (begin_attempt) begin_attempt();
      request.headers["authorization"] = "Bearer " + reload_token();
      std::string named_leader;
      try {
        HttpResponse response = http_client.send_request(coordinators[index], request, call_options);
        if (response.status == 200) {
          leader_index = index;
          return std::move(response.body);
        }
        const Json body = Json::parse(response.body, nullptr, false);
        named_leader = find_string(body, "/leader/name", "");
        const std::string message = find_string(body, "/error/message", fmt::format("HTTP status={}", response.status));
        check_argument(!message.contains(fmt::format("unknown parameter {};", kProtocolVersionParameter)),
                       "coordinator={} has an earlier protocol version than this program's {}; run the same release of "
                       "coreset, coresetd and the Python package on both",
                       coordinators[index].name, kProtocolVersion);
        throw Error(parse_error_name(find_string(body, "/error/code", response.status == 503 ? "unavailable" : "")),
                    "{}", message);
      } catch (const Error& error) {
        if (error.get_code() != ErrorCode::kUnavailable) throw;
        const Milliseconds now = runtime.get_monotonic_time();
        if (!first_failure_time) first_failure_time = now;
        if (std::chrono::duration<double>(now - *first_failure_time).count() >= options.retry_seconds &&
            ++final_attempt_count >= coordinators.size()) {
          throw Error(ErrorCode::kUnavailable, "no coordinator served {} {} within retry_seconds={}: {}",
                      request.method, target, options.retry_seconds, error.what());
        }
      }
      const std::size_t named_index =
          std::ranges::find(coordinators, named_leader, &NodeConfig::name) - coordinators.begin();
      index =
          named_index < coordinators.size() && named_index != index ? named_index : (index + 1) % coordinators.size();
      runtime.sleep_for(delay, options.stop_token);
    }
  }

  std::vector<NodeConfig> coordinators;
  Milliseconds progress_timeout;
  ApiClientOptions options;
  std::filesystem::path token_path;
  Guarded<std::string> last_token;
  HttpClient http_client;
  // The coordinator that last served a request.
  std::atomic<std::size_t> leader_index = 0;
};

ApiClient::ApiClient(const ClusterConfig& config, ApiClientOptions options)
    : state_(std::make_unique<State>(config, std::move(options))) {}

ApiClient::~ApiClient() = default;

std::string ApiClient::send_bytes(const std::string& method, const std::string& target, std::string body) {
  return state_->exchange({.method = method,
                           .target = target,
                           .headers = {{"content-type", "application/x-protobuf"}},
                           .body = std::move(body)},
                          {});
}

Json ApiClient::send_request(const std::string& method, const std::string& target, const Json& body) {
  return Json::parse(
      state_->exchange({.method = method, .target = target, .body = body.is_null() ? "" : format_json(body)}, {}));
}

Json ApiClient::get_job(const std::string& job_id, Milliseconds wait_time) {
  return poll_resource(make_job_target(job_id), wait_time);
}

Json ApiClient::poll_resource(const std::string& path, Milliseconds wait_time) {
  const std::string target = fmt::format("{}?wait_seconds={}", path, std::chrono::duration<double>(wait_time).count());
  return Json::parse(state_->exchange({.target = target}, wait_time));
}

void ApiClient::download(const std::string& target, const std::function<void()>& begin_attempt,
                         const std::function<void(std::string_view)>& write_bytes) {
  state_->exchange({.target = target}, {}, begin_attempt, write_bytes);
}

std::string add_protocol_version(const std::string& target) {
  return fmt::format("{}{}{}={}", target, target.contains('?') ? '&' : '?', kProtocolVersionParameter,
                     kProtocolVersion);
}

std::string make_job_target(const std::string& job_id) {
  check_argument(!job_id.empty(), "job_id is empty");
  return "/v1/jobs/" + encode_url_component(job_id);
}

}  // namespace coreset
