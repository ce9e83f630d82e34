#include "algorithm/coreset/coreset_plan.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>

#include "base/error.h"

namespace coreset {
namespace {

constexpr std::uint32_t kMaxPartCount = 1 << 16;
// The solver starts on the first parts while the others arrive.
constexpr double kPreferredRangeCount = 8;
constexpr double kMinRangeValueCount = 1 << 20;
// A part adds about 700 bytes, or 0.7% at this size. Smaller ones have ranges only for the solver's two samples.
constexpr double kMinPartValueCount = 1 << 18;
constexpr std::array kUnequalBoundaries{0.0, 0.125, 0.375, 1.0};
constexpr std::uint32_t kUnequalRangeCount = kUnequalBoundaries.size() - 1;
// A job with an inherited plan can add a slice of about this share.
constexpr double kMaxNewSliceShare = 0.25;

struct Outcome {
  [[nodiscard]] double get_sample_cost() const { return variance > 0 ? weighted_sample_cost / variance : 0; }

  double variance = 0;
  double weighted_sample_cost = 0;
  double priority_row_count = 0;
  double ordinary_row_count = 0;
};

Outcome interpolate_outcome(const proto::AnchorSummary& summary, double rate) {
  const auto& outcomes = summary.outcomes();
  const auto next = std::ranges::upper_bound(outcomes, rate, {}, &proto::RateOutcome::rate);
  check_argument(next != outcomes.begin(), "cannot plan the coreset: a summary has no outcome below rate={}", rate);
  const proto::RateOutcome& lower = next[-1];
  const proto::RateOutcome& upper = next == outcomes.end() ? lower : *next;
  const double position = next == outcomes.end() ? 0 : (rate - lower.rate()) / (upper.rate() - lower.rate());
  return {std::lerp(lower.variance(), upper.variance(), position),
          std::lerp(lower.weighted_sample_cost(), upper.weighted_sample_cost(), position),
          std::lerp(lower.priority_row_count(), upper.priority_row_count(), position),
          std::lerp(lower.ordinary_row_count(), upper.ordinary_row_count(), position)};
}

Outcome sum_outcomes(std::span<const proto::AnchorSummary> summaries, double rate) {
  Outcome sum;
  for (const proto::AnchorSummary& summary : summaries) {
    const Outcome outcome = interpolate_outcome(summary, rate);
    sum.variance += outcome.variance;
    sum.weighted_sample_cost += outcome.weighted_sample_cost;
    sum.priority_row_count += outcome.priority_row_count;
    sum.ordinary_row_count += outcome.ordinary_row_count;
  }
  return sum;
}

proto::CoresetPlan describe_rows(const Outcome& outcome) {
  proto::CoresetPlan coreset_plan;
  coreset_plan.set_expected_row_count(std::llround(outcome.priority_row_count + outcome.ordinary_row_count));
  coreset_plan.set_expected_priority_row_count(std::llround(outcome.priority_row_count));
  return coreset_plan;
}

double get_class_row_count(const proto::CoresetPlan& plan, bool is_priority) {
  const auto priority_row_count = static_cast<double>(plan.expected_priority_row_count());
  return is_priority ? priority_row_count : static_cast<double>(plan.expected_row_count()) - priority_row_count;
}

}  // namespace

double sum_anchor_costs(std::span<const proto::AnchorSummary> summaries) {
  double cost = 0;
  for (const proto::AnchorSummary& summary : summaries) cost += summary.cost();
  return cost;
}

double merge_explained_shares(std::span<const proto::AnchorSummary> summaries) {
  double explained_cost = 0;
  for (const proto::AnchorSummary& summary : summaries) explained_cost += summary.cost() * summary.explained_share();
  return explained_cost > 0 ? explained_cost / sum_anchor_costs(summaries) : 0;
}

std::vector<proto::CoresetPlan> plan_coreset(const JobPlan& plan, std::span<const proto::AnchorSummary> summaries,
                                             double cost) {
  const double explained_share = merge_explained_shares(summaries);
  const double anchor_cost = sum_anchor_costs(summaries);
  const ErrorBudget& budget = plan.error_budget;
  double row_noise_cost = 0;
  const auto is_sufficient = [&](double rate) {
    const Outcome outcome = sum_outcomes(summaries, rate);
    row_noise_cost =
        cost * budget.get_row_distortion(explained_share, outcome.priority_row_count + outcome.ordinary_row_count);
    const DeliveredError expected{.anchor_cost = anchor_cost,
                                  .variance = outcome.variance + row_noise_cost * anchor_cost,
                                  .sample_cost = outcome.get_sample_cost() + row_noise_cost};
    return budget.estimate_error(explained_share, expected, cost).sampling_error <= budget.get_planned_sampling_error();
  };
  double min_rate = 0;
  double rate = 0;
  for (const proto::AnchorSummary& summary : summaries) {
    for (const proto::RateOutcome& outcome : summary.outcomes()) rate = std::max(rate, outcome.rate());
  }
  // A region of tiny cost has huge rates, so the bisection can need as many steps as float64 has exponents.
  while (rate - min_rate > 1e-4 * rate && rate > std::numeric_limits<double>::min()) {
    const double middle = std::midpoint(min_rate, rate);
    (is_sufficient(middle) ? rate : min_rate) = middle;
  }
  is_sufficient(rate);

  std::vector<proto::CoresetPlan> plans;
  for (const proto::AnchorSummary& summary : summaries) {
    plans.push_back(describe_rows(interpolate_outcome(summary, rate)));
    plans.back().set_rate(rate);
    plans.back().set_row_noise_cost(row_noise_cost);
  }
  return plans;
}

DeliveredError merge_outcomes(std::span<const proto::CoresetOutcome> outcomes, const proto::CoresetPlan& plan) {
  DeliveredError error;
  Outcome expected;
  for (const proto::CoresetOutcome& outcome : outcomes) {
    error.anchor_cost += outcome.anchor_cost();
    error.variance += outcome.variance();
    error.noise_cost += outcome.noise_cost();
    expected.variance += outcome.expected_variance();
    expected.weighted_sample_cost += outcome.weighted_sample_cost();
  }
  error.sample_cost = plan.is_complete() ? 0 : expected.get_sample_cost() + plan.row_noise_cost();
  return error;
}

std::vector<proto::CoresetPlan> plan_complete_coreset(std::span<const std::uint64_t> row_counts) {
  std::vector<proto::CoresetPlan> plans;
  for (const std::uint64_t row_count : row_counts) {
    plans.push_back(describe_rows({.priority_row_count = static_cast<double>(row_count)}));
    plans.back().set_is_complete(true);
  }
  return plans;
}

std::vector<double> list_slice_shares(std::span<const SliceSummary> slices) {
  double weight = 0;
  for (const SliceSummary& slice : slices) weight += slice.weight;
  std::vector<double> shares;
  for (const SliceSummary& slice : slices) shares.push_back(weight > 0 ? slice.weight / weight : 0);
  return shares;
}

proto::PartLayout choose_layout(const JobPlan& plan, const proto::CoresetPlan& coreset_plan,
                                std::span<const double> slice_shares) {
  const double max_share = std::ranges::max(slice_shares);
  const auto part_row_count = static_cast<double>(plan.part_row_count);
  const auto count_ranges = [&](double row_count, double preferred_count) {
    const double count = std::max(preferred_count, row_count * std::max(max_share, kMaxNewSliceShare) / part_row_count);
    return std::bit_ceil(static_cast<std::uint32_t>(std::clamp<double>(std::ceil(count), 1, kMaxPartCount)));
  };
  proto::PartLayout layout;
  // Every sample has all priority rows, so their ranges only limit the size of a part.
  layout.set_priority_part_count(count_ranges(get_class_row_count(coreset_plan, true), 1));
  const double row_count = get_class_row_count(coreset_plan, false);
  const double value_count = row_count * static_cast<double>(plan.dimension);
  const std::uint32_t count =
      count_ranges(row_count, std::min(kPreferredRangeCount, value_count / kMinRangeValueCount));
  const bool are_parts_small = value_count < kMinPartValueCount * count * static_cast<double>(slice_shares.size());
  const bool is_unequal = count > kUnequalRangeCount && are_parts_small && row_count * max_share <= part_row_count;
  layout.set_ordinary_part_count(is_unequal ? kUnequalRangeCount : count);
  return layout;
}

double estimate_part_row_count(const proto::CoresetPlan& plan, std::size_t part_index, double slice_share) {
  const PartRange range = get_part_range(plan.layout(), part_index);
  return slice_share * get_class_row_count(plan, range.is_priority) * (range.end_fraction - range.first_fraction);
}

std::size_t get_part_count(const proto::PartLayout& layout) {
  const auto is_equal_count = [](std::uint32_t count) { return std::has_single_bit(count) && count <= kMaxPartCount; };
  check_argument(
      is_equal_count(layout.priority_part_count()) &&
          (is_equal_count(layout.ordinary_part_count()) || layout.ordinary_part_count() == kUnequalRangeCount),
      "cannot use a part layout: priority_part_count={} and ordinary_part_count={}, expected powers of two up to {}",
      layout.priority_part_count(), layout.ordinary_part_count(), kMaxPartCount);
  return layout.priority_part_count() + layout.ordinary_part_count();
}

std::size_t get_part_index(const proto::PartLayout& layout, bool is_priority, std::uint16_t dither_seed) {
  const std::size_t count = is_priority ? layout.priority_part_count() : layout.ordinary_part_count();
  const std::size_t index =
      count == kUnequalRangeCount
          ? std::ranges::upper_bound(kUnequalBoundaries, dither_seed * 0x1p-16) - kUnequalBoundaries.begin() - 1
          : dither_seed * count >> 16;
  return (is_priority ? 0 : layout.priority_part_count()) + index;
}

PartRange get_part_range(const proto::PartLayout& layout, std::size_t part_index) {
  const bool is_priority = part_index < layout.priority_part_count();
  const double count = is_priority ? layout.priority_part_count() : layout.ordinary_part_count();
  const std::size_t index = is_priority ? part_index : part_index - layout.priority_part_count();
  if (count == kUnequalRangeCount && index < kUnequalRangeCount)
    return {is_priority, kUnequalBoundaries[index], kUnequalBoundaries[index + 1]};
  return {is_priority, static_cast<double>(index) / count, static_cast<double>(index + 1) / count};
}

}  // namespace coreset
