#include "algorithm/coreset/coreset_selection.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>

#include "base/parallel.h"
#include "base/random.h"

namespace coreset {
namespace {

// A partition that crosses cells of low cost has more variance than their cost implies, so every row keeps this
// fraction of its reservoir rate.
constexpr double kMinReservoirFraction = 0.25;
constexpr double kPrioritySampleCount = 2;
// Powers of 2^(1/4).
constexpr std::array kSteps{1.0, 1.189207115002721, 1.4142135623730951, 1.681792830507429, 2.0};
// The summary's rates, relative to the reservoir's mean rate, are kMinRelativeRate times those powers.
constexpr double kMinRelativeRate = 0x1p-5;
constexpr int kRateCount = 36;
constexpr std::size_t kBlockRowCount = 16384;

// Returns one of the two nearest powers of 2^(1/4), so that a weight takes a few bits. Over `uniform`, the mean is
// `weight`.
double round_weight(double weight, double uniform) {
  int exponent = 0;
  const double mantissa = 2 * std::frexp(weight, &exponent);
  const double* upper = std::ranges::upper_bound(kSteps, mantissa);
  return std::ldexp(mantissa - upper[-1] > uniform * (upper[0] - upper[-1]) ? upper[0] : upper[-1], exponent - 1);
}

// The ordinary rows of one anchor.
struct Stratum {
  double reservoir_weight = 0;
  double selected_weight = 0;
  // The row that a rising rate would select first.
  float min_key = std::numeric_limits<float>::infinity();
  std::uint32_t first_row = 0;
};

}  // namespace

CoresetSelector::CoresetSelector(const Reservoir& reservoir, std::vector<double> base_weights, const Anchors& anchors)
    : reservoir_(reservoir),
      base_weights_(std::move(base_weights)),
      assignment_(anchors.assignment),
      mean_costs_(anchors.points.get_row_count()) {
  std::vector<double> anchor_weights(mean_costs_.size());
  for (std::size_t row = 0; row < reservoir.weights.size(); ++row) {
    cost_ += reservoir.weights[row] * assignment_.costs[row];
    // A row that is sampled with certainty adds no variance to its neighbors, so it counts as one sample.
    const double weight =
        reservoir.weights[row] / (reservoir.relative_variances[row] > 0 ? 1 : reservoir.sample_counts[row]);
    anchor_weights[assignment_.labels[row]] += weight;
    mean_costs_[assignment_.labels[row]] += weight * assignment_.costs[row];
  }
  for (std::size_t anchor = 0; anchor < mean_costs_.size(); ++anchor) {
    if (anchor_weights[anchor] > 0) mean_costs_[anchor] /= anchor_weights[anchor];
  }
}

double CoresetSelector::get_sensitivity(std::size_t row) const {
  return (assignment_.costs[row] + mean_costs_[assignment_.labels[row]]) / 2;
}

// Uses the weight before rescaling, whose sampling noise would otherwise change the selection between nights.
double CoresetSelector::get_sample_count(std::size_t row, double rate) const {
  const double limit = reservoir_.sample_counts[row];
  return std::clamp(rate * base_weights_[row] * get_sensitivity(row), kMinReservoirFraction * limit, limit);
}

proto::AnchorSummary CoresetSelector::summarize_rates() const {
  const double sample_count = std::accumulate(reservoir_.sample_counts.begin(), reservoir_.sample_counts.end(), 0.0);
  std::vector<proto::RateOutcome> outcomes(cost_ > 0 ? kRateCount : 1);
  run_parallel(outcomes.size(), [&](std::size_t index) {
    const double rate = index == 0 ? 0
                                   : kMinRelativeRate * sample_count / cost_ *
                                         std::ldexp(kSteps[index % 4], static_cast<int>(index / 4));
    double variance = 0;
    double row_count = 0;
    double priority_row_count = 0;
    for (std::size_t row = 0; row < reservoir_.weights.size(); ++row) {
      const double count = get_sample_count(row, rate);
      const double probability = std::min(1.0, count);
      const double term = reservoir_.weights[row] * get_sensitivity(row);
      variance += term * term * (reservoir_.relative_variances[row] + (1 / probability - 1));
      row_count += probability;
      priority_row_count += count >= kPrioritySampleCount ? 1 : 0;
    }
    outcomes[index].set_rate(rate);
    outcomes[index].set_variance(variance);
    outcomes[index].set_priority_row_count(priority_row_count);
    outcomes[index].set_ordinary_row_count(row_count - priority_row_count);
  });
  proto::AnchorSummary summary;
  summary.set_cost(cost_);
  summary.mutable_outcomes()->Assign(outcomes.begin(), outcomes.end());
  return summary;
}

CoresetSelection CoresetSelector::select_rows(const proto::CoresetPlan& plan, const RowQuantizer& quantizer) const {
  const std::size_t row_count = reservoir_.weights.size();
  Buffer<SelectedRow> candidates(row_count);
  run_parallel_blocks(row_count, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    for (std::size_t row = begin; row < end; ++row) {
      const double count = plan.is_complete() ? kPrioritySampleCount : get_sample_count(row, plan.rate());
      const double weight = base_weights_[row] / std::min(1.0, count);
      const std::uint16_t dither_seed = reservoir_.dither_seeds[row];
      SelectedRow& candidate =
          candidates[row] = {.reservoir_index = static_cast<std::uint32_t>(row),
                             .precision = quantizer.choose_precision(dither_seed, plan.row_noise_cost() / weight),
                             .is_priority = count >= kPrioritySampleCount,
                             .weight = weight};
      if (candidate.is_priority) candidate.weight = reservoir_.weights[row];
      if (count < 1) {
        candidate.weight = std::max(base_weights_[row], round_weight(weight, RandomStream{dither_seed}.draw_uniform()));
      }
    }
  });
  const auto get_probability = [&](const SelectedRow& row) {
    return row.is_priority ? 1 : base_weights_[row.reservoir_index] / row.weight;
  };

  CoresetSelection selection{.error = {.anchor_cost = cost_}};
  std::vector<Stratum> strata(mean_costs_.size());
  for (std::uint32_t row = 0; row < row_count; ++row) {
    const SelectedRow& candidate = candidates[row];
    const double key = reservoir_.relative_keys[row] / get_probability(candidate);
    if (key <= 1) selection.rows.push_back(candidate);
    if (candidate.is_priority) continue;
    Stratum& stratum = strata[assignment_.labels[row]];
    stratum.reservoir_weight += reservoir_.weights[row];
    if (key <= 1) stratum.selected_weight += candidate.weight;
    if (key < stratum.min_key) std::tie(stratum.min_key, stratum.first_row) = std::pair(static_cast<float>(key), row);
  }
  for (Stratum& stratum : strata) {
    if (stratum.reservoir_weight > 0 && stratum.selected_weight == 0)
      stratum.selected_weight = selection.rows.emplace_back(candidates[stratum.first_row]).weight;
    selection.anchor_factors.push_back(
        stratum.selected_weight > 0 ? static_cast<float>(stratum.reservoir_weight / stratum.selected_weight) : 1);
  }

  for (const SelectedRow& row : selection.rows) {
    const std::size_t index = row.reservoir_index;
    const double weight = row.weight * (row.is_priority ? 1 : selection.anchor_factors[assignment_.labels[index]]);
    const double term = weight * get_sensitivity(index);
    const double noise_cost = weight * quantizer.get_noise_cost(row.precision);
    const double probability = get_probability(row);
    selection.error.variance +=
        term * (term * (probability * reservoir_.relative_variances[index] + (1 - probability)) + noise_cost);
    selection.error.noise_cost += noise_cost;
  }
  return selection;
}

}  // namespace coreset
