#include "algorithm/sampling/exact_fit.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/clusters/cluster_moments.h"
#include "algorithm/sampling/rounding_check.h"
#include "algorithm/segments/constant_columns.h"
#include "algorithm/solver/coreset_solver.h"
#include "base/matrix_operations.h"
#include "base/value_scale.h"
#include "features/column_transform.h"
#include "features/rounding_error.h"

namespace coreset {
namespace {

// Estimated rounding costs are means. Few distinct values can all have the largest error, in both roundings.
constexpr double kMaxRoundingCostFactor = 16;
constexpr double kMaxRelativeError = 0x1p-24;
// One copy of a value is rounded by its ingest and by the job, and the other at least by the job.
constexpr double kMaxRoundingDifference = 3 * kMaxRelativeError;
// A center is resolved if the typical error is at most a quarter of the distance to its neighbor.
constexpr double kMaxUnresolvedCostShare = 1.0 / 16;
constexpr std::size_t kComparedRowCount = 30'000;

// Whether each column's own cost is rounding noise. The errors of one column can exceed the spread of another.
bool are_column_costs_noise(const ColumnRounding& rounding, Float64MatrixView centers, CoresetSampler& coreset,
                            double value_scale) {
  const WeightedRows rows = coreset.read_sample(0, choose_sample_fraction(coreset.get_row_count(), kComparedRowCount));
  const RowView points = rows.points;
  Matrix buffer = points.make_buffer();
  std::vector<double> costs(centers.dimension);
  for (const auto [row, label] : std::views::enumerate(find_nearest_centers(points, centers).labels)) {
    for (auto [cost, value, center] : std::views::zip(costs, points.read_row(row, buffer), centers.get_row(label)))
      cost += rows.weights[row] * (value - center) * (value - center) / (value_scale * value_scale);
  }
  return std::ranges::all_of(std::views::zip(costs, rounding.squared_values), [](const auto& column) {
    const auto [cost, square_sum] = column;
    return square_sum == 0 || is_rounding_noise(cost, square_sum);
  });
}

// Returns the magnitude of the source value of a center's `value`, in the units of the centers.
double compute_source_magnitude(const ColumnTransform& transform, std::size_t column, double value) {
  return std::abs(value) + (transform.origin.empty() ? 0 : std::abs(transform.origin[column])) +
         (transform.means.empty() ? 0 : std::abs(transform.means[column]) / transform.scales[column]);
}

// Merges the centers of `fit` that can be roundings of one source row, and adds that error to its rounding_cost.
void merge_split_centers(ExactFit& fit, const MeasureOutcome& measured, const ColumnTransform& transform,
                         const ColumnRounding& rounding, double value_scale) {
  const auto& columns = measured.measurement.columns();
  const auto has_two_roundings = [](const proto::RoundedColumn& column) {
    return column.squared_error_sum() > 0 && column.shifted_square_sum() > 0;
  };
  if (std::ranges::none_of(columns, has_two_roundings)) return;
  const double rounding_cost = fit.rounding_cost;
  const auto are_equal = [&](std::size_t first, std::size_t second) {
    const double weight = std::min(fit.weights[first], fit.weights[second]);
    return std::ranges::all_of(std::views::iota(0, columns.size()), [&](int column) {
      const double value = fit.centers.get_row(first)[column] / value_scale;
      const double difference = std::abs(value - fit.centers.get_row(second)[column] / value_scale);
      // Normalization spreads one column's error over all.
      if (!transform.is_cosine && !has_two_roundings(columns[column])) return difference == 0;
      return difference <= kMaxRoundingDifference * compute_source_magnitude(transform, column, value) &&
             weight * difference * difference <=
                 kMaxRoundingCostFactor * (transform.is_cosine ? rounding_cost : rounding.squared_errors[column]);
    });
  };
  for (std::size_t previous_count = 0; std::exchange(previous_count, fit.weights.size()) != fit.weights.size();) {
    std::vector<bool> is_merged(fit.weights.size());
    double merge_cost = 0;
    for (const auto [center, neighbor] : std::views::enumerate(find_neighbors(fit.centers))) {
      if (neighbor == kNoCenter || is_merged[neighbor] || !are_equal(center, neighbor)) continue;
      merge_cost +=
          fit.weights[center] * compute_float64_cost(fit.centers.get_row(center), fit.centers.get_row(neighbor));
      fit.weights[neighbor] += fit.weights[center];
      is_merged[center] = true;
    }
    if (merge_cost > 0) {
      const double error = std::sqrt(fit.rounding_cost) + std::sqrt(merge_cost) / value_scale;
      fit.rounding_cost = error * error;
    }
    const std::vector kept(std::from_range,
                           std::views::iota(0UZ, is_merged.size()) |
                               std::views::filter([&](std::size_t center) { return !is_merged[center]; }));
    fit.centers = gather_rows<double>(fit.centers, kept);
    fit.weights = std::vector(std::from_range,
                              kept | std::views::transform([&](std::size_t center) { return fit.weights[center]; }));
  }
}

// Ingest sees only merged integers, and only within a partition. Errors that are small beside the distances between the
// centers hide no comparable difference.
bool are_centers_resolved(const ExactFit& fit, const ColumnTransform& transform, const ColumnRounding& rounding,
                          double value_scale, double epsilon) {
  const double total_weight = sum_values(fit.weights);
  double unresolved_weight = 0;
  for (const auto [center, neighbor_cost] : std::views::enumerate(find_neighbor_costs(fit.centers))) {
    double squared_error = 0;
    for (const auto [column, value] : std::views::enumerate(fit.centers.get_row(center))) {
      const double max_error = kMaxRelativeError * compute_source_magnitude(transform, column, value / value_scale);
      squared_error += std::min(rounding.squared_errors[column] / total_weight, max_error * max_error);
    }
    if (squared_error * value_scale * value_scale > kMaxUnresolvedCostShare * neighbor_cost)
      unresolved_weight += fit.weights[center];
  }
  return unresolved_weight <= epsilon * total_weight;
}

}  // namespace

std::optional<ExactFit> find_exact_fit(const proto::JobSetup& job, const MeasureOutcome& measured,
                                       const ReservoirOutcome& sampled, const RefinedCenters& clusters,
                                       CoresetSampler& coreset) {
  const double value_scale = compute_value_scale(job.max_magnitude());
  const double cost = clusters.estimated_cost / value_scale / value_scale;
  const ColumnRounding rounding = sum_column_rounding(job, measured);
  const double rounding_cost = sum_values(rounding.squared_errors);
  const auto& columns = measured.measurement.columns();
  const bool has_origin = std::ranges::any_of(columns, &proto::RoundedColumn::shifted_square_sum);
  const bool is_noise = cost == 0 ? !sampled.has_shared_cell || !job.has_transform()
                                  : has_origin && cost <= kMaxRoundingCostFactor * rounding_cost &&
                                        are_column_costs_noise(rounding, clusters.centers, coreset, value_scale);
  if (!is_noise || std::ranges::any_of(columns, &proto::RoundedColumn::has_merged_values)) return std::nullopt;
  const ColumnTransform transform = decode_transform(measured.index_plan.transform(), job.dimension());
  ExactFit fit{clusters.centers, clusters.weights, rounding_cost};
  merge_split_centers(fit, measured, transform, rounding, value_scale);
  if (!are_centers_resolved(fit, transform, rounding, value_scale, job.epsilon())) return std::nullopt;
  return fit;
}

}  // namespace coreset
