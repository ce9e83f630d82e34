#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "algorithm/plan/job_plan.h"
#include "algorithm/plan/slices.h"
#include "proto/coreset.pb.h"

namespace coreset {

double sum_anchor_costs(std::span<const proto::AnchorSummary> summaries);
// Returns the regions' explained shares, averaged by cost.
double merge_explained_shares(std::span<const proto::AnchorSummary> summaries);

// Returns each region's plan for the smallest coreset whose errors fit the budget relative to `cost`, or for the
// largest that the summaries describe if none does. Neither this nor plan_complete_coreset sets layout or
// explained_share.
std::vector<proto::CoresetPlan> plan_coreset(const JobPlan& plan, std::span<const proto::AnchorSummary> summaries,
                                             double cost);

// Returns the errors of the regions' coresets together. `plan` is that of any region.
DeliveredError merge_outcomes(std::span<const proto::CoresetOutcome> outcomes, const proto::CoresetPlan& plan);

// Returns the plans that send reservoirs of `row_counts` rows exactly.
std::vector<proto::CoresetPlan> plan_complete_coreset(std::span<const std::uint64_t> row_counts);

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

// Returns each slice's expected share of its region's rows.
std::vector<double> list_slice_shares(std::span<const SliceSummary> slices);

// Returns the layout of each slice of a region with `coreset_plan`.
proto::PartLayout choose_layout(const JobPlan& plan, const proto::CoresetPlan& coreset_plan,
                                std::span<const double> slice_shares);

// Returns the expected row count of a slice's part, if the slice has `slice_share` of the region.
double estimate_part_row_count(const proto::CoresetPlan& plan, std::size_t part_index, double slice_share);

// The ranges of a class are equal, and their count is a power of two up to 2^16. Or there are three ordinary ranges,
// which end at 1/8, 3/8 and 1. Throws kInvalidArgument for any other count.
std::size_t get_part_count(const proto::PartLayout& layout);
std::size_t get_part_index(const proto::PartLayout& layout, bool is_priority, std::uint16_t dither_seed);
PartRange get_part_range(const proto::PartLayout& layout, std::size_t part_index);

}  // namespace coreset
