#include "coordinator/steps/summary_steps.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>

#include "algorithm/sampling/plan_validity.h"
#include "base/value_scale.h"
#include "coordinator/steps/anchor_step.h"
#include "coordinator/steps/calibrate_step.h"
#include "coordinator/steps/center_steps.h"
#include "coordinator/steps/coreset_step.h"
#include "coordinator/steps/refine_step.h"
#include "coordinator/steps/solve_step.h"
#include "coordinator/steps/store_step.h"

namespace coreset {
namespace {

// Plans each attempt's coreset.
class CoresetPlanner {
 public:
  // Removes from `regions` those with an empty reservoir, and gives the others the cell factors.
  CoresetPlanner(JobOperation& operation, RegionClients& regions, const SummaryInputs& inputs,
                 const ReservoirOutcome& reservoirs)
      : regions_(regions),
        request_{.plan = JobPlan(inputs.job),
                 .stratum_factors = list_stratum_factors(reservoirs.cell_factors),
                 .can_reuse_rows = inputs.sources.can_reuse_rows,
                 .provisional = inputs.reservoir_steps.get_provisional_transfer()} {
    proto::RelayLogEntry entry;
    *entry.mutable_cell_factors() = reservoirs.cell_factors;
    for (std::size_t region = 0; region < regions.size(); ++region) {
      if (reservoirs.region_row_counts[region] == 0) {
        idle_regions_[region] = std::move(regions[region]);
        continue;
      }
      regions[region]->append_entry(entry);
      row_counts_.push_back(reservoirs.region_row_counts[region]);
      const proto::RegionHeader* header =
          reservoirs.inherited_headers.empty() ? nullptr : &reservoirs.inherited_headers[region];
      request_.regions.push_back(
          {reservoirs.slices[region].summaries, header != nullptr ? header->plan() : proto::CoresetPlan(), header,
           header != nullptr ? &header->initial_centers() : &inputs.reservoir_steps.get_anchor_predictions()});
    }
    std::erase(regions, nullptr);
    if (!reservoirs.inherited_headers.empty()) {
      request_.attempt = kInheritedAttempt;
      explained_share_ = merge_explained_shares(reservoirs.forecasts);
      return;
    }
    summaries_ = run_anchor_step(operation, regions);
    explained_share_ = merge_explained_shares(summaries_);
    // The anchors' cost stands for that of the final centers until those exist.
    planned_cost_ = sum_anchor_costs(summaries_);
    set_plans(request_.plan.is_reservoir_sent_whole(reservoirs.reservoir_row_count, regions.size())
                  ? plan_complete_coreset(row_counts_)
                  : plan_coreset(request_.plan, summaries_, planned_cost_));
  }

  [[nodiscard]] const CoresetRequest& get_request() const { return request_; }
  [[nodiscard]] const proto::CoresetPlan& get_any_plan() const { return request_.regions.front().plan; }

  // Of this job's rows.
  [[nodiscard]] double get_explained_share() const { return explained_share_; }

  // For a new plan. The estimate is at least proportional to the root of the planned cost.
  void plan_next_attempt(double estimated_error) {
    const double ratio = request_.plan.error_budget.get_planned_error() / estimated_error;
    planned_cost_ *= ratio * ratio;
    ++request_.attempt;
    set_plans(plan_coreset(request_.plan, summaries_, planned_cost_));
  }

  void restore_idle_regions() {
    for (auto& [index, region] : std::exchange(idle_regions_, {}))
      regions_.insert(regions_.begin() + static_cast<std::ptrdiff_t>(index), std::move(region));
  }

 private:
  void set_plans(std::vector<proto::CoresetPlan> plans) {
    for (auto [region, plan] : std::views::zip(request_.regions, plans)) {
      *plan.mutable_layout() = choose_layout(request_.plan, plan, list_slice_shares(region.slices));
      plan.set_explained_share(explained_share_);
      region.plan = std::move(plan);
    }
  }

  RegionClients& regions_;
  std::map<std::size_t, std::unique_ptr<RegionClient>> idle_regions_;  // By their former index.
  CoresetRequest request_;
  std::vector<std::uint64_t> row_counts_;
  std::vector<proto::AnchorSummary> summaries_;  // Empty if the plan is inherited.
  double explained_share_ = 0;
  double planned_cost_ = 0;
};

proto::AccuracyCheck estimate_accuracy(const CoresetTransfer& transfer, double explained_share, double cost) {
  const CoresetRequest& request = transfer.get_request();
  const DeliveredError delivered = transfer.get_delivered_error();
  proto::AccuracyCheck accuracy;
  accuracy.set_explained_share(explained_share);
  const ErrorEstimate estimate = request.plan.error_budget.estimate_error(accuracy.explained_share(), delivered, cost);
  accuracy.set_estimated_error(estimate.get_total());
  accuracy.set_sampling_error(estimate.sampling_error);
  accuracy.set_noise_error(estimate.noise_error);
  accuracy.set_tie_error(estimate.tie_error);
  accuracy.set_rows_per_center(static_cast<double>(transfer.get_row_count()) / static_cast<double>(request.plan.k));
  accuracy.set_distortion(delivered.noise_cost > 0 ? delivered.noise_cost / cost : 0);
  accuracy.set_attempt_count(std::max(request.attempt, 0) + 1);
  accuracy.set_is_calibrated(!request.regions.front().plan.is_complete());
  return accuracy;
}

// Adds the blobs by which later jobs find the headers and parts of `transfer`.
void keep_headers(const CoresetTransfer& transfer, const RegionClients& regions, proto::JobResult& result) {
  for (std::size_t region = 0; region < regions.size(); ++region) {
    result.add_blob_keys(get_index_key(transfer.get_request().attempt, regions[region]->get_region().name()));
    result.add_blob_keys(transfer.get_keys(region).get_header_key());
  }
}

}  // namespace

std::expected<proto::JobResult, std::string> summarize_reservoirs(JobOperation& operation, RegionClients& regions,
                                                                  const SummaryInputs& inputs,
                                                                  const ReservoirOutcome& reservoirs) {
  const proto::JobSetup& job = inputs.job;
  const InitialCenters& initial_centers = inputs.initial_centers;
  const JobPlan plan(job);
  if (reservoirs.inherited_headers.empty()) inputs.decoded_parts.clear_parts();
  CoresetPlanner planner(operation, regions, inputs, reservoirs);
  const bool is_complete = planner.get_any_plan().is_complete();
  std::optional<CoresetTransfer> transfer(std::in_place, operation, regions, inputs.decoded_parts,
                                          planner.get_request());
  std::optional<CalibrateStep> calibration(std::in_place, operation, *transfer,
                                           reservoirs.inherited_headers.empty() ? nullptr : inputs.sources.plan_source);
  const auto finish_clusters = [&](const RefinedCenters& clusters) {
    return finish_centers(job, inputs.transform, inputs.sources.warm_start, clusters,
                          find_exact_fit(job, inputs.reservoir_steps.get_measured(), reservoirs, clusters, *transfer),
                          *transfer, transfer->get_delivered_error().noise_cost / reservoirs.total_weight);
  };
  const double total_weight = reservoirs.total_weight;
  // Of the refined warm solution, until another one or another coreset wins.
  std::optional<FinishedCenters> finished;
  std::optional<CalibratedCoreset> calibrated;
  RefineOutcome refined;
  std::optional<ColdSolver> cold_solver;
  operation.run_task([&] {
    if (!initial_centers.is_final) cold_solver.emplace(operation, job, *transfer, is_complete);
    const proto::CenterSolution solution = run_solve_step(operation, job, *transfer, initial_centers, cold_solver);
    inputs.decoded_parts.clear_searches();
    refined = run_refine_step(operation, regions, solution,
                              {job, initial_centers, inputs.reservoir_steps.share_solution(solution), cold_solver,
                               [&](Float64MatrixView centers) {
                                 solution.is_warm() ? calibration->start_labeling(centers)
                                                    : calibration->start_search(centers);
                               },
                               [&](const RefineOutcome& warm) {
                                 finished = finish_clusters(warm.clusters);
                                 calibrated = calibration->calibrate_coreset(warm, total_weight, is_complete);
                               }});
    if (cold_solver) cold_solver->wait_for_checkpoint();
  });
  cold_solver.reset();
  const RefinedCenters& clusters = refined.clusters;
  if (!refined.statistics.is_warm_start_kept()) {
    finished.reset();
    calibrated.reset();
  }

  proto::JobResult result;
  *result.mutable_solver() = refined.statistics;
  proto::AccuracyCheck accuracy = estimate_accuracy(*transfer, planner.get_explained_share(), clusters.estimated_cost);
  const auto discard_coreset = [&] {
    transfer->wait_for_parts();
    finished.reset();
    calibrated.reset();
    calibration.reset();
    transfer.reset();
    inputs.decoded_parts.clear_parts();
  };
  if (!reservoirs.inherited_headers.empty()) {
    const double value_scale = compute_value_scale(job.max_magnitude());
    if (auto reason = inputs.reservoir_steps.find_renewal_reason(
            reservoirs, clusters.estimated_cost / value_scale / value_scale, accuracy.estimated_error())) {
      discard_coreset();
      planner.restore_idle_regions();
      return std::unexpected(std::move(*reason));
    }
  }
  while (!(accuracy.estimated_error() <= plan.epsilon)) {
    if (is_complete || accuracy.attempt_count() == kMaxAttemptCount) {
      throw Error(ErrorCode::kResourceExhausted,
                  "job_id={} cannot hold epsilon={}: estimated_error={:.4f} with reservoir_row_count={}; submit it "
                  "with another seed",
                  operation.specification.job_id(), plan.epsilon, accuracy.estimated_error(),
                  reservoirs.reservoir_row_count);
    }
    spdlog::info("job_id={} enlarges its coreset: estimated_error={:.4f}, anchors' cost over centers' cost={:.3f}",
                 operation.specification.job_id(), accuracy.estimated_error(),
                 transfer->get_delivered_error().anchor_cost / clusters.estimated_cost);
    // A later attempt reuses the rows of the first, which the report does not count.
    if (accuracy.attempt_count() == 1) *result.mutable_reuse() = transfer->count_reused_rows();
    discard_coreset();
    planner.plan_next_attempt(accuracy.estimated_error());
    calibration.emplace(operation, transfer.emplace(operation, regions, inputs.decoded_parts, planner.get_request()),
                        nullptr);
    accuracy = estimate_accuracy(*transfer, planner.get_explained_share(), clusters.estimated_cost);
  }
  *result.mutable_accuracy() = accuracy;

  if (!calibrated) calibration->start_labeling(refined);
  if (inputs.sources.warm_start != nullptr) operation.progress.start_step("finish");
  if (!finished) operation.run_task([&] { finished = finish_clusters(clusters); });
  if (inputs.sources.warm_start != nullptr) operation.progress.finish_step("finish");
  result.MergeFrom(finished.value().result);
  inputs.decoded_parts.clear_parts();
  // The transfer and the calibration continue meanwhile.
  if (inputs.sources.warm_start == nullptr && !is_complete)
    operation.run_task([&] { inputs.reservoir_steps.share_centers(reservoirs, clusters); });
  if (!calibrated)
    operation.run_task([&] { calibrated = calibration->calibrate_coreset(refined, total_weight, is_complete); });
  calibration.reset();
  transfer->wait_for_parts();
  if (accuracy.attempt_count() == 1) *result.mutable_reuse() = transfer->count_reused_rows();
  keep_headers(*transfer, regions, result);
  run_store_step(operation, job, std::move(calibrated.value().coreset), calibrated.value().factors, clusters,
                 finished.value().centers, result);
  return result;
}

}  // namespace coreset
