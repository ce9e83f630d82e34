#pragma once

#include <arrow/result.h>
#include <arrow/util/io_util.h>
#include <parquet/exception.h>

#include <filesystem>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace coreset {

// Carries an Error through Arrow.
struct ErrorDetail final : arrow::StatusDetail {
  explicit ErrorDetail(const Error& error) : code(error.get_code()), message(error.what()) {}
  [[nodiscard]] const char* type_id() const override { return "coreset::ErrorDetail"; }
  [[nodiscard]] std::string ToString() const override { return message; }

  ErrorCode code;
  std::string message;
};

// Rethrows an ErrorDetail. Throws like check_error_number if a system call failed, and kInvalidArgument for any other
// failure to read `path`.
inline void check_read_status(const arrow::Status& status, const std::filesystem::path& path) {
  if (status.ok()) return;
  if (const auto* detail = dynamic_cast<const ErrorDetail*>(status.detail().get()))
    throw Error(detail->code, "{}", detail->message);
  check_error_number(arrow::internal::ErrnoFromStatus(status), "read", path);
  throw Error(ErrorCode::kInvalidArgument, "cannot read {}: the file is truncated, damaged or in another format: {}",
              path.string(), status.message());
}

// Returns unless `error` carries a failure of the file itself.
inline void rethrow_io_error(const parquet::ParquetException& error, const std::filesystem::path& path) {
  const auto* failure = dynamic_cast<const parquet::ParquetStatusException*>(&error);
  if (failure != nullptr && failure->status().detail()) check_read_status(failure->status(), path);
}

template <typename T>
[[nodiscard]] T unwrap_read_result(arrow::Result<T> result, const std::filesystem::path& path) {
  check_read_status(result.status(), path);
  return std::move(result).ValueUnsafe();
}

}  // namespace coreset
