#pragma once

#include <arrow/result.h>
#include <arrow/util/io_util.h>

#include <filesystem>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace coreset {

// Throws like check_error_number if a system call failed, and kInvalidArgument for any other failure to read `path`.
inline void check_read_status(const arrow::Status& status, const std::filesystem::path& path) {
  if (status.ok()) return;
  check_error_number(arrow::internal::ErrnoFromStatus(status), "read", path);
  throw Error(ErrorCode::kInvalidArgument, "cannot read {}: the file is truncated, damaged or in another format: {}",
              path.string(), status.message());
}

template <typename T>
[[nodiscard]] T unwrap_read_result(arrow::Result<T> result, const std::filesystem::path& path) {
  check_read_status(result.status(), path);
  return std::move(result).ValueUnsafe();
}

}  // namespace coreset
