#pragma once

#include <cstdint>
#include <mutex>
#include <string>
#include <string_view>

#include "api/api_client.h"
#include "api/job_json.h"

namespace coreset {

// One line of standard error that is redrawn in place, and erased on destruction. Prints nothing unless standard error
// is a terminal. Thread-safe.
class ProgressLine {
 public:
  ProgressLine();
  ~ProgressLine();

  [[nodiscard]] bool is_visible() const { return is_visible_; }
  void show_progress(double fraction, std::string_view description);

 private:
  bool is_visible_;
  std::mutex mutex_;
};

// Such as "12.3 MB".
[[nodiscard]] std::string format_size(std::uint64_t size_bytes);

// Returns the job once its state is final, and shows its progress until then.
[[nodiscard]] Json wait_for_job(ApiClient& client, const std::string& job_id);

// Prints a job as JSON or as a summary for people.
void print_job(const Json& job, bool is_json);

// Throws the error of a job that was refused, failed or was cancelled.
void throw_job_error(const Json& job);

}  // namespace coreset
