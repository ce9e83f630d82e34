#include "coordinator/relay_client/progress_tracker.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/message.h"
#include "coordinator/relay_client/progress_estimate.h"
#include "rpc/node_name.h"

namespace coreset {
namespace {

// Bounds the size of a job's record.
constexpr std::size_t kMaxIntervalCount = 256;
constexpr const char* kStepsKey = "steps";

}  // namespace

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

void ProgressTracker::restore_steps(JobContext& context, proto::JobKind kind, Milliseconds submit_unix_time) {
  if (context_ != nullptr) return;
  const auto stored = parse_message<proto::JobProgress>(context.load_blob(kStepsKey).value_or(""));
  const std::lock_guard lock(mutex_);
  context_ = &context;
  kind_ = kind;
  // The earlier leader's clock may have been ahead of this one's.
  std::chrono::duration<double> age = std::max(runtime_.get_unix_time() - submit_unix_time, Milliseconds(0));
  for (const proto::StepTime& step : stored.steps()) {
    if (!step.has_end_seconds()) continue;
    steps_.push_back(step);
    restored_steps_.insert(step.step());
    age = std::max(age, std::chrono::duration<double>(step.end_seconds()));
  }
  start_time_ = runtime_.get_monotonic_time() - std::chrono::round<Milliseconds>(age);
}

void ProgressTracker::start_step(const std::string& step) {
  const std::lock_guard lock(mutex_);
  if (step == "coreset") transfer_fraction_ = 0;
  if (!restored_steps_.contains(step)) find_step(step).clear_end_seconds();
}

void ProgressTracker::finish_step(const std::string& step) {
  {
    const std::lock_guard lock(mutex_);
    if (restored_steps_.contains(step)) return;
    find_step(step).set_end_seconds(get_seconds_since(start_time_));
  }
  if (context_ == nullptr) return;
  proto::JobProgress progress;
  fill_progress(progress);
  progress.clear_blocking_nodes();
  context_->store_blob(kStepsKey, progress.SerializeAsString());
}

void ProgressTracker::advance_transfer(double fraction) {
  const std::lock_guard lock(mutex_);
  transfer_fraction_ += fraction;
}

void ProgressTracker::record_intervals(const std::string& region, const std::string& step,
                                       const std::vector<proto::BlockingNode>& nodes) {
  const double now = get_seconds_since(start_time_);
  std::vector<std::string> open_nodes;
  for (Interval& interval : intervals_) {
    if (!interval.is_open || interval.region != region) continue;
    interval.times.set_end_seconds(now);
    interval.is_open = std::ranges::contains(nodes, interval.times.node(), &proto::BlockingNode::node);
    if (interval.is_open) {
      open_nodes.push_back(interval.times.node());
    } else {
      spdlog::info("job_id={} step={} continues after node={} blocked it for {:.1f} s", job_id_, interval.step,
                   interval.times.node(), now - interval.times.start_seconds());
    }
  }
  // Some calls are charged to a part of a step that has no time of its own.
  const bool is_timed = steps_.empty() || std::ranges::contains(steps_, step, &proto::StepTime::step);
  for (const proto::BlockingNode& node : nodes) {
    if (intervals_.size() >= kMaxIntervalCount || std::ranges::contains(open_nodes, node.node())) continue;
    Interval& interval = intervals_.emplace_back(region, is_timed ? step : steps_.back().step());
    interval.times.set_node(node.node());
    interval.times.set_reason(node.reason().empty() ? "unavailable" : escape_name(node.reason()));
    interval.times.set_start_seconds(now);
    spdlog::warn("job_id={} step={} is blocked by node={}: {}", job_id_, interval.step, node.node(),
                 interval.times.reason());
  }
}

void ProgressTracker::set_blocking_nodes(const std::string& region, const std::string& step,
                                         const std::vector<proto::BlockingNode>& nodes) {
  const std::lock_guard lock(mutex_);
  record_intervals(region, step, nodes);
  blocking_reports_[region] = {nodes, runtime_.get_monotonic_time()};
}

void ProgressTracker::fill_progress(proto::JobProgress& progress) const {
  const std::lock_guard lock(mutex_);
  progress.mutable_steps()->Assign(steps_.begin(), steps_.end());
  for (proto::StepTime& step : *progress.mutable_steps()) {
    for (const Interval& interval : intervals_) {
      if (interval.step != step.step()) continue;
      proto::BlockedInterval& times = *step.add_blocked_intervals() = interval.times;
      if (interval.is_open) times.set_end_seconds(get_seconds_since(start_time_));
    }
  }
  const ProgressEstimate estimate =
      estimate_progress(kind_, progress, get_seconds_since(start_time_), transfer_fraction_);
  completed_fraction_ = std::max(completed_fraction_, estimate.completed_fraction);
  progress.set_completed_fraction(completed_fraction_);
  for (const auto& [region, report] : blocking_reports_) {
    for (const proto::BlockingNode& reported : report.nodes) {
      proto::BlockingNode& node = *progress.add_blocking_nodes() = reported;
      if (node.reason().empty()) node.set_reason("unavailable");
      node.set_blocked_seconds(node.blocked_seconds() + get_seconds_since(report.report_time));
    }
  }
  if (estimate.remaining_seconds && progress.blocking_nodes().empty())
    progress.set_remaining_seconds(*estimate.remaining_seconds);
}

}  // namespace coreset
