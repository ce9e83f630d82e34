#include "coordinator/steps/calibrate_step.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "algorithm/clusters/cluster_moments.h"
#include "algorithm/coreset/inherited_moments.h"
#include "base/matrix_operations.h"
#include "base/task_context.h"

namespace coreset {
namespace {

// The cost that stale clusters may misplace, over epsilon times the total.
constexpr double kMaxDriftShare = 1.0 / 8;
// The excess shift, over the square of epsilon. It allows a cost error of about half of epsilon.
constexpr double kMaxExcessShift = 1.0 / 4;
// From this many centers on, a search takes several times as long as decoding a row.
constexpr std::size_t kMinSearchCenterCount = 8192;

}  // namespace

CalibrateStep::CalibrateStep(JobOperation& operation, const CoresetTransfer& transfer, const SourceJob* plan_source)
    : operation_(operation), transfer_(transfer) {
  start_task(update_, [this, plan_source] -> std::optional<LabeledCoreset> {
    if (!earlier_.emplace(plan_source).get_centers()) return std::nullopt;
    return update_earlier_coreset(operation_.dependencies.runtime, transfer_, *earlier_, plan_source->coreset_blobs);
  });
}

CalibrateStep::~CalibrateStep() {
  update_.stop_source.request_stop();
  if (search_) search_->stop_source.request_stop();
  for (Task& labeling : labelings_) labeling.stop_source.request_stop();
  for (const Task& labeling : labelings_) labeling.future.wait();
  if (search_) search_->future.wait();
  update_.future.wait();
}

void CalibrateStep::start_task(Task& task, std::function<std::optional<LabeledCoreset>()> body) {
  task.future = operation_.dependencies.runtime.start_task([this, &task, body = std::move(body)] mutable {
    const std::stop_callback callback(operation_.get_stop_token(), [&] { task.stop_source.request_stop(); });
    const TaskScope scope({.stop_token = task.stop_source.get_token()});
    task.coreset = std::exchange(body, nullptr)();
  });
}

bool CalibrateStep::can_keep_clusters(const SampleMoments& moments, Float64MatrixView centers,
                                      std::span<const double> weights, std::span<const double> costs) const {
  const double drift = measure_partition_drift(moments, centers, weights, costs);
  const double cost = sum_values(moments.get_costs());
  const double max_share = kMaxDriftShare * transfer_.get_request().plan.epsilon;
  if (!weights.empty() || !(drift <= max_share * cost)) {
    spdlog::info("job_id={} has moved its centers from the calibration's by cost_share={:.5f}, of at most {:.5f}",
                 operation_.specification.job_id(), drift / cost, max_share);
  }
  return drift <= max_share * cost;
}

LabeledCoreset CalibrateStep::label_all_rows(std::shared_ptr<const Float64Matrix> centers) const {
  if (search_) search_->future.get();
  if (update_.coreset) {
    const double max_share = kMaxDriftShare * transfer_.get_request().plan.epsilon / 2;
    centers = std::make_shared<Float64Matrix>(keep_near_centers(update_.coreset->moments, *centers, max_share));
  }
  const bool has_candidates = candidates_ && candidates_->centers.get_row_count() == centers->get_row_count();
  return label_coreset(operation_.dependencies.runtime, transfer_, earlier_.value(), std::move(centers),
                       has_candidates ? &*candidates_ : nullptr);
}

void CalibrateStep::start_search(Float64MatrixView centers) {
  if (centers.row_count < kMinSearchCenterCount) return;
  operation_.progress.start_step("calibrate");
  start_task(search_.emplace(),
             [this, rounded = convert_matrix<float>(centers)] mutable -> std::optional<LabeledCoreset> {
               candidates_ = find_candidates(operation_.dependencies.runtime, transfer_, std::move(rounded));
               return std::nullopt;
             });
}

void CalibrateStep::start_labeling(Float64MatrixView partition_centers) {
  if (centers_) {
    if (std::ranges::equal(centers_->get_view().get_values(), partition_centers.get_values())) return;
    labelings_.back().stop_source.request_stop();
  }
  operation_.progress.start_step("calibrate");
  centers_ = std::make_shared<Float64Matrix>(partition_centers);
  start_task(labelings_.emplace_back(), [this, centers = centers_] -> std::optional<LabeledCoreset> {
    update_.future.get();
    if (update_.coreset) {
      LabeledCoreset coreset =
          add_priority_parts(operation_.dependencies.runtime, transfer_, earlier_.value(), *update_.coreset, *centers);
      if (can_keep_clusters(coreset.moments, *centers, {}, {})) return coreset;
    }
    return label_all_rows(centers);
  });
}

LabeledCoreset CalibrateStep::finish_labeling(const RefinedCenters& target) {
  start_labeling(target.partition_centers);
  std::optional<LabeledCoreset> coreset;
  operation_.run_task([&] {
    labelings_.back().future.get();
    coreset = std::exchange(labelings_.back().coreset, std::nullopt);
    if (!coreset.value().has_earlier_centers ||
        can_keep_clusters(coreset->moments, *centers_, target.weights, target.costs))
      return;
    coreset.reset();
    coreset = label_all_rows(centers_);
  });
  operation_.progress.finish_step("calibrate");
  return std::move(coreset).value();
}

bool CalibrateStep::are_shifts_small(const LabeledCoreset& coreset, const RefinedCenters& target) const {
  const double shift = measure_excess_shift(coreset.moments, target, transfer_.get_row_count());
  const double epsilon = transfer_.get_request().plan.epsilon;
  const double max_shift = kMaxExcessShift * epsilon * epsilon;
  spdlog::info("job_id={} shifts its clusters beyond sampling errors by cost_share={:.5f}, of at most {:.5f}",
               operation_.specification.job_id(), shift, max_shift);
  return shift <= max_shift;
}

LabeledCoreset CalibrateStep::repeat_labeling(Float64MatrixView partition_centers) {
  operation_.progress.start_step("calibrate");
  std::optional<LabeledCoreset> coreset;
  operation_.run_task([&] {
    coreset = label_coreset(operation_.dependencies.runtime, transfer_, earlier_.value(),
                            std::make_shared<Float64Matrix>(partition_centers), /*candidates=*/nullptr);
  });
  operation_.progress.finish_step("calibrate");
  return std::move(coreset).value();
}

}  // namespace coreset
