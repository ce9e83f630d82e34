#include "base/object_uri.h"

#include <algorithm>
#include <cctype>
#include <ranges>

#include "base/error.h"

namespace coreset {
namespace {

std::string_view get_bucket(std::string_view uri) {
  uri.remove_prefix(kObjectUriPrefix.size());
  return uri.substr(0, uri.find('/'));
}

}  // namespace

void check_uri_has_no_credentials(std::string_view uri) {
  check_argument(get_bucket(uri).find_first_of(":@") == std::string_view::npos && !uri.contains('?'),
                 "a URI has user information, a port or a query, expected s3://BUCKET/KEY; set the endpoint and the "
                 "credentials in the site's AWS environment variables");
}

std::filesystem::path normalize_location(const std::filesystem::path& location) {
  std::string_view text = location.native();
  if (!is_object_uri(location)) {
    const std::string_view scheme = text.substr(0, text.find("://"));
    check_argument(scheme == text || scheme.contains('/'), "a URI has scheme={:?}, expected s3", scheme);
    return location;
  }
  check_uri_has_no_credentials(text);
  const std::string_view bucket = get_bucket(text);
  const auto is_bucket_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '-' || character == '_';
  };
  check_argument(!bucket.empty() && std::ranges::all_of(bucket, is_bucket_character),
                 "uri={:?} has bucket={:?}, expected letters, digits, dots, hyphens and underscores", text, bucket);
  if (text.ends_with('/')) text.remove_suffix(1);
  for (const auto range : text.substr(kObjectUriPrefix.size()) | std::views::split('/')) {
    const std::string_view segment(range);
    check_argument(!segment.empty() && segment != "." && segment != ".." && !segment.contains('\0'),
                   "uri={:?} has segment={:?}, expected no empty, `.` or `..` segment", location.native(), segment);
  }
  return text;
}

void check_output_is_local(const std::filesystem::path& path) {
  // Python's pathlib joins the two slashes.
  check_argument(!normalize_location(path).native().starts_with("s3:/"),
                 "cannot write output={}: only labels and profiles can be written to a URI; pass a local path",
                 path.string());
}

}  // namespace coreset
