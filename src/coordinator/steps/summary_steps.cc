#include "coordinator/steps/summary_steps.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

#include "coordinator/steps/anchor_step.h"
#include "coordinator/steps/calibrate_step.h"
#include "coordinator/steps/coreset_step.h"
#include "coordinator/steps/refine_step.h"
#include "coordinator/steps/solve_step.h"
#include "coordinator/steps/store_step.h"

namespace coreset {
namespace {

// Returns the row counts of the remaining reservoirs.
std::vector<std::uint64_t> remove_empty_regions(RegionClients& regions, std::vector<std::uint64_t> row_counts) {
  for (std::size_t region = 0; region < regions.size(); ++region) {
    if (row_counts[region] == 0) regions[region].reset();
  }
  std::erase(regions, nullptr);
  std::erase(row_counts, 0);
  return row_counts;
}

proto::AccuracyCheck estimate_accuracy(const JobPlan& plan, std::span<const proto::AnchorSummary> summaries,
                                       const CoresetRequest& request, const CoresetTransfer& transfer, double cost) {
  DeliveredError delivered = transfer.get_delivered_error();
  delivered.sample_cost = compute_sample_cost(summaries, request.plans.front());
  proto::AccuracyCheck accuracy;
  accuracy.set_explained_share(merge_explained_shares(summaries));
  const ErrorEstimate estimate = plan.error_budget.estimate_error(accuracy.explained_share(), delivered, cost);
  accuracy.set_estimated_error(estimate.get_total());
  accuracy.set_sampling_error(estimate.sampling_error);
  accuracy.set_noise_error(estimate.noise_error);
  accuracy.set_tie_error(estimate.tie_error);
  accuracy.set_rows_per_center(static_cast<double>(transfer.get_row_count()) / static_cast<double>(plan.k));
  accuracy.set_distortion(delivered.noise_cost > 0 ? delivered.noise_cost / cost : 0);
  return accuracy;
}

}  // namespace

proto::JobResult summarize_reservoirs(JobOperation& operation, RegionClients& regions, const proto::JobSetup& job,
                                      const ReservoirOutcome& reservoirs, const InitialCenters& initial_centers,
                                      const proto::EncodedAnchors& shared_centers) {
  const JobPlan plan(job);
  const std::vector<std::uint64_t> row_counts = remove_empty_regions(regions, reservoirs.region_row_counts);
  const bool is_complete = plan.is_reservoir_sent_whole(reservoirs.reservoir_row_count, regions.size());
  CoresetRequest request{.dimension = plan.dimension, .initial_centers = shared_centers};
  const std::vector<proto::AnchorSummary> summaries = run_anchor_step(operation, regions, reservoirs.cell_factors);

  // The anchors' cost stands for that of the final centers until those exist.
  double planned_cost = sum_anchor_costs(summaries);
  request.plans = is_complete ? plan_complete_coreset(plan, row_counts) : plan_coreset(plan, summaries, planned_cost);
  std::optional<CoresetTransfer> transfer(std::in_place, operation, regions, request);
  std::optional<CalibrateStep> calibration(std::in_place, operation, *transfer);
  const OverfitBound overfit_bound =
      bound_overfit(merge_explained_shares(summaries), reservoirs.reservoir_row_count, reservoirs.row_count, plan.k);
  RefineOutcome refined;
  operation.run_task([&] {
    refined = run_refine_step(operation, regions, job,
                              run_solve_step(operation, job, *transfer, initial_centers, is_complete),
                              decode_anchors(shared_centers, plan.dimension), overfit_bound,
                              [&](Float64MatrixView centers) { calibration->start_labeling(centers); });
  });
  const RefinedCenters& clusters = refined.clusters;

  proto::JobResult result;
  *result.mutable_solver() = refined.statistics;
  // A later attempt reuses the rows of the first, which the report does not count.
  const auto finish_transfer = [&] {
    const proto::Reuse reuse = transfer->wait_for_parts();
    if (!result.has_reuse()) *result.mutable_reuse() = reuse;
  };
  proto::AccuracyCheck accuracy = estimate_accuracy(plan, summaries, request, *transfer, clusters.estimated_cost);
  while (!(accuracy.estimated_error() <= plan.epsilon)) {
    if (is_complete || ++request.attempt == kMaxAttemptCount) {
      throw Error(ErrorCode::kResourceExhausted,
                  "job_id={} cannot hold epsilon={}: estimated_error={:.4f} with reservoir_row_count={}; submit it "
                  "with another seed",
                  operation.specification.job_id(), plan.epsilon, accuracy.estimated_error(),
                  reservoirs.reservoir_row_count);
    }
    spdlog::info("job_id={} enlarges its coreset: estimated_error={:.4f}, anchors' cost over centers' cost={:.3f}",
                 operation.specification.job_id(), accuracy.estimated_error(),
                 sum_anchor_costs(summaries) / clusters.estimated_cost);
    // The estimate is at least proportional to the root of the planned cost.
    const double ratio = plan.error_budget.get_planned_error() / accuracy.estimated_error();
    request.plans = plan_coreset(plan, summaries, planned_cost *= ratio * ratio);
    finish_transfer();
    calibration.reset();
    calibration.emplace(operation, transfer.emplace(operation, regions, request));
    accuracy = estimate_accuracy(plan, summaries, request, *transfer, clusters.estimated_cost);
  }
  accuracy.set_attempt_count(request.attempt + 1);
  accuracy.set_is_calibrated(!is_complete);
  *result.mutable_accuracy() = accuracy;

  LabeledCoreset coreset = calibration->finish_labeling(clusters.partition_centers);
  finish_transfer();
  const double total_weight = reservoirs.total_weight;
  run_store_step(operation, job, std::move(coreset.stored),
                 is_complete ? coreset.moments.normalize_weights(total_weight)
                             : coreset.moments.calibrate_clusters(clusters, total_weight),
                 clusters, result);
  return result;
}

}  // namespace coreset
