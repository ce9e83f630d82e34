#include "algorithm/sampling/cell_factors.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace coreset {
namespace {

// Sampling explains no larger difference. It comes from rows of negligible weight beside a certain one.
constexpr double kMaxFactor = 2;

// One value for the rows sampled with certainty, and one for the others.
struct ByCertainty {
  double certain = 0;
  double uncertain = 0;
};

// Returns the factors that make `weights` sum to `total`.
ByCertainty match_total(const ByCertainty& weights, double total, bool has_weights) {
  const double factor = weights.uncertain > 0 ? (total - weights.certain) / weights.uncertain : 0;
  // Certain rows of dominant weight take the samples that follow weight. The others are sampled by cost, which
  // estimates their cost but not their weight, so `factor` would transfer the error of the weight to the cost.
  const bool is_dominated = has_weights && weights.certain > total / 2;
  const double clamped = is_dominated ? 1 : std::clamp(factor, 1 / kMaxFactor, kMaxFactor);
  if (clamped == factor || weights.certain == 0) return {1, factor};
  const double common_factor = total / (weights.certain + clamped * weights.uncertain);
  return {common_factor, common_factor * clamped};
}

}  // namespace

proto::ReservoirSummary summarize_cell_weights(const Reservoir& reservoir, std::size_t cell_count) {
  proto::ReservoirSummary summary;
  summary.set_row_count(reservoir.weights.size());
  summary.mutable_certain_weights()->resize(static_cast<int>(cell_count), 0);
  summary.mutable_uncertain_weights()->resize(static_cast<int>(cell_count), 0);
  for (std::size_t row = 0; row < reservoir.weights.size(); ++row) {
    auto& weights = reservoir.relative_variances[row] > 0 ? *summary.mutable_uncertain_weights()
                                                          : *summary.mutable_certain_weights();
    weights[static_cast<int>(reservoir.cells[row])] += reservoir.weights[row];
  }
  return summary;
}

proto::CellFactors compute_cell_factors(std::span<const double> cell_weights, double total_weight,
                                        std::span<const proto::ReservoirSummary> summaries, bool has_weights) {
  std::vector<ByCertainty> sampled(cell_weights.size());
  for (const proto::ReservoirSummary& summary : summaries) {
    check_argument(std::cmp_equal(summary.certain_weights_size(), sampled.size()) &&
                       std::cmp_equal(summary.uncertain_weights_size(), sampled.size()),
                   "cannot use a reservoir: cell counts are {} and {}, expected {}", summary.certain_weights_size(),
                   summary.uncertain_weights_size(), sampled.size());
    for (int cell = 0; cell < summary.certain_weights_size(); ++cell) {
      sampled[cell].certain += summary.certain_weights(cell);
      sampled[cell].uncertain += summary.uncertain_weights(cell);
    }
  }
  const auto get_remainder = [&](std::size_t cell) {
    const ByCertainty& weights = sampled[cell];
    return weights.certain + weights.uncertain > 0 ? std::max(0.0, cell_weights[cell] - weights.certain) : 0;
  };
  ByCertainty estimate;
  for (std::size_t cell = 0; cell < sampled.size(); ++cell) {
    estimate.certain += sampled[cell].certain;
    estimate.uncertain += get_remainder(cell);
  }
  const ByCertainty correction = match_total(estimate, total_weight, has_weights);
  proto::CellFactors result;
  for (std::size_t cell = 0; cell < sampled.size(); ++cell) {
    const ByCertainty factors = match_total(
        sampled[cell], correction.certain * sampled[cell].certain + correction.uncertain * get_remainder(cell),
        has_weights);
    result.add_certain_factors(factors.certain);
    result.add_uncertain_factors(factors.uncertain);
  }
  if (std::ranges::all_of(result.certain_factors(), [](double factor) { return factor == 1; })) {
    result.clear_certain_factors();
  }
  return result;
}

std::vector<double> rescale_weights(const Reservoir& reservoir, const proto::CellFactors& factors) {
  std::vector<double> weights(std::from_range, reservoir.weights);
  for (std::size_t row = 0; row < weights.size(); ++row) {
    const bool is_certain = reservoir.relative_variances[row] == 0;
    if (is_certain && factors.certain_factors().empty()) continue;
    const std::span<const double> table = is_certain ? factors.certain_factors() : factors.uncertain_factors();
    check_argument(reservoir.cells[row] < table.size(), "cannot rescale weights: cell={}, expected below {}",
                   reservoir.cells[row], table.size());
    weights[row] *= table[reservoir.cells[row]];
  }
  return weights;
}

}  // namespace coreset
