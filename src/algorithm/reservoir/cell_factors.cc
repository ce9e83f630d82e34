#include "algorithm/reservoir/cell_factors.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "algorithm/clusters/compact_totals.h"
#include "base/error.h"

namespace coreset {
namespace {

// Sampling explains no larger difference. It comes from rows of negligible weight beside a certain one.
constexpr double kMaxFactor = 2;
constexpr std::size_t kMaxCellCount = 1 << 24;
// Rounding adds about 2^-this of the sampling error of a sum over a cell's rows.
constexpr int kGuardBitCount = 2;
// The index sample has about four times the reservoir's rows.
constexpr double kIndexRowRatio = 4;

struct SampledCell {
  ByCertainty weights;
  double uncertain_sample_count = 0;
};

// Rounds a value whose precision is that of the index rows behind `sample_count` reservoir samples.
double round_sampled_value(double value, double sample_count) {
  return round_significand(value, kGuardBitCount + std::ilogb(2 * kIndexRowRatio * (sample_count + 1)) / 2);
}

std::vector<SampledCell> sum_cells(const Reservoir& reservoir, std::size_t cell_count) {
  std::vector<SampledCell> cells(cell_count);
  for (std::size_t row = 0; row < reservoir.weights.size(); ++row) {
    check_argument(reservoir.cells[row] < cell_count, "cannot use a reservoir row: cell={}, expected below {}",
                   reservoir.cells[row], cell_count);
    SampledCell& cell = cells[reservoir.cells[row]];
    const bool is_certain = reservoir.relative_variances[row] == 0;
    (is_certain ? cell.weights.certain : cell.weights.uncertain) += reservoir.weights[row];
    cell.uncertain_sample_count += is_certain ? 0 : reservoir.sample_counts[row];
  }
  return cells;
}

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

void CellWeights::move_unsampled_weight(std::size_t cell, std::size_t receiving_cell) {
  const double total = std::min(totals[cell], sampled[cell].certain + kMaxFactor * sampled[cell].uncertain);
  totals[receiving_cell] += totals[cell] - total;
  totals[cell] = total;
  depleted_cells.insert(cell);
}

proto::ReservoirSummary summarize_cell_weights(const Reservoir& reservoir, std::span<const double> cell_weights,
                                               bool is_estimate) {
  std::vector<double> certain_weights;
  std::vector<double> uncertain_weights;
  std::vector<double> remaining_weights;
  for (const auto& [weights, sample_count] : sum_cells(reservoir, cell_weights.size())) {
    const double remainder = std::max(0.0, cell_weights[certain_weights.size()] - weights.certain);
    certain_weights.push_back(weights.certain);
    uncertain_weights.push_back(is_estimate ? round_sampled_value(weights.uncertain, sample_count) : weights.uncertain);
    remaining_weights.push_back(is_estimate ? round_sampled_value(remainder, sample_count) : remainder);
  }
  proto::ReservoirSummary summary;
  summary.set_row_count(reservoir.weights.size());
  summary.set_certain_weights(compress_totals(certain_weights));
  summary.set_uncertain_weights(compress_totals(uncertain_weights));
  summary.set_remaining_weights(compress_totals(remaining_weights));
  return summary;
}

CellWeights merge_cell_weights(std::span<const proto::ReservoirSummary> summaries, std::size_t cell_count) {
  CellWeights sums{std::vector<ByCertainty>(cell_count), std::vector<double>(cell_count)};
  for (const proto::ReservoirSummary& summary : summaries) {
    const std::vector<double> certain_weights = decompress_totals(summary.certain_weights(), cell_count);
    const std::vector<double> uncertain_weights = decompress_totals(summary.uncertain_weights(), cell_count);
    const std::vector<double> remaining_weights = decompress_totals(summary.remaining_weights(), cell_count);
    for (std::size_t cell = 0; cell < cell_count; ++cell) {
      sums.sampled[cell].certain += certain_weights[cell];
      sums.sampled[cell].uncertain += uncertain_weights[cell];
      sums.totals[cell] += certain_weights[cell] + remaining_weights[cell];
    }
  }
  return sums;
}

proto::CellFactors compute_cell_factors(const CellWeights& cell_weights, double total_weight, bool has_weights,
                                        std::optional<double> sample_count) {
  const auto& [sampled, totals, depleted_cells] = cell_weights;
  const auto get_remainder = [&](std::size_t cell) {
    const ByCertainty& weights = sampled[cell];
    return weights.certain + weights.uncertain > 0 ? std::max(0.0, totals[cell] - weights.certain) : 0;
  };
  ByCertainty estimate;
  for (std::size_t cell = 0; cell < sampled.size(); ++cell) {
    estimate.certain += sampled[cell].certain;
    estimate.uncertain += get_remainder(cell);
  }
  const ByCertainty correction = match_total(estimate, total_weight, has_weights);
  std::vector<double> certain_factors;
  std::vector<double> uncertain_factors;
  double uncertain_weight = 0;
  double rounded_weight = 0;
  for (std::size_t cell = 0; cell < sampled.size(); ++cell) {
    const auto [certain, uncertain] = sampled[cell];
    const double remainder = correction.uncertain * get_remainder(cell);
    const ByCertainty factors = depleted_cells.contains(cell)
                                    ? ByCertainty{correction.certain, uncertain > 0 ? remainder / uncertain : 0}
                                    : match_total(sampled[cell], correction.certain * certain + remainder, has_weights);
    certain_factors.push_back(factors.certain);
    uncertain_factors.push_back(
        sample_count ? round_sampled_value(factors.uncertain, *sample_count / static_cast<double>(sampled.size()))
                     : factors.uncertain);
    uncertain_weight += factors.uncertain * uncertain;
    rounded_weight += uncertain_factors.back() * uncertain;
  }
  proto::CellFactors result;
  result.set_is_rounded(sample_count.has_value());
  result.set_cell_count(sampled.size());
  result.set_certain_factors(compress_totals(certain_factors));
  result.set_uncertain_factors(compress_totals(uncertain_factors));
  result.set_uncertain_scale(rounded_weight > 0 ? uncertain_weight / rounded_weight : 1);
  return result;
}

std::vector<ByCertainty> decode_cell_factors(const proto::CellFactors& factors) {
  check_argument(factors.cell_count() <= kMaxCellCount, "cannot decode factors: cell_count={}, expected at most {}",
                 factors.cell_count(), kMaxCellCount);
  std::vector<ByCertainty> decoded(factors.cell_count());
  for (const auto [cell, certain, uncertain] :
       std::views::zip(decoded, decompress_totals(factors.certain_factors(), decoded.size()),
                       decompress_totals(factors.uncertain_factors(), decoded.size())))
    cell = {certain, factors.uncertain_scale() * uncertain};
  return decoded;
}

Buffer<double> rescale_weights(const Reservoir& reservoir, const proto::CellFactors& encoded_factors) {
  std::vector<ByCertainty> factors = decode_cell_factors(encoded_factors);
  // The factors are for the rounded weights of the summary.
  for (const auto [factor, cell] : std::views::zip(factors, sum_cells(reservoir, factors.size()))) {
    const double weight = cell.weights.uncertain;
    if (encoded_factors.is_rounded() && weight > 0)
      factor.uncertain *= round_sampled_value(weight, cell.uncertain_sample_count) / weight;
  }
  Buffer<double> weights = reservoir.weights;
  for (std::size_t row = 0; row < weights.size(); ++row) {
    const ByCertainty& factor = factors[reservoir.cells[row]];
    weights[row] *= reservoir.relative_variances[row] == 0 ? factor.certain : factor.uncertain;
  }
  return weights;
}

}  // namespace coreset
