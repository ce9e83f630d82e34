#include "coordinator/steps/calibrate_step.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "algorithm/clusters/cluster_moments.h"
#include "algorithm/coreset/inherited_moments.h"
#include "base/matrix_operations.h"

namespace coreset {
namespace {

// The cost that stale clusters may misplace, over epsilon times the total.
constexpr double kMaxDriftShare = 1.0 / 8;
// The excess shift, over the square of epsilon. It allows a cost error of about half of epsilon.
constexpr double kMaxExcessShift = 1.0 / 4;
// From this many centers on, a search takes several times as long as decoding a row.
constexpr std::size_t kMinSearchCenterCount = 8192;

const RefinedCenters& get_first_target(const RefineOutcome& refined) {
  return refined.first_round ? *refined.first_round : refined.clusters;
}

}  // namespace

CalibrateStep::CalibrateStep(JobOperation& operation, const CoresetTransfer& transfer, const SourceJob* plan_source)
    : operation_(operation), transfer_(transfer), update_task_(operation, [this, plan_source] {
        if (!earlier_.emplace(plan_source).get_centers()) return;
        updated_coreset_ =
            update_earlier_coreset(operation_.dependencies.runtime, transfer_, *earlier_, plan_source->coreset_blobs);
      }) {}

// Each labeling may be waiting for the other two tasks.
CalibrateStep::~CalibrateStep() {
  update_task_.request_stop();
  if (search_task_) search_task_->request_stop();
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
  if (search_task_) search_task_->wait_until_done();
  if (updated_coreset_) {
    const double max_share = kMaxDriftShare * transfer_.get_request().plan.epsilon / 2;
    centers = std::make_shared<Float64Matrix>(keep_near_centers(updated_coreset_->moments, *centers, max_share));
  }
  const bool has_candidates = candidates_ && candidates_->centers.get_row_count() == centers->get_row_count();
  return label_coreset(operation_.dependencies.runtime, transfer_, earlier_.value(), std::move(centers),
                       has_candidates ? &*candidates_ : nullptr);
}

void CalibrateStep::start_search(Float64MatrixView centers) {
  if (centers.row_count < kMinSearchCenterCount) return;
  operation_.progress.start_step("calibrate");
  search_task_.emplace(operation_, [this, rounded = convert_matrix<float>(centers)] mutable {
    candidates_ = find_candidates(operation_.dependencies.runtime, transfer_, std::move(rounded));
  });
}

void CalibrateStep::start_labeling(const RefineOutcome& refined) {
  start_labeling(get_first_target(refined).partition_centers);
}

void CalibrateStep::start_labeling(Float64MatrixView partition_centers) {
  if (centers_) {
    if (std::ranges::equal(centers_->get_view().get_values(), partition_centers.get_values())) return;
    labelings_.back().task.value().request_stop();
  }
  operation_.progress.start_step("calibrate");
  centers_ = std::make_shared<Float64Matrix>(partition_centers);
  Labeling& labeling = labelings_.emplace_back();
  labeling.task.emplace(operation_, [this, &labeling, centers = centers_] {
    update_task_.wait_until_done();
    if (updated_coreset_) {
      labeling.coreset =
          add_priority_parts(operation_.dependencies.runtime, transfer_, earlier_.value(), *updated_coreset_, *centers);
      if (can_keep_clusters(labeling.coreset->moments, *centers, {}, {})) return;
      labeling.coreset.reset();
    }
    labeling.coreset = label_all_rows(centers);
  });
}

LabeledCoreset CalibrateStep::finish_labeling(const RefinedCenters& target) {
  start_labeling(target.partition_centers);
  const std::shared_ptr<const Float64Matrix> centers = std::exchange(centers_, nullptr);
  labelings_.back().task.value().wait_until_done();
  std::optional<LabeledCoreset> coreset = std::exchange(labelings_.back().coreset, std::nullopt);
  if (!coreset.value().has_earlier_centers ||
      can_keep_clusters(coreset->moments, *centers, target.weights, target.costs))
    return std::move(*coreset);
  coreset.reset();
  return label_all_rows(centers);
}

bool CalibrateStep::are_shifts_small(const LabeledCoreset& coreset, const RefinedCenters& target) const {
  const double shift = measure_excess_shift(coreset.moments, target, transfer_.get_row_count());
  const double epsilon = transfer_.get_request().plan.epsilon;
  const double max_shift = kMaxExcessShift * epsilon * epsilon;
  spdlog::info("job_id={} shifts its clusters beyond sampling errors by cost_share={:.5f}, of at most {:.5f}",
               operation_.specification.job_id(), shift, max_shift);
  return shift <= max_shift;
}

CalibratedCoreset CalibrateStep::calibrate_coreset(const RefineOutcome& refined, double total_weight,
                                                   bool is_complete) {
  const RefinedCenters& clusters = refined.clusters;
  const RefinedCenters* target = &get_first_target(refined);
  std::optional<LabeledCoreset> coreset = finish_labeling(*target);
  // Earlier centers stand for the last round's only if both give about the same rows to each cluster.
  if (!is_complete &&
      !std::ranges::equal(coreset->moments.get_centers().get_view().get_values(),
                          clusters.partition_centers.get_view().get_values()) &&
      !are_shifts_small(*coreset, *target)) {
    target = &clusters;
    coreset.reset();
    coreset = label_coreset(operation_.dependencies.runtime, transfer_, earlier_.value(),
                            std::make_shared<Float64Matrix>(target->partition_centers), /*candidates=*/nullptr);
  }
  Calibration factors = is_complete ? coreset->moments.normalize_weights(total_weight)
                                    : coreset->moments.calibrate_clusters(*target, total_weight);
  operation_.progress.finish_step("calibrate");
  return {std::move(*coreset), std::move(factors)};
}

}  // namespace coreset
