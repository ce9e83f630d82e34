#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <stdexcept>
#include <string>
#include <utility>

namespace coreset {

// The numeric values travel on the wire and are stored.
enum class ErrorCode : std::uint8_t {
  kInternal = 1,           // A defect in this program.
  kInvalidArgument = 2,    // Bad input or a malformed message; a retry fails again.
  kNotFound = 3,           // The job, dataset or version does not exist, or no longer does.
  kConflict = 4,           // The request contradicts stored state.
  kUnavailable = 5,        // A node, link or disk failed; a retry may succeed.
  kDataLoss = 6,           // Stored data is damaged, changed or older than the recorded version.
  kResourceExhausted = 7,  // A byte budget, memory limit, queue or disk is full.
  kCancelled = 8,
  kFenced = 9,  // A coordinator with a later epoch exists.
  kPermissionDenied = 10,
  kDeadlineExceeded = 11,
};

// The only exception type that this project throws. The message names the operation, the parameters and their values.
class Error : public std::runtime_error {
 public:
  template <typename... Arguments>
  Error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)), code_(code) {}

  [[nodiscard]] ErrorCode get_code() const { return code_; }

 private:
  ErrorCode code_;
};

// Throws kInvalidArgument unless `condition` holds.
template <typename... Arguments>
void check_argument(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) [[unlikely]] {
    throw Error(ErrorCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
  }
}

}  // namespace coreset
