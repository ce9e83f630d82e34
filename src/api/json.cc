#include "api/json.h"

#include <algorithm>
#include <array>

namespace coreset {
namespace {

struct ErrorDescription {
  ErrorCode code;
  std::string_view name;
  int http_status;
};

constexpr auto kErrors = std::to_array<ErrorDescription>({
    {ErrorCode::kInternal, "internal", 500},
    {ErrorCode::kInvalidArgument, "invalid_argument", 400},
    {ErrorCode::kNotFound, "not_found", 404},
    {ErrorCode::kConflict, "conflict", 409},
    {ErrorCode::kUnavailable, "unavailable", 503},
    {ErrorCode::kDataLoss, "data_loss", 500},
    {ErrorCode::kResourceExhausted, "resource_exhausted", 429},
    {ErrorCode::kCancelled, "cancelled", 409},
    {ErrorCode::kFenced, "fenced", 503},
    {ErrorCode::kPermissionDenied, "permission_denied", 401},
    {ErrorCode::kDeadlineExceeded, "deadline_exceeded", 504},
});

const ErrorDescription& describe_error(ErrorCode code) {
  const auto* description = std::ranges::find(kErrors, code, &ErrorDescription::code);
  return description == kErrors.end() ? kErrors[0] : *description;
}

}  // namespace

std::string format_json(const Json& value, int indent) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

Json encode_name(const std::string& name) { return name.empty() ? Json() : Json(name); }

std::string_view get_error_name(ErrorCode code) { return describe_error(code).name; }

int get_http_status(ErrorCode code) { return describe_error(code).http_status; }

ErrorCode parse_error_name(std::string_view name) {
  const auto* description = std::ranges::find(kErrors, name, &ErrorDescription::name);
  return description == kErrors.end() ? ErrorCode::kInternal : description->code;
}

Json encode_error(ErrorCode code, std::string_view message) {
  return {{"code", get_error_name(code)}, {"message", message}};
}

}  // namespace coreset
