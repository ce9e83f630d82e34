#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "proto/job.pb.h"

namespace coreset {

// Records a job's step times and the nodes that block it. Thread-safe.
class ProgressTracker {
 public:
  explicit ProgressTracker(Runtime& runtime) : runtime_(runtime), start_time_(runtime.get_monotonic_time()) {}

  // Starting a step again extends it.
  void start_step(const std::string& step);
  void finish_step(const std::string& step);
  void advance_fraction(double fraction);

  // Replaces the nodes that block `region`. Their blocked_seconds keep growing from the given values.
  void set_blocking_nodes(const std::string& region, const std::vector<proto::BlockingNode>& nodes);

  void fill_progress(proto::JobProgress& progress) const;

 private:
  struct Blockage {
    std::vector<proto::BlockingNode> nodes;
    Milliseconds report_time;
  };

  [[nodiscard]] double get_seconds_since(Milliseconds time) const;
  // Requires mutex_.
  proto::StepTime& find_step(const std::string& step);

  Runtime& runtime_;
  Milliseconds start_time_;
  mutable std::mutex mutex_;
  std::vector<proto::StepTime> steps_;
  double completed_fraction_ = 0;
  std::map<std::string, Blockage> blockages_;  // By region.
};

}  // namespace coreset
