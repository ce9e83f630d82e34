#include "algorithm/solver/cost_comparison.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "algorithm/clusters/cluster_moments.h"

namespace coreset {
namespace {

// A rival must gain this fraction of the cost,
constexpr double kMinGain = 0.005;
// and this many standard errors,
constexpr double kMinErrorMultiple = 2;
// unless it gains this fraction. The true gain may then be the 1% that the centers may lose at most.
constexpr double kSufficientGain = 0.007;

double sum_validated_cost(const ValidatedCost& cost) { return cost.fitted_cost + sum_values(cost.group_costs); }

}  // namespace

WeightedPoints remove_validation_rows(CoresetSample sample) {
  auto& [points, weights] = sample.rows;
  // The last rows fill the gaps, so that only an eighth of the values move.
  std::size_t row_count = weights.size();
  for (std::size_t row = row_count; row-- > 0;) {
    weights[row] *= get_training_factor(sample.roles[row]);
    if (sample.roles[row] != RowRole::kValidation || row == --row_count) continue;
    weights[row] = weights[row_count];
    std::ranges::copy(points.get_row(row_count), points.get_row(row).begin());
  }
  weights.resize(row_count);
  points.resize_rows(row_count);
  return std::move(sample.rows);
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

CostComparison compare_costs(const ValidatedCost& incumbent, const ValidatedCost& rival) {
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

}  // namespace coreset
