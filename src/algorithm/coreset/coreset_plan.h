#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "algorithm/plan/job_plan.h"
#include "proto/coreset.pb.h"

namespace coreset {

double sum_anchor_costs(std::span<const proto::AnchorSummary> summaries);
// Returns the regions' explained shares, averaged by cost.
double merge_explained_shares(std::span<const proto::AnchorSummary> summaries);

// Returns each region's plan for the smallest coreset whose errors fit the budget relative to `cost`, or for the
// largest that the summaries describe if none does.
std::vector<proto::CoresetPlan> plan_coreset(const JobPlan& plan, std::span<const proto::AnchorSummary> summaries,
                                             double cost);

// Returns DeliveredError::sample_cost. `plan` is that of any region.
double compute_sample_cost(std::span<const proto::AnchorSummary> summaries, const proto::CoresetPlan& plan);

// Returns the errors of the regions' coresets together. `plan` is that of any region.
DeliveredError merge_outcomes(std::span<const proto::CoresetOutcome> outcomes, const proto::CoresetPlan& plan);

// Returns why a job may not keep the coreset plans in the regions' `headers`, or nothing if it may. `outcomes`
// are those of CoresetSelector::forecast_outcome.
std::optional<std::string> find_coreset_renewal_reason(const JobPlan& plan,
                                                       std::span<const proto::RegionHeader> headers,
                                                       std::span<const proto::CoresetOutcome> outcomes);

// Returns the plans that send reservoirs of `row_counts` rows exactly.
std::vector<proto::CoresetPlan> plan_complete_coreset(const JobPlan& plan, std::span<const std::uint64_t> row_counts);

// The rows of one class whose dither seed, as a fraction of 2^16, is in [first_fraction, end_fraction).
struct PartRange {
  [[nodiscard]] bool overlaps(const PartRange& other) const {
    return is_priority == other.is_priority && first_fraction < other.end_fraction &&
           other.first_fraction < end_fraction;
  }
  [[nodiscard]] bool contains(std::uint16_t dither_seed) const {
    return dither_seed * 0x1p-16 >= first_fraction && dither_seed * 0x1p-16 < end_fraction;
  }

  bool is_priority = false;
  double first_fraction = 0;
  double end_fraction = 1;
};

// Throws kInvalidArgument unless both counts of `layout` are powers of two, up to 2^16.
std::size_t get_part_count(const proto::PartLayout& layout);
std::size_t get_part_index(const proto::PartLayout& layout, bool is_priority, std::uint16_t dither_seed);
PartRange get_part_range(const proto::PartLayout& layout, std::size_t part_index);

}  // namespace coreset
