#pragma once

#include <exception>
#include <string>
#include <utility>

namespace coreset {

// Unwinds the steps that use an inherited plan which does not fit the job's rows. The job then plans anew.
struct StalePlan : std::exception {
  explicit StalePlan(std::string cause) : reason(std::move(cause)) {}
  [[nodiscard]] const char* what() const noexcept override { return reason.c_str(); }

  std::string reason;  // For the job's report.
};

}  // namespace coreset
