#include "coordinator/relay_client/progress_estimate.h"

#include <algorithm>
#include <string_view>
#include <vector>

namespace coreset {
namespace {

// The first steps are a few round trips, which say little about the rest.
constexpr double kMinMeasuredShare = 0.05;
// A step that is overdue is expected to need this much of its time so far again.
constexpr double kOverdueFactor = 0.3;

// The steps that run one after another; `coreset` overlaps `solve` and the later ones. See journal 0263.
std::vector<std::pair<std::string_view, double>> list_step_shares(proto::JobKind kind) {
  if (kind == proto::JOB_KIND_ASSIGN) return {{"pin", 0.01}, {"centers", 0.03}, {"assign", 0.96}};
  if (kind == proto::JOB_KIND_RECLUSTER) return {{"solve", 1}};
  return {{"pin", 0.01},     {"measure", 0.01}, {"seed", 0.05},   {"count", 0.03},     {"sample", 0.13},
          {"anchors", 0.07}, {"solve", 0.36},   {"refine", 0.29}, {"calibrate", 0.04}, {"store", 0.01}};
}

double measure_active_seconds(const proto::StepTime& step, double now_seconds) {
  const double end_seconds = step.has_end_seconds() ? step.end_seconds() : now_seconds;
  double active_seconds = 0;
  double resume_seconds = step.start_seconds();
  for (const proto::BlockedInterval& interval : step.blocked_intervals()) {
    active_seconds += std::max(0.0, std::min(interval.start_seconds(), end_seconds) - resume_seconds);
    resume_seconds = std::max(resume_seconds, interval.end_seconds());
  }
  return active_seconds + std::max(0.0, end_seconds - resume_seconds);
}

}  // namespace

ProgressEstimate estimate_progress(proto::JobKind kind, const proto::JobProgress& progress, double now_seconds,
                                   double transfer_fraction) {
  // Returns the step's active seconds, and whether it has finished.
  const auto measure_step = [&](std::string_view name) {
    const auto step = std::ranges::find(progress.steps(), name, &proto::StepTime::step);
    if (step == progress.steps().end()) return std::pair(0.0, false);
    return std::pair(measure_active_seconds(*step, now_seconds), step->has_end_seconds());
  };
  double finished_share = 0;
  double finished_seconds = 0;
  double running_share = 0;
  double running_seconds = 0;
  for (const auto& [name, share] : list_step_shares(kind)) {
    const auto [seconds, is_finished] = measure_step(name);
    if (!is_finished && seconds == 0) continue;
    (is_finished ? finished_share : running_share) += share;
    (is_finished ? finished_seconds : running_seconds) += seconds;
  }
  if (finished_share < kMinMeasuredShare || finished_seconds == 0)
    return {.completed_fraction = std::min(finished_share, 1.0)};

  // A running step can only show that the job is slower than the finished ones suggest.
  const double elapsed_seconds = finished_seconds + running_seconds;
  const double total_seconds =
      std::max(finished_seconds / finished_share,
               (elapsed_seconds + (kOverdueFactor * running_seconds)) / (finished_share + running_share));
  double remaining_seconds = std::max(0.0, total_seconds - elapsed_seconds);
  if (const auto [seconds, is_finished] = measure_step("coreset"); !is_finished && transfer_fraction > 0) {
    const double transfer_seconds = seconds * std::max(0.0, (1 / transfer_fraction) - 1);
    // After `refine`, the job only waits for the transfer.
    remaining_seconds =
        measure_step("refine").second ? transfer_seconds : std::max(remaining_seconds, transfer_seconds);
  }
  return {elapsed_seconds / (elapsed_seconds + remaining_seconds), remaining_seconds};
}

}  // namespace coreset
