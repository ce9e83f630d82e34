// openapi.json, which defines the query parameters and body members that each request may have.
#pragma once

#include <set>
#include <string>
#include <string_view>

namespace coreset {

struct RequestSchema {
  std::set<std::string> query_names;
  // Of a JSON body.
  std::set<std::string> member_names;
};

[[nodiscard]] std::string get_openapi_text();

// `method` is in upper case, and `path` is a key of the document, such as "/v1/jobs/{job_id}". Throws std::out_of_range
// if the document lacks the operation. Thread-safe.
[[nodiscard]] const RequestSchema& get_request_schema(std::string_view method, std::string_view path);

}  // namespace coreset
