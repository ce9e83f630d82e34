#pragma once

#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "coordinator/lifecycle/leader_context.h"

namespace coreset {

// Runs the jobs' stages within the limits. Thread-safe, but starts no thread: a driver calls advance_job for each job
// of list_ready_jobs.
class JobScheduler {
 public:
  // `leader` must outlive the object. `on_change` is called, with no lock held, after each stage.
  JobScheduler(const LeaderContext& leader, std::function<void()> on_change)
      : leader_(leader), on_change_(std::move(on_change)) {}

  // Returns the jobs on which advance_job would act now.
  [[nodiscard]] std::vector<std::string> list_ready_jobs() const;
  // Performs the job's next stage (pin, compute and commit, or release) and blocks until it ends. Returns false at once
  // if the job is not ready. Does not throw.
  bool advance_job(const std::string& job_id);

 private:
  const LeaderContext& leader_;
  std::function<void()> on_change_;
};

}  // namespace coreset
