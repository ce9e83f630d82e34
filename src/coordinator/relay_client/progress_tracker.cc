#include "coordinator/relay_client/progress_tracker.h"

#include <algorithm>

namespace coreset {

double ProgressTracker::get_seconds_since(Milliseconds time) const {
  return std::chrono::duration<double>(runtime_.get_monotonic_time() - time).count();
}

proto::StepTime& ProgressTracker::find_step(const std::string& step) {
  const auto position = std::ranges::find_if(steps_, [&](const proto::StepTime& time) { return time.step() == step; });
  if (position != steps_.end()) return *position;
  proto::StepTime& time = steps_.emplace_back();
  time.set_step(step);
  time.set_start_seconds(get_seconds_since(start_time_));
  return time;
}

void ProgressTracker::start_step(const std::string& step) {
  const std::lock_guard lock(mutex_);
  find_step(step).clear_end_seconds();
}

void ProgressTracker::finish_step(const std::string& step) {
  const std::lock_guard lock(mutex_);
  find_step(step).set_end_seconds(get_seconds_since(start_time_));
}

void ProgressTracker::advance_fraction(double fraction) {
  const std::lock_guard lock(mutex_);
  completed_fraction_ = std::min(1.0, completed_fraction_ + fraction);
}

void ProgressTracker::set_blocking_nodes(const std::string& region, const std::vector<proto::BlockingNode>& nodes) {
  const std::lock_guard lock(mutex_);
  blockages_[region] = {nodes, runtime_.get_monotonic_time()};
}

void ProgressTracker::fill_progress(proto::JobProgress& progress) const {
  const std::lock_guard lock(mutex_);
  progress.mutable_steps()->Assign(steps_.begin(), steps_.end());
  progress.set_completed_fraction(completed_fraction_);
  for (const auto& [region, blockage] : blockages_) {
    for (const proto::BlockingNode& reported : blockage.nodes) {
      proto::BlockingNode& node = *progress.add_blocking_nodes() = reported;
      if (node.reason().empty()) node.set_reason("unavailable");
      node.set_blocked_seconds(node.blocked_seconds() + get_seconds_since(blockage.report_time));
    }
  }
}

}  // namespace coreset
