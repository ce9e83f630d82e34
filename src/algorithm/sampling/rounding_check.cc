#include "algorithm/sampling/rounding_check.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <ranges>
#include <string>
#include <vector>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/sampling/measurement.h"
#include "base/error.h"
#include "features/rounding_error.h"

namespace coreset {
namespace {

// The share of ε that rounding the downloaded coreset may take. With kRoundingShare, that is 0.51 in all.
constexpr double kDownloadShare = 0.1;
// Sketches only steer the sampling, so their errors may be this share of the cost.
constexpr double kMaxSketchRoundingShare = 0.5;

// 1 is a float32 value, so a unit vector's component u has an error of at most 1 - |u|, and of at most 2^-25. The
// former is at most the sum of the other components' squares.
void limit_dominant_error(const std::vector<double>& square_sums, const ColumnMoments& moments,
                          std::span<double> errors) {
  const auto largest = std::ranges::max_element(square_sums);
  const auto index = static_cast<std::size_t>(largest - square_sums.begin());
  // The sums describe typical rows only if the largest comes from the column's mean, and not from a few rows.
  if (moments.scatters[index] > *largest / 4) return;
  const double other_sum =
      std::accumulate(square_sums.begin(), largest, 0.0) + std::accumulate(largest + 1, square_sums.end(), 0.0);
  errors[index] = std::min(errors[index], 0x1p-25 * other_sum);
}

std::string describe_column(const proto::RowMeasurement& measurement, int index) {
  const std::string name = measurement.columns().empty() ? "" : measurement.columns(index).name();
  return name.empty() ? fmt::format("column_index={}", index) : fmt::format("column={:?}", name);
}

// A column whose values have all underflowed to 0 matters if it is standardized, or if the others are 0 too.
void check_underflows(const proto::RowMeasurement& measurement) {
  const ColumnMoments moments = merge_all_moments(measurement);
  for (const auto [index, column] : std::views::enumerate(measurement.columns())) {
    check_argument(column.squared_error_sum() == 0 || moments.means[index] != 0 || moments.scatters[index] > 0,
                   "cannot cluster {}: its values of about {:.2g} are below the range of float32; scale it before "
                   "the ingest, or remove it",
                   describe_column(measurement, static_cast<int>(index)),
                   std::sqrt(column.squared_error_sum() / moments.weight));
  }
}

}  // namespace

ColumnRounding sum_column_rounding(const proto::JobSetup& job, const MeasureOutcome& measured) {
  const ColumnMoments moments = merge_all_moments(measured.measurement);
  const ColumnTransform transform = decode_transform(measured.index_plan.transform(), job.dimension());
  const auto get_squared_scale = [&](std::size_t column) {
    return transform.scales.empty() ? 1 : transform.scales[column] * transform.scales[column];
  };
  const auto sum_squares_around = [&](std::size_t column, double center) {
    const double offset = moments.means[column] - center;
    return (moments.scatters[column] + moments.weight * offset * offset) / get_squared_scale(column);
  };
  ColumnRounding sums;
  auto& [values, errors] = sums;
  auto columns = measured.measurement.columns();
  while (std::cmp_less(columns.size(), job.dimension())) columns.Add();
  const double origin_scale = transform.is_cosine ? compute_norm(moments.means) : 1;
  for (std::size_t column = 0; column < job.dimension(); ++column) {
    values.push_back(sum_squares_around(column, transform.means.empty() ? 0 : transform.means[column]));
    const double origin = transform.origin.empty() ? 0 : transform.origin[column] * origin_scale;
    errors.push_back(kFloat32Distortion * (origin != 0 ? sum_squares_around(column, origin)
                                           : transform.is_identity()
                                               ? columns[static_cast<int>(column)].shifted_square_sum()
                                               : values.back()));
  }
  if (transform.has_unit_centers() && transform.means.empty()) limit_dominant_error(values, moments, errors);
  const double total_weight = compute_total_weight(measured.measurement, measured.index_plan.transform());
  const double squared_norm = transform.is_cosine ? std::reduce(values.begin(), values.end()) / total_weight : 1;
  const double strict_share =
      static_cast<double>(measured.measurement.row_count() - measured.measurement.lossy_row_count()) /
      static_cast<double>(measured.measurement.row_count());
  for (std::size_t column = 0; column < job.dimension(); ++column) {
    errors[column] *= strict_share;
    errors[column] += columns[static_cast<int>(column)].squared_error_sum() / get_squared_scale(column);
    errors[column] /= squared_norm;
    values[column] /= squared_norm;
  }
  return sums;
}

double estimate_rounding_cost(const proto::JobSetup& job, const MeasureOutcome& measured) {
  return std::ranges::fold_left(sum_column_rounding(job, measured).squared_errors, 0.0, std::plus());
}

void check_rounding_errors(const proto::JobSetup& job, const MeasureOutcome& measured, const ReservoirOutcome& sampled,
                           double cost, bool is_exact_fit) {
  if (!measured.index_plan.transform().scales().empty() || job.max_magnitude() == 0)
    check_underflows(measured.measurement);
  check_argument(sampled.sketch_rounding_cost <= kMaxSketchRoundingShare * cost || !sampled.has_shared_cell,
                 "cannot sample accurately: beside max_magnitude={:.3g}, sketches do not resolve the differences in "
                 "other columns (rounding_cost={:.3g}, expected at most {:.3g}); remove fill values and ID columns, "
                 "subtract large offsets from the columns, or use --standardize",
                 job.max_magnitude(), sampled.sketch_rounding_cost, kMaxSketchRoundingShare * cost);

  const std::vector<double> errors = sum_column_rounding(job, measured).squared_errors;
  if (is_exact_fit ||
      is_cost_resolved(std::accumulate(errors.begin(), errors.end(), 0.0), cost, kRoundingShare * job.epsilon()))
    return;
  const auto index = static_cast<int>(std::ranges::max_element(errors) - errors.begin());
  throw Error(
      ErrorCode::kInvalidArgument,
      "cannot cluster accurately with k={} and epsilon={}: float32 rounds {} by about {:.2g}, which is too much for "
      "clusters of cost={:.3g}; replace the column's fill values, remove it, or lower k. If an earlier release "
      "ingested the rows, ingest them again with their --partition, or all of the site's rows with --replace, and a "
      "new --key",
      job.k(), job.epsilon(), describe_column(measured.measurement, index),
      std::sqrt(errors[index] / sampled.total_weight), cost);
}

void check_rounding_cost(const proto::JobSetup& job, double rounding_cost, double cost) {
  check_argument(
      is_cost_resolved(rounding_cost, cost, kRoundingShare * job.epsilon()),
      "cannot cluster accurately with k={} and epsilon={}: float32 rounds the rows with rounding_cost={:.3g}, "
      "which is too much for clusters of cost={:.3g}; submit a new job, or lower k",
      job.k(), job.epsilon(), rounding_cost, cost);
}

bool needs_float64_coreset(const proto::RowTransform& transform, double total_weight, double cost, double epsilon) {
  const double norm = compute_norm(transform.origin());
  return !is_cost_resolved(kFloat32Distortion * total_weight * norm * norm, cost, kDownloadShare * epsilon);
}

}  // namespace coreset
