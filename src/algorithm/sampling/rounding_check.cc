#include "algorithm/sampling/rounding_check.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>
#include <vector>

#include "algorithm/analytics/original_units.h"
#include "algorithm/analytics/rounding_offsets.h"
#include "algorithm/sampling/measurement.h"
#include "base/error.h"
#include "base/float_rounding.h"

namespace coreset {
namespace {

// The share of ε that rounding may take if all errors point at the centers. Independent errors take ε²/16.
constexpr double kRoundingShare = 0.5;
// The share of ε that offsets may take without being added to the coreset. With kRoundingShare, that is 0.51 in all.
constexpr double kOffsetShare = 0.1;
// Rows count as their rounded values if the error is at most this fraction of their distance from their mean.
constexpr double kMaxExactFitError = 0.01;
// Relative to the mean weight. A lighter row counts as its rounded value.
constexpr double kMinMergedRowWeight = 0.01;
// Sketches only steer the sampling, so their errors may be this share of the cost.
constexpr double kMaxSketchRoundingShare = 0.5;
constexpr std::size_t kMaxNameSizeBytes = 48;

// Returns each column's squared error from rounding transformed rows, in the units of its sum of squares.
std::vector<double> estimate_transform_errors(const std::vector<double>& square_sums, const ColumnMoments& moments,
                                              const proto::RowTransform& transform) {
  std::vector<double> errors = square_sums;
  for (double& error : errors) error *= kFloat32Distortion;
  if (!normalizes_raw_rows(transform)) return errors;
  const auto largest = std::ranges::max_element(square_sums);
  const auto index = static_cast<std::size_t>(largest - square_sums.begin());
  // The sums describe typical rows only if the largest comes from the column's mean, and not from a few rows.
  if (moments.scatters[index] > *largest / 4) return errors;
  // 1 is a float32 value, so a unit vector's component u has an error of at most 1 - |u|, and of at most 2^-25. The
  // former is at most the sum of the other components' squares.
  const double other_sum =
      std::accumulate(square_sums.begin(), largest, 0.0) + std::accumulate(largest + 1, square_sums.end(), 0.0);
  errors[index] = std::min(errors[index], 0x1p-25 * other_sum);
  return errors;
}

std::vector<ColumnRounding> get_column_rounding(const proto::RowMeasurement& measurement) {
  std::vector<ColumnRounding> rounding;
  for (const proto::RoundedColumn& column : measurement.columns()) {
    rounding.push_back({column.error_sum(), column.squared_error_sum(), column.has_merged_values()});
  }
  return rounding;
}

// Returns each column's errors from ingest, without the rounding offsets.
std::vector<ColumnRounding> compute_ingest_rounding(const proto::JobSetup& job, const MeasureOutcome& measured) {
  std::vector<ColumnRounding> rounding = get_column_rounding(measured.measurement);
  rounding.resize(job.dimension());
  const ColumnMoments moments = merge_all_moments(measured.measurement);
  const proto::RowTransform& transform = measured.index_plan.transform();
  // Skipped zero vectors add nothing to any sum of errors or squares.
  const double total_weight = compute_total_weight(measured.measurement, transform);
  if (normalizes_raw_rows(transform)) {
    for (ColumnRounding& column : rounding) column.remove_mean_error(total_weight);
  } else {
    std::ignore = extract_rounding_offsets(rounding, moments);
  }
  return rounding;
}

// Adds the errors of the job's transform to `rounding`. Returns, per column, the length that the transform maps to 1.
std::vector<double> add_transform_rounding(const proto::JobSetup& job, const MeasureOutcome& measured,
                                           const ReservoirOutcome& sampled, std::span<ColumnRounding> rounding) {
  const ColumnMoments moments = merge_all_moments(measured.measurement);
  const proto::RowTransform& transform = measured.index_plan.transform();
  const double total_weight = compute_total_weight(measured.measurement, transform);
  std::vector<double> units(std::from_range, transform.scales());
  units.resize(job.dimension(), 1);
  std::vector<double> square_sums;  // In standardized units.
  for (int index = 0; job.has_transform() && std::cmp_less(index, job.dimension()); ++index) {
    const double offset = moments.means[index] - (transform.means().empty() ? 0 : transform.means(index));
    square_sums.push_back((moments.scatters[index] + moments.weight * offset * offset) / (units[index] * units[index]));
  }
  const std::vector<double> errors = estimate_transform_errors(square_sums, moments, transform);
  for (std::size_t index = 0; index < errors.size(); ++index) {
    rounding[index] += {.squared_error_sum = errors[index] * units[index] * units[index],
                        .has_merged_values = sampled.has_shared_cell && moments.scatters[index] > 0};
  }
  const double mean_squared_norm = std::accumulate(square_sums.begin(), square_sums.end(), 0.0) / total_weight;
  for (double& unit : units) unit *= transform.should_normalize() ? std::sqrt(mean_squared_norm) : 1;
  return units;
}

}  // namespace

void set_column_rounding(proto::RowMeasurement& measurement, std::span<const ColumnRounding> rounding,
                         std::span<const std::string> names) {
  for (std::size_t index = 0; index < rounding.size(); ++index) {
    proto::RoundedColumn& column = *measurement.add_columns();
    if (rounding[index].squared_error_sum == 0 && !rounding[index].has_merged_values) continue;
    column.set_error_sum(rounding[index].error_sum);
    column.set_squared_error_sum(rounding[index].squared_error_sum);
    column.set_has_merged_values(rounding[index].has_merged_values);
    if (index < names.size()) column.set_name(names[index].substr(0, kMaxNameSizeBytes));
  }
}

std::vector<double> compute_rounding_offsets(const MeasureOutcome& measured) {
  if (normalizes_raw_rows(measured.index_plan.transform())) return {};
  std::vector<ColumnRounding> rounding = get_column_rounding(measured.measurement);
  return extract_rounding_offsets(rounding, merge_all_moments(measured.measurement));
}

bool needs_float64_coreset(const proto::RowTransform& transform, double total_weight, double cost, double epsilon) {
  const auto& offsets = transform.rounding_offsets();
  const double error = total_weight * std::inner_product(offsets.begin(), offsets.end(), offsets.begin(), 0.0);
  return transform.means().empty() && bound_cost_change(error, cost) > kOffsetShare * epsilon * cost;
}

void infer_merged_values(std::span<ColumnRounding> rounding, const ColumnMoments& moments, std::uint64_t row_count,
                         const proto::RowTransform& transform, Float64Matrix centers) {
  if (normalizes_raw_rows(transform)) return;
  restore_original_units(transform.means(), transform.scales(), centers);
  std::vector<double> units(std::from_range, transform.scales());
  units.resize(rounding.size(), 1);
  double total_scatter = 0;
  for (std::size_t index = 0; index < rounding.size(); ++index)
    total_scatter += moments.scatters.at(index) / (units[index] * units[index]);
  for (std::size_t index = 0; index < rounding.size(); ++index) {
    ColumnRounding& column = rounding[index];
    const double error = column.compute_scatter(moments.weight) / (units[index] * units[index]);
    if (error == 0) continue;
    column.has_merged_values |= total_scatter > 0 && std::sqrt(error / total_scatter) > kMaxExactFitError;
    // At this spacing even distinct integers merge, but one of them then has an error of at least 1.
    if (column.squared_error_sum < kMinMergedRowWeight * moments.weight / static_cast<double>(row_count)) continue;
    for (std::size_t row = 0; row < centers.get_row_count(); ++row)
      column.has_merged_values |= get_float_spacing(static_cast<float>(centers.get_row(row)[index])) > 1;
  }
}

void check_rounding_errors(const proto::JobSetup& job, const MeasureOutcome& measured, const ReservoirOutcome& sampled,
                           const Float64Matrix& centers, double cost) {
  check_argument(sampled.sketch_rounding_cost <= kMaxSketchRoundingShare * cost || !sampled.has_shared_cell,
                 "cannot sample accurately: beside max_magnitude={:.3g}, sketches do not resolve the differences in "
                 "other columns (rounding_cost={:.3g}, expected at most {:.3g}); remove fill values and ID columns, "
                 "subtract large offsets from the columns, or use --standardize",
                 job.max_magnitude(), sampled.sketch_rounding_cost, kMaxSketchRoundingShare * cost);

  const auto& columns = measured.measurement.columns();
  const proto::RowTransform& transform = measured.index_plan.transform();
  std::vector<ColumnRounding> rounding = compute_ingest_rounding(job, measured);
  if (cost == 0)
    infer_merged_values(rounding, merge_all_moments(measured.measurement), job.row_count(), transform, centers);
  const std::vector<double> units = add_transform_rounding(job, measured, sampled, rounding);

  const auto index = find_unresolved_column(rounding, units, cost, kRoundingShare * job.epsilon());
  if (!index) return;
  const std::string name = columns.empty() ? "" : columns[static_cast<int>(*index)].name();
  throw Error(
      ErrorCode::kInvalidArgument,
      "cannot cluster accurately with k={} and epsilon={}: float32 rounds {} by about {:.2g}, which is too "
      "much for clusters of cost={:.3g}; subtract a large offset from the column, remove it, or lower k. If release "
      "0.1.0 ingested the rows, the error is an estimate; ingest them again with --replace to measure it",
      job.k(), job.epsilon(), name.empty() ? fmt::format("column_index={}", *index) : fmt::format("column={:?}", name),
      std::sqrt(rounding[*index].squared_error_sum / compute_total_weight(measured.measurement, transform)), cost);
}

double estimate_rounding_cost(const proto::JobSetup& job, const MeasureOutcome& measured,
                              const ReservoirOutcome& sampled) {
  std::vector<ColumnRounding> rounding = compute_ingest_rounding(job, measured);
  const std::vector<double> units = add_transform_rounding(job, measured, sampled, rounding);
  double cost = 0;
  for (std::size_t index = 0; index < rounding.size(); ++index)
    cost += units[index] > 0 ? rounding[index].squared_error_sum / (units[index] * units[index]) : 0;
  return cost;
}

void check_rounding_cost(const proto::JobSetup& job, double rounding_cost, double cost) {
  check_argument(
      bound_cost_change(rounding_cost, cost) <= kRoundingShare * job.epsilon() * cost,
      "cannot cluster accurately with k={} and epsilon={}: float32 rounds the rows with rounding_cost={:.3g}, "
      "which is too much for clusters of cost={:.3g}; subtract a large offset from the columns, or lower k",
      job.k(), job.epsilon(), rounding_cost, cost);
}

}  // namespace coreset
