#include "algorithm/coreset/coreset_selection.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/parallel.h"
#include "base/random.h"

namespace coreset {
namespace {

// Every row keeps this fraction of its reservoir rate, so that the solver's subsample has rows of cells of low cost
// too.
constexpr double kMinReservoirFraction = 0.125;
// An anchor's rows share at least this many samples by weight, so that its factor is near 1.
constexpr double kMinAnchorSampleCount = 8;
constexpr double kPrioritySampleCount = 6;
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

}  // namespace

// The number of samples that a reservoir row gets, as a function of the rate.
struct CoresetSelector::SampleCount {
  [[nodiscard]] double get_probability(double rate) const { return std::min(1.0, std::max(rate * slope, minimum)); }
  [[nodiscard]] bool is_priority(double rate) const { return std::max(rate * slope, minimum) >= kPrioritySampleCount; }

  double slope;
  double minimum;
};

CoresetSelector::CoresetSelector(const Reservoir& reservoir, std::vector<double> base_weights, const Anchors& anchors)
    : reservoir_(reservoir),
      base_weights_(std::move(base_weights)),
      assignment_(anchors.assignment),
      anchor_weights_(anchors.points.get_row_count()),
      mean_costs_(anchor_weights_.size()) {
  std::vector<double> counted_weights(mean_costs_.size());
  for (std::size_t row = 0; row < reservoir.weights.size(); ++row) {
    cost_ += reservoir.weights[row] * assignment_.costs[row];
    anchor_weights_[assignment_.labels[row]] += base_weights_[row];
    const double weight = reservoir.get_sampled_weight(row);
    counted_weights[assignment_.labels[row]] += weight;
    mean_costs_[assignment_.labels[row]] += weight * assignment_.costs[row];
  }
  for (std::size_t anchor = 0; anchor < mean_costs_.size(); ++anchor) {
    if (counted_weights[anchor] > 0) mean_costs_[anchor] /= counted_weights[anchor];
  }
}

double CoresetSelector::get_sensitivity(std::size_t row) const {
  return (assignment_.costs[row] + mean_costs_[assignment_.labels[row]]) / 2;
}

// Uses the weight before rescaling, whose sampling noise would otherwise change the selection between nights.
CoresetSelector::SampleCount CoresetSelector::get_sample_count(std::size_t row) const {
  return {base_weights_[row] * get_sensitivity(row),
          std::max(kMinReservoirFraction * reservoir_.sample_counts[row],
                   kMinAnchorSampleCount * base_weights_[row] / anchor_weights_[assignment_.labels[row]])};
}

proto::AnchorSummary CoresetSelector::summarize_rates() const {
  const double sample_count = std::accumulate(reservoir_.sample_counts.begin(), reservoir_.sample_counts.end(), 0.0);
  using Values = std::array<double, kRateCount>;
  Values rates{};
  for (int index = 1; cost_ > 0 && index < kRateCount; ++index)
    rates[index] = kMinRelativeRate * sample_count / cost_ * std::ldexp(kSteps[index % 4], index / 4);
  Values inverse_rates{};
  std::ranges::transform(rates, inverse_rates.begin(), [](double rate) { return 1 / rate; });
  struct Sums {
    Values variances;
    Values weighted_sample_costs;
    Values row_counts;
    Values priority_row_counts;
  };
  std::vector<Sums> blocks(base_weights_.size() / kBlockRowCount + 1);
  run_parallel_blocks(base_weights_.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    Sums sums{};
    for (std::size_t row = begin; row < end; ++row) {
      const SampleCount count = get_sample_count(row);
      const double term = reservoir_.weights[row] * get_sensitivity(row);
      const double relative_variance = reservoir_.relative_variances[row];
      for (int index = 0; index < kRateCount; ++index) {
        const double probability = count.get_probability(rates[index]);
        const double sample_cost = term * (relative_variance + (1 / probability - 1));
        sums.variances[index] += term * sample_cost;
        sums.weighted_sample_costs[index] += term * sample_cost * std::min(sample_cost, inverse_rates[index]);
        sums.row_counts[index] += probability;
        sums.priority_row_counts[index] += count.is_priority(rates[index]) ? 1 : 0;
      }
    }
    blocks[begin / kBlockRowCount] = sums;
  });
  proto::AnchorSummary summary;
  summary.set_cost(cost_);
  for (int index = 0; index < kRateCount; ++index) {
    const auto sum_blocks = [&](Values Sums::* values) {
      return std::ranges::fold_left(blocks, 0.0,
                                    [&](double sum, const Sums& sums) { return sum + (sums.*values)[index]; });
    };
    proto::RateOutcome& outcome = *summary.add_outcomes();
    outcome.set_rate(rates[index]);
    outcome.set_variance(sum_blocks(&Sums::variances));
    outcome.set_weighted_sample_cost(sum_blocks(&Sums::weighted_sample_costs));
    outcome.set_priority_row_count(sum_blocks(&Sums::priority_row_counts));
    outcome.set_ordinary_row_count(sum_blocks(&Sums::row_counts) - outcome.priority_row_count());
  }
  return summary;
}

CoresetSelection CoresetSelector::select_rows(const proto::CoresetPlan& plan, const RowQuantizer& quantizer) const {
  const std::size_t row_count = reservoir_.weights.size();
  Buffer<SelectedRow> candidates(row_count);
  run_parallel_blocks(row_count, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    for (std::size_t row = begin; row < end; ++row) {
      const SampleCount count = plan.is_complete() ? SampleCount{0, kPrioritySampleCount} : get_sample_count(row);
      const double probability = count.get_probability(plan.rate());
      const double weight = base_weights_[row] / probability;
      const std::uint16_t dither_seed = reservoir_.dither_seeds[row];
      const double noise_cost = plan.row_noise_cost() / weight;
      SelectedRow& candidate = candidates[row] = {.reservoir_index = static_cast<std::uint32_t>(row),
                                                  .precision = quantizer.choose_precision(dither_seed, noise_cost),
                                                  .is_priority = count.is_priority(plan.rate()),
                                                  .weight = weight};
      if (candidate.is_priority) candidate.weight = reservoir_.weights[row];
      if (probability < 1) {
        candidate.weight = std::max(base_weights_[row], round_weight(weight, RandomStream{dither_seed}.draw_uniform()));
      }
    }
  });
  const auto get_probability = [&](const SelectedRow& row) {
    return row.is_priority ? 1 : base_weights_[row.reservoir_index] / row.weight;
  };

  CoresetSelection selection{.error = {.anchor_cost = cost_}};
  // Of each anchor's ordinary rows.
  std::vector<double> reservoir_weights(mean_costs_.size());
  std::vector<double> selected_weights(mean_costs_.size());
  for (std::size_t row = 0; row < row_count; ++row) {
    const SelectedRow& candidate = candidates[row];
    const bool is_selected = reservoir_.relative_keys[row] <= get_probability(candidate);
    if (is_selected) selection.rows.push_back(candidate);
    if (candidate.is_priority) continue;
    reservoir_weights[assignment_.labels[row]] += reservoir_.weights[row];
    if (is_selected) selected_weights[assignment_.labels[row]] += candidate.weight;
  }
  for (const auto [weight, selected_weight] : std::views::zip(reservoir_weights, selected_weights)) {
    selection.anchor_factors.push_back(
        selected_weight > 0 ? static_cast<float>(std::min(weight / selected_weight, kMaxAnchorFactor)) : 1);
    selection.anchor_weights.push_back(static_cast<float>(selected_weight * selection.anchor_factors.back()));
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
