#include "algorithm/solver/cost_comparison.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <ranges>

#include "algorithm/clusters/cluster_moments.h"

namespace coreset {
namespace {

// A rival must gain this fraction of the cost,
constexpr double kMinGain = 0.005;
// and this many standard errors,
constexpr double kMinErrorMultiple = 2;
// unless it gains this fraction. The true gain may then be the 1% that the centers may lose at most.
constexpr double kSufficientGain = 0.007;

// Centers that were fitted to a sample look better on it than equally good ones that were not, by about this multiple
// of what the others would gain by moving to their means. It was measured at 3 to 9, so half of it counts as an error.
constexpr double kOverfitFactor = 6;
// The error of a gain on all sampled rows if both solutions were fitted to them, as a fraction of the cost.
constexpr double kMinSampleError = 0.002;

double sum_validated_cost(const ValidatedCost& cost) { return cost.fitted_cost + sum_values(cost.group_costs); }

CostComparison compare_validated_costs(const ValidatedCost& incumbent, const ValidatedCost& rival) {
  const double cost = sum_validated_cost(rival);
  const double gain = sum_validated_cost(incumbent) - cost;
  if (cost <= 0) return {.gain = gain > 0 ? std::numeric_limits<double>::infinity() : 0};
  constexpr double kCount = ValidatedCost::kGroupCount;
  const double mean_gain = (sum_values(incumbent.group_costs) - sum_values(rival.group_costs)) / kCount;
  double variance = 0;
  for (std::size_t group = 0; group < ValidatedCost::kGroupCount; ++group) {
    const double deviation = (incumbent.group_costs[group] - rival.group_costs[group] - mean_gain) / cost;
    variance += deviation * deviation * kCount / (kCount - 1);
  }
  return {gain / cost, std::sqrt(variance)};
}

}  // namespace

std::vector<std::size_t> list_fitted_rows(const CoresetSample& sample) {
  std::vector<std::size_t> row_indexes(std::from_range, std::views::iota(0UZ, sample.roles.size()));
  for (std::size_t row = row_indexes.size(); row-- > 0;) {
    if (sample.roles[row] != RowRole::kValidation) continue;
    row_indexes[row] = row_indexes.back();
    row_indexes.pop_back();
  }
  return row_indexes;
}

WeightedRows remove_validation_rows(const CoresetSample& sample) {
  const std::vector<std::size_t> row_indexes = list_fitted_rows(sample);
  std::vector<double> weights;
  weights.reserve(row_indexes.size());
  for (const std::size_t row : row_indexes)
    weights.push_back(sample.rows.weights[row] * get_training_factor(sample.roles[row]));
  return {sample.rows.points.select_rows(row_indexes), std::move(weights)};
}

ValidatedCost sum_coreset_costs(const CoresetSample& sample, const Assignment& assignment) {
  ValidatedCost cost;
  std::size_t validation_count = 0;
  for (std::size_t row = 0; row < sample.roles.size(); ++row) {
    cost.add_row(sample.roles[row], 0, validation_count, sample.rows.weights[row] * assignment.costs[row]);
    validation_count += sample.roles[row] == RowRole::kValidation ? 1 : 0;
  }
  return cost;
}

bool CostComparison::is_rival_better() const {
  return gain > std::clamp(kMinErrorMultiple * standard_error, kMinGain, kSufficientGain);
}

CostComparison compare_costs(const RefinedCenters& incumbent, const RefinedCenters& rival) {
  CostComparison comparison = compare_validated_costs(incumbent.validated_cost, rival.validated_cost);
  if (comparison.standard_error == 0 || rival.estimated_cost == 0) return comparison;
  // A fit to rows that stand only for themselves is a real gain.
  const double unsampled_share =
      sum_values(rival.validated_cost.group_costs) / sum_validated_cost(rival.validated_cost);
  const double overfit =
      kOverfitFactor * unsampled_share * (incumbent.remaining_gain - rival.remaining_gain) / rival.estimated_cost;
  const double sample_gain = incumbent.estimated_cost / rival.estimated_cost - 1 - overfit;
  const double sample_variance = kMinSampleError * kMinSampleError + overfit * overfit / 4;
  const double variance = comparison.standard_error * comparison.standard_error;
  comparison.gain = std::lerp(comparison.gain, sample_gain, variance / (variance + sample_variance));
  return comparison;
}

}  // namespace coreset
