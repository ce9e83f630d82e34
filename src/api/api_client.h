#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>

#include "proto/job.pb.h"
#include "rpc/cluster_config.h"

namespace coreset {

// The query parameter with the caller's kProtocolVersion, which the routes that change a holder's records require. A
// release that compares no versions would ignore a header, but refuses an unknown parameter before it has any effect.
inline constexpr const char* kProtocolVersionParameter = "protocol_version";

// Returns `target` with that parameter.
[[nodiscard]] std::string add_protocol_version(const std::string& target);

struct ApiClientOptions {
  // Measured from a request's first failure. The default covers a standby's takeover.
  double retry_seconds = 20;
  // Aborts requests with kCancelled.
  std::stop_token stop_token;
  // If set, the client presents this site's certificate, and needs no API token for the site's own records.
  std::string site;
};

// A client of the coordinators' API (docs/api.md). Thread-safe.
//
// Every method follows the leader and retries kUnavailable for retry_seconds, so every request must be idempotent.
// An error response is thrown as an Error with the server's code and message.
class ApiClient {
 public:
  explicit ApiClient(const ClusterConfig& config, ApiClientOptions options = {});
  ~ApiClient();

  // Sends `body` unchanged, and returns the response's body.
  std::string send_bytes(const std::string& method, const std::string& target, std::string body = {});

  // Sends a JSON request. `target` is a path with an optional query.
  nlohmann::json send_request(const std::string& method, const std::string& target, const nlohmann::json& body = {});

  // Both return a job or an operation as soon as it has ended, and otherwise after `wait_time`.
  nlohmann::json poll_resource(const std::string& path, Milliseconds wait_time);
  nlohmann::json get_job(const std::string& job_id, Milliseconds wait_time = {});

  // Passes the body of a GET response to `write_bytes` in pieces. Calls `begin_attempt` before each attempt.
  void download(const std::string& target, const std::function<void()>& begin_attempt,
                const std::function<void(std::string_view)>& write_bytes);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

[[nodiscard]] std::string make_job_target(const std::string& job_id);

}  // namespace coreset
