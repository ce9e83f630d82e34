#include "api/json_request.h"

#include <algorithm>

#include "api/job_parameters.h"

namespace coreset {
namespace {

// The deepest request is an object that holds an array of rows.
constexpr int kMaxRequestDepth = 4;

void check_member(bool is_valid, const std::string& name, const Json& value, std::string_view expected) {
  check_argument(is_valid, "{}={:.100}, expected {}", name, format_json(value), expected);
}

}  // namespace

JsonRequest::JsonRequest(std::string_view body, const std::set<std::string>& known_members) {
  try {
    members_ = Json::parse(body.empty() ? "{}" : body, [](int depth, Json::parse_event_t, Json&) {
      check_argument(depth <= kMaxRequestDepth, "the request body has depth={}, expected at most {}", depth,
                     kMaxRequestDepth);
      return true;
    });
  } catch (const Json::exception& error) {
    throw Error(ErrorCode::kInvalidArgument, "cannot parse the request body: {:.300}", error.what());
  }
  check_argument(members_.is_object(), "the request body has type={}, expected an object", members_.type_name());
  for (const auto& [name, value] : members_.items()) {
    check_argument(known_members.contains(name), "the request body has the unknown member {:.100}", name);
  }
}

bool JsonRequest::has_member(const std::string& name) const {
  return members_.contains(name) && !members_.at(name).is_null();
}

const Json& JsonRequest::get_member(const std::string& name) const {
  check_argument(has_member(name), "the request body lacks the member {}", name);
  return members_.at(name);
}

std::uint64_t JsonRequest::get_uint64(const std::string& name, std::optional<std::uint64_t> default_value,
                                      std::uint64_t max_value) const {
  if (default_value && !has_member(name)) return *default_value;
  const Json& value = get_member(name);
  check_member(value.is_number_unsigned() && value.get<std::uint64_t>() <= max_value, name, value,
               fmt::format("an integer from 0 to {}", max_value));
  return value.get<std::uint64_t>();
}

std::uint32_t JsonRequest::get_uint32(const std::string& name, std::optional<std::uint32_t> default_value) const {
  return static_cast<std::uint32_t>(get_uint64(name, default_value, std::numeric_limits<std::uint32_t>::max()));
}

double JsonRequest::get_number(const std::string& name, std::optional<double> default_value) const {
  if (default_value && !has_member(name)) return *default_value;
  const Json& value = get_member(name);
  check_member(value.is_number(), name, value, "a number");
  return value.get<double>();
}

std::string JsonRequest::get_string(const std::string& name, std::optional<std::string> default_value) const {
  if (default_value && !has_member(name)) return *default_value;
  const Json& value = get_member(name);
  check_member(value.is_string(), name, value, "a string");
  return value.get<std::string>();
}

std::string JsonRequest::get_name(const std::string& name) const {
  if (!has_member(name)) return {};
  std::string value = get_string(name);
  validate_name(name, value);
  return value;
}

bool JsonRequest::get_boolean(const std::string& name) const {
  if (!has_member(name)) return false;
  const Json& value = get_member(name);
  check_member(value.is_boolean(), name, value, "true or false");
  return value.get<bool>();
}

std::vector<std::string> JsonRequest::get_strings(const std::string& name) const {
  if (!has_member(name)) return {};
  const Json& value = get_member(name);
  check_member(value.is_array() && std::ranges::all_of(value, &Json::is_string), name, value, "an array of strings");
  return value.get<std::vector<std::string>>();
}

std::unique_ptr<Float64Matrix> JsonRequest::get_matrix(const std::string& name) const {
  if (!has_member(name)) return nullptr;
  const Json& rows = get_member(name);
  check_argument(rows.is_array() && !rows.empty() && rows[0].is_array() && !rows[0].empty(),
                 "{} is not a non-empty array of rows", name);
  for (std::size_t row = 0; row < rows.size(); ++row) {
    check_argument(
        rows[row].is_array() && rows[row].size() == rows[0].size() && std::ranges::all_of(rows[row], &Json::is_number),
        "row={} of {} is not an array of {} finite numbers", row, name, rows[0].size());
  }
  auto matrix = std::make_unique<Float64Matrix>(rows.size(), rows[0].size());
  for (std::size_t row = 0; row < rows.size(); ++row) std::ranges::copy(rows[row], matrix->get_row(row).begin());
  return matrix;
}

}  // namespace coreset
