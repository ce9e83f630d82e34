#include "algorithm/sampling/plan_validity.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <ranges>
#include <utility>
#include <vector>

#include "algorithm/clusters/compact_totals.h"
#include "algorithm/coreset/coreset_plan.h"
#include "algorithm/coreset/coreset_selection.h"
#include "algorithm/coreset/explained_share.h"
#include "algorithm/plan/sampling_plan.h"
#include "algorithm/plan/stale_plan.h"
#include "algorithm/sampling/reservoir_collector.h"
#include "algorithm/sampling/sensitivity.h"
#include "base/parallel.h"
#include "base/value_scale.h"

namespace coreset {
namespace {

// A cell's rate is at least the cost rate times its mean cost. By Markov's inequality, the rows within this many times
// that cost, its core, had at least half of its weight when the plan was made.
constexpr double kCoreCostRatio = 2;
// The factor by which a cell may fall short of the rate that it needs. An equal share is 238 samples or more, of which
// the coreset keeps an eighth. A third of that is still 10 rows.
constexpr double kMaxCellShortfall = 3;
// The same for the cost rate. Within this factor, the sample still has the rows that the error estimate depends on.
constexpr double kMaxCostShortfall = 2;
// The share of ε by which a cell's factors may change the cost of rows whose sampling error they do not estimate.
constexpr double kMaxFactorErrorShare = 0.25;
// A smaller share of a cell's weight is the rounding error of its sums.
constexpr double kMinWeightShare = 0x1p-40;
// A float64 with this many bits after its leading one takes two bytes.
constexpr int kTotalBitCount = 4;

std::string compress_cell_totals(std::vector<double> totals) {
  for (double& total : totals) total = round_significand(total, kTotalBitCount);
  return compress_totals(totals);
}

std::vector<double> sum_cell_totals(std::span<const proto::PlanForecast> forecasts,
                                    const std::string& (proto::PlanForecast::*get_totals)() const,
                                    std::size_t cell_count) {
  std::vector<double> sums(cell_count);
  for (const proto::PlanForecast& forecast : forecasts) {
    std::ranges::transform(sums, decompress_totals((forecast.*get_totals)(), cell_count), sums.begin(), std::plus());
  }
  return sums;
}

// The anchors' costs stand for the seeds', which a reservoir does not keep.
void summarize_cells(const Reservoir& reservoir, const RateTable& rates, proto::PlanForecast& forecast) {
  std::vector<double> core_weights(rates.get_cell_count());
  std::vector<double> certain_costs(rates.get_cell_count());
  std::vector<double> uncertain_costs(rates.get_cell_count());
  for (const auto [cell, weight, cost, relative_variance] :
       std::views::zip(reservoir.cells, reservoir.weights, reservoir.anchor_costs, reservoir.relative_variances)) {
    const bool is_in_core = rates.get_cost_rate() * cost <= kCoreCostRatio * rates.get_cell_rate(cell);
    if (is_in_core) core_weights.at(cell) += weight;
    if (relative_variance == 0) {
      certain_costs.at(cell) += weight * cost;
    } else if (!is_in_core) {
      uncertain_costs.at(cell) += weight * cost;
    }
  }
  forecast.set_core_weights(compress_cell_totals(std::move(core_weights)));
  forecast.set_certain_costs(compress_cell_totals(std::move(certain_costs)));
  forecast.set_uncertain_costs(compress_cell_totals(std::move(uncertain_costs)));
}

// A cell whose core has too few samples, and some of whose rows may be missing from the coreset.
struct DepletedCell {
  std::size_t cell = 0;
  double exposed_weight = 0;  // Not certain to reach the coreset.
  std::size_t nearest_live_cell = 0;
  double squared_distance = std::numeric_limits<double>::infinity();
};

void find_nearest_live_cells(std::span<const Sketch> seeds, std::span<const std::size_t> live_cells,
                             std::span<DepletedCell> depleted_cells) {
  run_parallel(depleted_cells.size(), [&](std::size_t index) {
    DepletedCell& depleted = depleted_cells[index];
    for (const std::size_t cell : live_cells) {
      const double squared_distance = compute_sketch_distance(seeds[depleted.cell], seeds[cell]);
      if (squared_distance >= depleted.squared_distance) continue;
      depleted.squared_distance = squared_distance;
      depleted.nearest_live_cell = cell;
    }
  });
}

void check_estimated_error(double estimated_error, double epsilon, std::string_view centers) {
  if (!(estimated_error <= epsilon))
    throw StalePlan(
        fmt::format("estimated_error={:.4f} exceeds epsilon={} under the {}", estimated_error, epsilon, centers));
}

}  // namespace

proto::PlanForecast forecast_plan(const RegionSample& sample, const proto::RegionHeader& header,
                                  const std::function<void(CoresetSelection)>& on_selection) {
  const Reservoir& reservoir = sample.reservoir;
  proto::PlanForecast forecast;
  if (reservoir.weights.empty()) return forecast;
  const RateTable rates(sample.inputs.log.get_rates(), sample.inputs.log.get_cell_count());
  double explained_share = 0;
  proto::PlanForecast cell_totals;
  run_parallel_tasks(
      {[&] { explained_share = estimate_explained_share(reservoir, sample.anchors, sample.inputs.setup); },
       [&] {
         const CoresetSelector selector(reservoir, reservoir.weights, sample.anchors.get_row_count());
         CoresetSelection selection = selector.select_rows(header, /*should_list_rows=*/true);
         *forecast.mutable_outcome() = selection.outcome;
         if (on_selection) on_selection(std::move(selection));
         forecast.set_subsampled_weights(
             compress_cell_totals(selector.sum_subsampled_weights(header.plan(), rates.get_cell_count())));
       },
       [&] { summarize_cells(reservoir, rates, cell_totals); }});
  forecast.set_explained_share(explained_share);
  forecast.MergeFrom(cell_totals);
  return forecast;
}

double merge_explained_shares(std::span<const proto::PlanForecast> forecasts) {
  std::vector<proto::AnchorSummary> summaries(forecasts.size());
  for (auto [summary, forecast] : std::views::zip(summaries, forecasts)) {
    summary.set_cost(forecast.outcome().anchor_cost());
    summary.set_explained_share(forecast.explained_share());
  }
  return merge_explained_shares(summaries);
}

void check_cell_rates(const proto::JobSetup& job, const SamplingLog& log,
                      std::span<const proto::PlanForecast> forecasts, CellWeights& cells) {
  const std::size_t cell_count = log.get_cell_count();
  const RateTable rates(log.get_rates(), cell_count);
  const double equal_size = compute_equal_cell_size(static_cast<double>(JobPlan(job).reservoir_row_count), cell_count);
  const auto core_weights = sum_cell_totals(forecasts, &proto::PlanForecast::core_weights, cell_count);
  const auto subsampled_weights = sum_cell_totals(forecasts, &proto::PlanForecast::subsampled_weights, cell_count);
  std::vector<std::size_t> live_cells;
  std::vector<DepletedCell> depleted_cells;
  for (std::size_t cell = 0; cell < cell_count; ++cell) {
    const double exposed_weight = subsampled_weights[cell] + (cells.totals[cell] - cells.sampled[cell].certain);
    if (kMaxCellShortfall * rates.get_cell_rate(cell) * core_weights[cell] >= equal_size) {
      live_cells.push_back(cell);
    } else if (exposed_weight > kMinWeightShare * cells.totals[cell]) {
      depleted_cells.push_back({cell, exposed_weight});
    }
  }
  if (depleted_cells.empty()) return;
  find_nearest_live_cells(log.decode_seeds(), live_cells, depleted_cells);
  const double value_scale = compute_value_scale(job.max_magnitude());
  for (const auto& [cell, exposed_weight, nearest_live_cell, squared_distance] : depleted_cells) {
    // The samples that the weight behind one sample of the cell would get, if it had to use the other seed.
    const double sample_count = rates.get_cost_rate() * (value_scale * value_scale * squared_distance) *
                                std::min(exposed_weight, 1 / rates.get_cell_rate(cell));
    if (!(sample_count <= kMaxCellShortfall))
      throw StalePlan(fmt::format("cell={} has shrunk to too few sampled rows for its distance from the others", cell));
    cells.move_unsampled_weight(cell, nearest_live_cell);
  }
}

void check_cell_factors(const proto::ReservoirPlan& plan, std::span<const proto::PlanForecast> forecasts,
                        const proto::CellFactors& factors, const std::set<std::size_t>& depleted_cells) {
  const double value_scale = compute_value_scale(plan.job().max_magnitude());
  const double min_centers_cost = plan.centers_cost() * value_scale * value_scale / kMaxCostShortfall;
  const std::vector<ByCertainty> decoded_factors = decode_cell_factors(factors);
  const std::size_t cell_count = decoded_factors.size();
  const auto certain_costs = sum_cell_totals(forecasts, &proto::PlanForecast::certain_costs, cell_count);
  const auto uncertain_costs = sum_cell_totals(forecasts, &proto::PlanForecast::uncertain_costs, cell_count);
  std::vector<double> costs(cell_count);
  std::vector<double> cost_changes(cell_count);
  for (std::size_t cell = 0; cell < cell_count; ++cell) {
    // The errors of depleted cells' factors are biased and do not cancel, so these cells share one limit.
    const std::size_t index = depleted_cells.contains(cell) ? *depleted_cells.begin() : cell;
    costs[index] += certain_costs[cell] + uncertain_costs[cell];
    cost_changes[index] += std::abs(decoded_factors[cell].certain - 1) * certain_costs[cell] +
                           std::abs(decoded_factors[cell].uncertain - 1) * uncertain_costs[cell];
  }
  for (const auto [cost, cost_change] : std::views::zip(costs, cost_changes)) {
    if (cost_change > kMaxFactorErrorShare * plan.job().epsilon() * (cost + min_centers_cost)) {
      throw StalePlan(
          fmt::format("cell factors would change the weights of distant rows by {:.1f}%", 100 * cost_change / cost));
    }
  }
}

void check_coreset_forecast(const JobPlan& job_plan, std::span<const proto::CoresetPlan> plans,
                            std::span<const proto::PlanForecast> forecasts) {
  const std::vector outcomes(std::from_range, forecasts | std::views::transform(&proto::PlanForecast::outcome));
  std::uint64_t planned_row_count = 0;
  std::uint64_t row_count = 0;
  for (const proto::CoresetPlan& plan : plans) planned_row_count += plan.expected_row_count();
  for (const proto::CoresetOutcome& outcome : outcomes) row_count += outcome.row_count();
  if (static_cast<double>(row_count) > kMaxPlanGrowth * static_cast<double>(planned_row_count)) {
    throw StalePlan(fmt::format("coreset_row_count={} exceeds {} times the plan's {}", row_count, kMaxPlanGrowth,
                                planned_row_count));
  }
  DeliveredError delivered = merge_outcomes(outcomes, plans.front());
  // A row that the plan samples too rarely is usually not selected. It then adds no variance to the outcome, although
  // its anchor's factor gives its weight to other rows.
  double expected_variance = 0;
  for (const proto::CoresetOutcome& outcome : outcomes) expected_variance += outcome.expected_variance();
  delivered.variance = std::max(delivered.variance, expected_variance);
  const ErrorEstimate estimate =
      job_plan.error_budget.estimate_error(merge_explained_shares(forecasts), delivered, delivered.anchor_cost);
  check_estimated_error(estimate.get_total(), job_plan.epsilon, "anchors");
}

void check_final_centers(const proto::ReservoirPlan& plan, double cost, double estimated_error) {
  if (!(plan.centers_cost() <= kMaxCostShortfall * cost)) {
    throw StalePlan(fmt::format("the final centers have {:.3g} times the cost of those of the job that made the plan",
                                cost / plan.centers_cost()));
  }
  check_estimated_error(estimated_error, plan.job().epsilon(), "final centers");
}

}  // namespace coreset
