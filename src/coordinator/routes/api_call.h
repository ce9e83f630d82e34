// What the handlers of the API's routes share.
#pragma once

#include <charconv>
#include <map>
#include <string>

#include "api/job_json.h"
#include "api/openapi.h"
#include "catalog/commands/dataset_command_rules.h"
#include "coordinator/routes/api.h"

namespace coreset {

// A request that matched a route.
struct Call {
  const ApiContext& context;
  const HttpRequest& request;
  const RequestSchema& schema;
  // The path parameters and the query.
  std::map<std::string, std::string> parameters;

  [[nodiscard]] JsonRequest parse_body() const { return {request.body, schema.member_names}; }

  [[nodiscard]] LeaderTerm& get_term() const {
    if (context.leadership.term) return *context.leadership.term;
    const Leadership& leadership = context.leadership;
    const std::string& cause = leadership.store_error.empty() ? leadership.log_error : leadership.store_error;
    throw Error(ErrorCode::kUnavailable, "coordinator={} is not the leader{}{}", context.node_name,
                cause.empty() ? "" : ": ", cause);
  }
  [[nodiscard]] JobServices& get_jobs() const { return get_term().get_jobs(); }
  // Hold the lock only briefly, and call nothing else of the term under it.
  [[nodiscard]] Locked<const CatalogState> read_catalog() const { return get_term().get_catalog().read_state(); }
  [[nodiscard]] JobStore& get_store() const { return get_term().get_store(); }
  [[nodiscard]] const std::string& get_job_id() const { return parameters.at("job_id"); }
  [[nodiscard]] const std::string& get_dataset() const { return parameters.at("dataset"); }

  template <typename Number>
  [[nodiscard]] Number get_number(const std::string& name, Number default_value, Number max_value,
                                  Number min_value = 0) const {
    if (!parameters.contains(name)) return default_value;
    const std::string& text = parameters.at(name);
    Number value{};
    const auto [end, status] = std::from_chars(text.data(), text.data() + text.size(), value);
    check_argument(
        status == std::errc() && end == text.data() + text.size() && value >= min_value && value <= max_value,
        "{}={:.100}, expected a number from {} to {}", name, text, min_value, max_value);
    return value;
  }

  // Of the query parameter wait_seconds.
  [[nodiscard]] Milliseconds get_wait_time() const {
    constexpr double kMaxWaitSeconds = 60;
    return std::chrono::ceil<Milliseconds>(
        std::chrono::duration<double>(get_number("wait_seconds", 0.0, kMaxWaitSeconds)));
  }

  [[nodiscard]] proto::JobRecord get_done_job() const {
    proto::JobRecord record = get_jobs().lifecycle.get_job(get_job_id());
    if (record.state() != proto::JOB_STATE_DONE) {
      throw Error(ErrorCode::kConflict, "job_id={} has no result: state={}, expected done", get_job_id(),
                  get_state_name(record.state()));
    }
    return record;
  }
};

inline CommandIdentity parse_command_identity(const JsonRequest& body) {
  CommandIdentity identity{.command_id = body.get_name("command_id"), .key = body.get_name("key")};
  if (body.has_member("base_index")) identity.base_index = body.get_uint64("base_index");
  identity.has_dataset = body.has_member("dataset");
  return identity;
}

inline HttpResponse make_response(std::string content_type, std::string body, int status = 200) {
  return {.status = status, .headers = {{"content-type", std::move(content_type)}}, .body = std::move(body)};
}

inline HttpResponse make_json_response(const Json& body, int status = 200) {
  return make_response("application/json", format_json(body) + "\n", status);
}

}  // namespace coreset
