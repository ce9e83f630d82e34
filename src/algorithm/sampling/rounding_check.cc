#include "algorithm/sampling/rounding_check.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "algorithm/sampling/measurement.h"
#include "base/error.h"

namespace coreset {
namespace {

// The share of ε that rounding may take if all errors point at the centers. Independent errors take ε²/16.
constexpr double kRoundingShare = 0.5;
// Sketches only steer the sampling, so their errors may be this share of the cost.
constexpr double kMaxSketchRoundingShare = 0.5;
constexpr std::size_t kMaxNameSizeBytes = 48;

// Returns each column's squared error from rounding transformed rows, in the units of its sum of squares.
std::vector<double> estimate_transform_errors(const std::vector<double>& square_sums, const ColumnMoments& moments,
                                              const proto::RowTransform& transform) {
  std::vector<double> errors = square_sums;
  for (double& error : errors) error *= kFloat32Distortion;
  if (!transform.should_normalize() || !transform.means().empty()) return errors;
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

void check_rounding_errors(const proto::JobSetup& job, const MeasureOutcome& measured, const ReservoirOutcome& sampled,
                           double cost) {
  check_argument(sampled.sketch_rounding_cost <= kMaxSketchRoundingShare * cost || !sampled.has_shared_cell,
                 "cannot sample accurately: beside max_magnitude={:.3g}, sketches do not resolve the differences in "
                 "other columns (rounding_cost={:.3g}, expected at most {:.3g}); remove fill values and ID columns, "
                 "subtract large offsets from the columns, or use --standardize",
                 job.max_magnitude(), sampled.sketch_rounding_cost, kMaxSketchRoundingShare * cost);

  const auto& columns = measured.measurement.columns();
  std::vector<ColumnRounding> rounding;
  for (const proto::RoundedColumn& column : columns) {
    rounding.push_back({column.error_sum(), column.squared_error_sum(), column.has_merged_values()});
  }
  rounding.resize(job.dimension());
  const ColumnMoments moments = merge_all_moments(measured.measurement);
  const proto::RowTransform& transform = measured.index_plan.transform();
  if (transform.should_normalize() && transform.means().empty()) {
    // The mean error turns a raw vector by at most 2^-24.
    for (ColumnRounding& column : rounding) column.remove_mean_error(moments.weight);
  }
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
  const double mean_squared_norm = std::accumulate(square_sums.begin(), square_sums.end(), 0.0) / moments.weight;
  for (double& unit : units) unit *= transform.should_normalize() ? std::sqrt(mean_squared_norm) : 1;

  const auto index = find_unresolved_column(rounding, units, cost, kRoundingShare * job.epsilon());
  if (!index) return;
  const std::string name = columns.empty() ? "" : columns[static_cast<int>(*index)].name();
  throw Error(
      ErrorCode::kInvalidArgument,
      "cannot cluster accurately with k={} and epsilon={}: float32 rounds {} by about {:.2g}, which is too "
      "much for clusters of cost={:.3g}; subtract a large offset from the column, remove it, or lower k. If release "
      "0.1.0 ingested the rows, the error is an estimate; ingest them again with --replace to measure it",
      job.k(), job.epsilon(), name.empty() ? fmt::format("column_index={}", *index) : fmt::format("column={:?}", name),
      std::sqrt(rounding[*index].squared_error_sum / moments.weight), cost);
}

}  // namespace coreset
