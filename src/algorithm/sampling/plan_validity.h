#pragma once

#include <cstddef>
#include <functional>
#include <set>
#include <span>

#include "algorithm/plan/job_plan.h"
#include "algorithm/reservoir/cell_factors.h"
#include "algorithm/sampling/sampling_log.h"
#include "proto/coreset.pb.h"
#include "proto/plan.pb.h"

// A job keeps an inherited plan only while its rates bound the sensitivities of the job's rows, which have one term per
// cell and one that is relative to the centers' cost. docs/error-budget.md has the argument. Every check throws
// StalePlan.
namespace coreset {

struct CoresetSelection;
struct RegionSample;

// Describes a relay's reservoir under the inherited `header`, before any cell factors. Passes the coreset's rows to
// `on_selection`, if it is set and the reservoir has rows, on any thread and before the other work has ended.
[[nodiscard]] proto::PlanForecast forecast_plan(const RegionSample& sample, const proto::RegionHeader& header,
                                                const std::function<void(CoresetSelection)>& on_selection = nullptr);

// Returns the regions' explained shares, averaged by cost.
[[nodiscard]] double merge_explained_shares(std::span<const proto::PlanForecast> forecasts);

// Checks that every cell still has its share of the samples, or is so near such a cell that the cost rate covers it.
// Moves the weight that the samples of the latter kind cannot represent to that cell. `forecasts` has every region's.
void check_cell_rates(const proto::JobSetup& job, const SamplingLog& log,
                      std::span<const proto::PlanForecast> forecasts, CellWeights& cells);

// Checks that the cell `factors` barely change the cost of certain rows and of rows outside the core. A new plan gives
// distant rows their own cell, whereas under an inherited one they share the sampling error of other rows' weight.
void check_cell_factors(const proto::ReservoirPlan& plan, std::span<const proto::PlanForecast> forecasts,
                        const proto::CellFactors& factors, const std::set<std::size_t>& depleted_cells);

// Checks the coreset's size and estimated error before any row is sent, with the anchors' cost for the centers'.
// Both spans have one entry for each region with a reservoir.
void check_coreset_forecast(const JobPlan& job_plan, std::span<const proto::CoresetPlan> plans,
                            std::span<const proto::PlanForecast> forecasts);

// Checks the job's final centers, which have `cost` without the value scale, and give the coreset `estimated_error`.
void check_final_centers(const proto::ReservoirPlan& plan, double cost, double estimated_error);

}  // namespace coreset
