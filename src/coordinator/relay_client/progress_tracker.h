#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "coordinator/relay_client/job_context.h"
#include "proto/job.pb.h"

namespace coreset {

// Records a job's step times and the nodes that block it. Thread-safe.
class ProgressTracker {
 public:
  ProgressTracker(std::string job_id, Runtime& runtime)
      : job_id_(std::move(job_id)), runtime_(runtime), start_time_(runtime.get_monotonic_time()) {}

  // Counts times from `submit_unix_time`, adopts the steps that an earlier leader finished, and makes finish_step store
  // them in `context`, which must outlive the tracker. Only the first call has an effect; it must precede every step.
  void restore_steps(JobContext& context, proto::JobKind kind, Milliseconds submit_unix_time);

  // Starting a step again extends it, unless it was restored.
  void start_step(const std::string& step);
  void finish_step(const std::string& step);
  // Adds to the fraction of the coreset that has arrived since its step last started.
  void advance_transfer(double fraction);

  // Replaces the nodes that block `region` in `step`. Their blocked_seconds keep growing from the given values.
  void set_blocking_nodes(const std::string& region, const std::string& step,
                          const std::vector<proto::BlockingNode>& nodes);

  void fill_progress(proto::JobProgress& progress) const;

 private:
  struct BlockingReport {
    std::vector<proto::BlockingNode> nodes;
    Milliseconds report_time;
  };

  struct Interval {
    std::string region;
    std::string step;
    proto::BlockedInterval times;
    bool is_open = true;
  };

  [[nodiscard]] double get_seconds_since(Milliseconds time) const;
  // Both require mutex_.
  void record_intervals(const std::string& region, const std::string& step,
                        const std::vector<proto::BlockingNode>& nodes);
  proto::StepTime& find_step(const std::string& step);

  std::string job_id_;
  Runtime& runtime_;
  Milliseconds start_time_;
  mutable std::mutex mutex_;
  std::vector<proto::StepTime> steps_;
  std::vector<Interval> intervals_;
  JobContext* context_ = nullptr;
  proto::JobKind kind_ = proto::JOB_KIND_CLUSTER;
  std::set<std::string> restored_steps_;
  double transfer_fraction_ = 0;
  // The highest that was reported, so that a progress bar never moves back.
  mutable double completed_fraction_ = 0;
  std::map<std::string, BlockingReport> blocking_reports_;  // By region.
};

}  // namespace coreset
