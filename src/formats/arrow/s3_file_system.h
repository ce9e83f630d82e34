#pragma once

#include <arrow/filesystem/filesystem.h>

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

namespace coreset {

struct S3Location {
  std::shared_ptr<arrow::fs::FileSystem> file_system;
  std::string path;  // BUCKET/KEY.
};

// The first call initializes the AWS SDK, which takes the endpoint, the region and the credentials from its standard
// environment variables and files. Throws like check_s3_status. Thread-safe.
[[nodiscard]] S3Location locate_object(const std::filesystem::path& uri);

// Throws as ObjectStore describes. `action` is a verb.
void check_s3_status(const arrow::Status& status, std::string_view action, const std::filesystem::path& uri);

template <typename T>
[[nodiscard]] T unwrap_s3_result(arrow::Result<T> result, std::string_view action, const std::filesystem::path& uri) {
  check_s3_status(result.status(), action, uri);
  return std::move(result).ValueUnsafe();
}

}  // namespace coreset
