// The JSON forms of the API (docs/api.md), shared by the server and the client.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <limits>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"
#include "base/matrix.h"
#include "proto/job_record.pb.h"

namespace coreset {

using Json = nlohmann::json;

// Replaces bytes that are not UTF-8. An `indent` of -1 gives one line.
[[nodiscard]] std::string format_json(const Json& value, int indent = -1);

// Reads the members of a request body. Every method throws kInvalidArgument, naming the member, for a value of the
// wrong type or range. A member without a default is required.
class JsonRequest {
 public:
  // An empty `body` is the empty object. Throws kInvalidArgument if it has a member that is not in `known_members`.
  JsonRequest(std::string_view body, std::initializer_list<std::string_view> known_members);

  [[nodiscard]] bool has_member(const std::string& name) const;
  [[nodiscard]] std::uint64_t get_uint64(const std::string& name, std::optional<std::uint64_t> default_value = {},
                                         std::uint64_t max_value = std::numeric_limits<std::uint64_t>::max()) const;
  [[nodiscard]] std::uint32_t get_uint32(const std::string& name,
                                         std::optional<std::uint32_t> default_value = {}) const;
  [[nodiscard]] double get_number(const std::string& name, std::optional<double> default_value = {}) const;
  [[nodiscard]] std::string get_string(const std::string& name, std::optional<std::string> default_value = {}) const;
  // Returns a valid name, or the empty string if the member is absent.
  [[nodiscard]] std::string get_name(const std::string& name) const;
  // False by default.
  [[nodiscard]] bool get_boolean(const std::string& name) const;
  [[nodiscard]] std::vector<std::string> get_strings(const std::string& name) const;
  // Reads an array of rows of equal length. Null by default.
  [[nodiscard]] std::unique_ptr<Float64Matrix> get_matrix(const std::string& name) const;

 private:
  [[nodiscard]] const Json& get_member(const std::string& name) const;

  Json members_;
};

// Such as "pinning" and "invalid_argument".
[[nodiscard]] std::string get_state_name(proto::JobState state);
[[nodiscard]] std::string_view get_metric_name(const proto::JobParameters& parameters);
[[nodiscard]] std::string_view get_error_name(ErrorCode code);
// An unknown name gives kInternal.
[[nodiscard]] ErrorCode parse_error_name(std::string_view name);
[[nodiscard]] int get_http_status(ErrorCode code);

// From submit to the final state.
[[nodiscard]] double compute_job_seconds(const proto::JobRecord& record);

// The empty string gives null.
[[nodiscard]] Json encode_name(const std::string& name);
[[nodiscard]] Json encode_error(ErrorCode code, std::string_view message);
[[nodiscard]] Json encode_parameters(const proto::JobParameters& parameters);
[[nodiscard]] proto::JobParameters decode_parameters(const JsonRequest& request);
[[nodiscard]] Json encode_site_version(const proto::SiteVersion& version);
[[nodiscard]] Json encode_job(const proto::JobRecord& record);
// `record` must be done.
[[nodiscard]] Json encode_report(const proto::JobRecord& record);

}  // namespace coreset
