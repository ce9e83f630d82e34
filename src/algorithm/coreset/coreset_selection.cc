#include "algorithm/coreset/coreset_selection.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <ranges>

#include "algorithm/coreset/row_attributes.h"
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
// An anchor's mean cost in a quarter of its rows gives most rows' probabilities within this factor.
constexpr double kStableRateFactor = 1.04;
constexpr std::size_t kBlockRowCount = 16384;

// Returns one of the two nearest powers of 2^(1/4), so that a weight takes a few bits. Over `uniform`, the mean is
// `weight`.
double round_weight(double weight, double uniform) {
  int exponent = 0;
  const double mantissa = 2 * std::frexp(weight, &exponent);
  const double* upper = std::ranges::upper_bound(kSteps, mantissa);
  return std::ldexp(mantissa - upper[-1] > uniform * (upper[0] - upper[-1]) ? upper[0] : upper[-1], exponent - 1);
}

// Returns sum_chunk(begin, end) for a few consecutive ranges of rows, which do not depend on the thread count.
// Parallel.
template <typename SumChunk>
auto map_chunks(std::size_t row_count, const SumChunk& sum_chunk) {
  constexpr std::size_t kMaxChunkCount = 32;
  const std::size_t chunk_row_count = std::max(kBlockRowCount, row_count / kMaxChunkCount + 1);
  std::vector<std::invoke_result_t<SumChunk, std::size_t, std::size_t>> chunks((row_count + chunk_row_count - 1) /
                                                                               chunk_row_count);
  run_parallel_blocks(row_count, chunk_row_count, [&](std::size_t begin, std::size_t end) {
    chunks[begin / chunk_row_count] = sum_chunk(begin, end);
  });
  return chunks;
}

// A reservoir row's terms of RateOutcome. `term` is its weight times its sensitivity.
struct RowVariance {
  RowVariance(double term, double relative_variance, double probability, double inverse_rate) {
    const double sample_cost = term * (relative_variance + (1 / probability - 1));
    variance = term * sample_cost;
    weighted_sample_cost = variance * std::min(sample_cost, inverse_rate);
  }

  double variance;
  double weighted_sample_cost;
};

}  // namespace

struct CoresetSelector::FrozenStatistics {
  FrozenStatistics(const proto::CoresetPlan& plan, std::size_t anchor_count)
      : mean_costs(decompress_magnitudes(plan.anchor_mean_costs(), anchor_count)),
        base_weights(decompress_magnitudes(plan.anchor_base_weights(), anchor_count)) {}

  std::vector<double> mean_costs;
  std::vector<double> base_weights;
};

// The number of samples that a reservoir row gets, as a function of the rate.
struct CoresetSelector::SampleCount {
  [[nodiscard]] double get_probability(double rate) const { return std::min(1.0, std::max(rate * slope, minimum)); }
  [[nodiscard]] bool is_priority(double rate) const { return std::max(rate * slope, minimum) >= kPrioritySampleCount; }

  double slope;
  double minimum;
};

CoresetSelector::CoresetSelector(const Reservoir& reservoir, std::span<const double> base_weights,
                                 std::size_t anchor_count, double share)
    : reservoir_(reservoir),
      base_weights_(base_weights),
      share_(share),
      anchor_weights_(anchor_count),
      mean_costs_(anchor_weights_.size()) {
  struct AnchorSums {
    double base_weight = 0;
    double cost = 0;
    double counted_weight = 0;
    double counted_cost = 0;
  };
  const auto chunks = map_chunks(base_weights_.size(), [&](std::size_t begin, std::size_t end) {
    std::vector<AnchorSums> anchor_sums(mean_costs_.size());
    for (std::size_t row = begin; row < end; ++row) {
      AnchorSums& sums = anchor_sums[reservoir_.anchor_labels[row]];
      const double weight = reservoir.get_sampled_weight(row);
      sums.base_weight += base_weights_[row];
      sums.cost += reservoir.weights[row] * reservoir_.anchor_costs[row];
      sums.counted_weight += weight;
      sums.counted_cost += weight * reservoir_.anchor_costs[row];
    }
    return anchor_sums;
  });
  for (std::size_t anchor = 0; anchor < mean_costs_.size(); ++anchor) {
    double counted_weight = 0;
    for (const std::vector<AnchorSums>& chunk : chunks) {
      anchor_weights_[anchor] += chunk[anchor].base_weight / share;
      cost_ += chunk[anchor].cost;
      counted_weight += chunk[anchor].counted_weight;
      mean_costs_[anchor] += chunk[anchor].counted_cost;
    }
    if (counted_weight > 0) mean_costs_[anchor] /= counted_weight;
  }
}

proto::CoresetPlan CoresetSelector::freeze_plan(proto::CoresetPlan plan) const {
  plan.set_anchor_mean_costs(compress_magnitudes(mean_costs_));
  plan.set_anchor_base_weights(compress_magnitudes(anchor_weights_));
  return plan;
}

double CoresetSelector::get_sensitivity(std::size_t row) const {
  return (reservoir_.anchor_costs[row] + mean_costs_[reservoir_.anchor_labels[row]]) / 2;
}

// Uses the weight before rescaling, which is the same in every job with this plan.
CoresetSelector::SampleCount CoresetSelector::get_sample_count(std::size_t row,
                                                               const FrozenStatistics& statistics) const {
  const std::uint32_t anchor = reservoir_.anchor_labels[row];
  const double weight = base_weights_[row];
  return {weight * (reservoir_.anchor_costs[row] + statistics.mean_costs[anchor]) / 2,
          std::max(kMinReservoirFraction * reservoir_.sample_counts[row],
                   kMinAnchorSampleCount * weight / std::max(weight, statistics.base_weights[anchor]))};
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
  const FrozenStatistics statistics(freeze_plan({}), mean_costs_.size());
  const std::vector<Sums> blocks = map_chunks(base_weights_.size(), [&](std::size_t begin, std::size_t end) {
    Sums sums{};
    for (std::size_t row = begin; row < end; ++row) {
      const SampleCount count = get_sample_count(row, statistics);
      const double term = reservoir_.weights[row] * get_sensitivity(row);
      const double relative_variance = reservoir_.relative_variances[row];
      for (int index = 0; index < kRateCount; ++index) {
        const double probability = count.get_probability(rates[index]);
        const RowVariance expected(term, relative_variance, probability, inverse_rates[index]);
        sums.variances[index] += expected.variance;
        sums.weighted_sample_costs[index] += expected.weighted_sample_cost;
        sums.row_counts[index] += probability;
        sums.priority_row_counts[index] += count.is_priority(rates[index]) ? 1 : 0;
      }
    }
    return sums;
  });
  proto::AnchorSummary summary;
  summary.set_cost(cost_ / share_);
  for (int index = 0; index < kRateCount; ++index) {
    const auto sum_blocks = [&](Values Sums::* values) {
      return std::ranges::fold_left(blocks, 0.0,
                                    [&](double sum, const Sums& sums) { return sum + (sums.*values)[index] / share_; });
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

CoresetSelection CoresetSelector::select_rows(const proto::CoresetPlan& plan, const RowQuantizer& quantizer,
                                              bool should_list_rows) const {
  const FrozenStatistics statistics(plan, mean_costs_.size());
  // Of one anchor's ordinary rows, before its factor, or of all priority rows.
  struct RowSums {
    double reservoir_weight = 0;
    double selected_weight = 0;
    double variance = 0;
    double noise_cost = 0;
  };
  struct Chunk {
    Buffer<SelectedRow> rows;
    std::size_t row_count = 0;
    std::vector<RowSums> sums;  // The last is that of the priority rows.
    double expected_variance = 0;
    double weighted_sample_cost = 0;
  };
  const std::size_t anchor_count = mean_costs_.size();
  const double inverse_rate = 1 / plan.rate();
  const std::vector<Chunk> chunks = map_chunks(base_weights_.size(), [&](std::size_t begin, std::size_t end) {
    Chunk chunk{.sums = std::vector<RowSums>(anchor_count + 1)};
    for (std::size_t row = begin; row < end; ++row) {
      const SampleCount count =
          plan.is_complete() ? SampleCount{0, kPrioritySampleCount} : get_sample_count(row, statistics);
      const double probability = count.get_probability(plan.rate());
      const bool is_priority = count.is_priority(plan.rate());
      const double relative_variance = reservoir_.relative_variances[row];
      const RowVariance expected(reservoir_.weights[row] * get_sensitivity(row), relative_variance, probability,
                                 inverse_rate);
      chunk.expected_variance += expected.variance;
      chunk.weighted_sample_cost += expected.weighted_sample_cost;
      RowSums& sums = chunk.sums[is_priority ? anchor_count : reservoir_.anchor_labels[row]];
      sums.reservoir_weight += reservoir_.weights[row];
      // Rounding raises a probability by less than two steps.
      if (reservoir_.relative_keys[row] > kSteps[2] * probability) continue;

      const double base_weight = base_weights_[row];
      const std::uint16_t dither_seed = reservoir_.dither_seeds[row];
      const double weight =
          probability < 1
              ? std::max(base_weight, round_weight(base_weight / probability, RandomStream{dither_seed}.draw_uniform()))
              : base_weight;
      const double rounded_probability = base_weight / weight;
      if (reservoir_.relative_keys[row] > rounded_probability) continue;
      const RowPrecision precision =
          quantizer.choose_precision(dither_seed, plan.row_noise_cost() / (base_weight / probability));
      ++chunk.row_count;
      if (should_list_rows)
        chunk.rows.push_back({static_cast<std::uint32_t>(row), precision, weight, is_priority, probability < 1});

      const double counted_weight = is_priority ? reservoir_.weights[row] : weight;
      const double term = counted_weight * get_sensitivity(row);
      const double noise_cost = counted_weight * quantizer.get_noise_cost(precision);
      sums.selected_weight += counted_weight;
      sums.variance +=
          term * (term * (rounded_probability * relative_variance + (1 - rounded_probability)) + noise_cost);
      sums.noise_cost += noise_cost;
    }
    return chunk;
  });

  CoresetSelection selection;
  proto::CoresetOutcome& outcome = selection.outcome;
  selection.rows.reserve(std::ranges::fold_left(
      chunks, 0UZ, [](std::size_t row_count, const Chunk& chunk) { return row_count + chunk.rows.size(); }));
  for (const Chunk& chunk : chunks) {
    selection.rows.append_range(chunk.rows);
    outcome.set_row_count(outcome.row_count() + chunk.row_count);
    outcome.set_expected_variance(outcome.expected_variance() + chunk.expected_variance);
    outcome.set_weighted_sample_cost(outcome.weighted_sample_cost() + chunk.weighted_sample_cost);
  }
  outcome.set_anchor_cost(cost_);
  for (std::size_t anchor = 0; anchor <= anchor_count; ++anchor) {
    const auto sum_chunks = [&](double RowSums::* value) {
      return std::ranges::fold_left(chunks, 0.0,
                                    [&](double sum, const Chunk& chunk) { return sum + chunk.sums[anchor].*value; });
    };
    const double weight = sum_chunks(&RowSums::selected_weight);
    const double factor =
        weight > 0 ? static_cast<float>(std::min(sum_chunks(&RowSums::reservoir_weight) / weight, kMaxAnchorFactor))
                   : 1;
    outcome.set_variance(outcome.variance() + factor * factor * sum_chunks(&RowSums::variance));
    outcome.set_noise_cost(outcome.noise_cost() + factor * sum_chunks(&RowSums::noise_cost));
    if (anchor == anchor_count) break;
    selection.anchor_weights.add_factors(static_cast<float>(factor));
    selection.anchor_weights.add_totals(static_cast<float>(factor * weight));
  }
  return selection;
}

CoresetSelection CoresetSelector::select_stable_rows(const proto::CoresetPlan& plan,
                                                     const RowQuantizer& quantizer) const {
  const auto select_at_factor = [&](double factor) {
    proto::CoresetPlan scaled = plan;
    scaled.set_rate(factor * plan.rate());
    return select_rows(scaled, quantizer).rows;
  };
  const Buffer<SelectedRow> upper_rows = select_at_factor(kStableRateFactor);
  CoresetSelection selection;
  for (auto upper = upper_rows.begin(); SelectedRow row : select_at_factor(1 / kStableRateFactor)) {
    while (upper != upper_rows.end() && upper->reservoir_index < row.reservoir_index) ++upper;
    if (upper == upper_rows.end() || upper->reservoir_index != row.reservoir_index ||
        upper->precision.step_exponent != row.precision.step_exponent || upper->is_priority != row.is_priority)
      continue;
    row.weight = 1;
    selection.rows.push_back(row);
  }
  return selection;
}

std::vector<double> CoresetSelector::sum_subsampled_weights(const proto::CoresetPlan& plan,
                                                            std::size_t cell_count) const {
  std::vector<double> weights(cell_count);
  if (plan.is_complete()) return weights;
  const FrozenStatistics statistics(plan, mean_costs_.size());
  for (std::size_t row = 0; row < base_weights_.size(); ++row) {
    if (reservoir_.relative_variances[row] == 0 && get_sample_count(row, statistics).get_probability(plan.rate()) < 1)
      weights.at(reservoir_.cells[row]) += base_weights_[row];
  }
  return weights;
}

CoresetSelection CoresetSelector::select_rows(const proto::RegionHeader& header, bool should_list_rows) const {
  return select_rows(header.plan(), RowQuantizer(header.dimension(), header.quantizer_seed()), should_list_rows);
}

}  // namespace coreset
