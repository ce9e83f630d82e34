#include <boost/url/encode.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include "base/error.h"
#include "rpc/http.h"

namespace coreset {

HttpTarget parse_target(std::string_view target) {
  const auto url = boost::urls::parse_origin_form(target);
  check_argument(url.has_value(), "request target {:?} is malformed, expected a percent-encoded path and query",
                 target);
  HttpTarget result;
  for (std::string segment : url->segments()) result.segments.push_back(std::move(segment));
  for (const auto& parameter : url->params()) result.query[parameter.key] = parameter.value;
  return result;
}

std::string encode_url_component(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

}  // namespace coreset
