#include "api/openapi.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <map>

#include "api/json.h"

namespace coreset {
namespace {

// NOLINTNEXTLINE(modernize-avoid-c-arrays)
constexpr unsigned char kOpenApiDocument[] = {
#embed "openapi.json"
};

Json resolve_reference(const Json& document, const Json& value) {
  if (!value.contains("$ref")) return value;
  return document.at(Json::json_pointer(value.at("$ref").get<std::string>().substr(1)));
}

RequestSchema parse_request_schema(const Json& document, const Json& operation) {
  RequestSchema schema;
  for (const Json& entry : operation.value("parameters", Json::array())) {
    const Json parameter = resolve_reference(document, entry);
    if (parameter.at("in") == "query") schema.query_names.insert(parameter.at("name").get<std::string>());
  }
  if (const Json::json_pointer body("/requestBody/content/application~1json/schema"); operation.contains(body)) {
    const Json body_schema = resolve_reference(document, operation.at(body));
    for (const auto& member : body_schema.at("properties").items()) {
      schema.member_names.insert(member.key());
    }
  }
  return schema;
}

// The keys are such as "GET /v1/jobs".
std::map<std::string, RequestSchema> parse_request_schemas() {
  const Json document = Json::parse(get_openapi_text());
  std::map<std::string, RequestSchema> schemas;
  for (const auto& [path, operations] : document.at("paths").items()) {
    for (const auto& [method, operation] : operations.items()) {
      schemas.emplace(boost::algorithm::to_upper_copy(method) + " " + path, parse_request_schema(document, operation));
    }
  }
  return schemas;
}

}  // namespace

std::string get_openapi_text() { return {std::begin(kOpenApiDocument), std::end(kOpenApiDocument)}; }

const RequestSchema& get_request_schema(std::string_view method, std::string_view path) {
  static const std::map<std::string, RequestSchema> kSchemas = parse_request_schemas();
  return kSchemas.at(fmt::format("{} {}", method, path));
}

}  // namespace coreset
