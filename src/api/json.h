// The JSON forms of text and errors, which all of the API's documents share.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "base/error.h"

namespace coreset {

using Json = nlohmann::json;

// Replaces bytes that are not UTF-8. An `indent` of -1 gives one line.
[[nodiscard]] std::string format_json(const Json& value, int indent = -1);

// The empty string gives null.
[[nodiscard]] Json encode_name(const std::string& name);

// Such as "invalid_argument".
[[nodiscard]] std::string_view get_error_name(ErrorCode code);
// An unknown name gives kInternal.
[[nodiscard]] ErrorCode parse_error_name(std::string_view name);
[[nodiscard]] int get_http_status(ErrorCode code);
[[nodiscard]] Json encode_error(ErrorCode code, std::string_view message);

}  // namespace coreset
