// An object's URI, s3://BUCKET/KEY, is held in a path. Appending to it and taking its parent keep the two slashes, but
// std::filesystem::absolute and lexically_normal do not.
#pragma once

#include <filesystem>
#include <string_view>

namespace coreset {

inline constexpr std::string_view kObjectUriPrefix = "s3://";

[[nodiscard]] inline bool is_object_uri(const std::filesystem::path& path) {
  return path.native().starts_with(kObjectUriPrefix);
}

// Throws kInvalidArgument, without quoting `uri`, if it has user information or a query, which may hold credentials.
void check_uri_has_no_credentials(std::string_view uri);

// Returns a local path as it is, and a URI without its trailing slash. Throws for another scheme than s3, like
// check_uri_has_no_credentials, and for an invalid bucket name, or a key with an empty, `.` or `..` segment, which some
// servers resolve and others do not.
[[nodiscard]] std::filesystem::path normalize_location(const std::filesystem::path& location);

// For an output that only a file system can hold. Throws kInvalidArgument for a URI, which would be a relative path.
void check_output_is_local(const std::filesystem::path& path);

// Like std::filesystem::absolute, but keeps a URI.
[[nodiscard]] inline std::filesystem::path make_absolute_location(const std::filesystem::path& path) {
  return is_object_uri(path) ? path : std::filesystem::absolute(path);
}

}  // namespace coreset
