#include "algorithm/sampling/measurement.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>
#include <utility>

#include "algorithm/clusters/center_arithmetic.h"
#include "base/error.h"
#include "base/hash.h"
#include "features/origin.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxNameSizeBytes = 48;
// In standard deviations. A job's origin moves in steps of at least this, because a move changes every coded row, and
// so makes the row cache useless for that job.
constexpr double kOriginStep = 16;

proto::FeatureMoments encode_moments(const ColumnMoments& moments) {
  proto::FeatureMoments message;
  message.set_weight(moments.weight);
  message.mutable_means()->Assign(moments.means.begin(), moments.means.end());
  message.mutable_scatters()->Assign(moments.scatters.begin(), moments.scatters.end());
  return message;
}

ColumnMoments decode_moments(const proto::FeatureMoments& message) {
  return {message.weight(), {std::from_range, message.means()}, {std::from_range, message.scatters()}};
}

void merge_message(proto::FeatureMoments& total, const proto::FeatureMoments& part, std::size_t dimension) {
  if (part.weight() == 0) return;
  check_argument(
      part.weight() > 0 && std::cmp_equal(part.means_size(), dimension) && part.scatters_size() == part.means_size(),
      "cannot merge moments of weight={}: mean_count={} and scatter_count={}, expected {}", part.weight(),
      part.means_size(), part.scatters_size(), dimension);
  ColumnMoments moments = decode_moments(total);
  merge_moments(moments, decode_moments(part));
  total = encode_moments(moments);
}

// Returns the transformed rows' cost around the plan's means. get_cost(column) returns that of a stored column.
template <typename GetCost>
double sum_column_costs(const proto::IndexPlan& plan, double weight, const GetCost& get_cost) {
  if (plan.means().empty() || weight == 0) return weight;
  const auto& scales = plan.transform().scales();
  double cost = 0;
  for (int column = 0; column < plan.means_size(); ++column) {
    cost += scales.empty() ? get_cost(column) : get_cost(column) / (scales[column] * scales[column]);
  }
  return cost;
}

double compute_cost(const proto::IndexPlan& plan, const ColumnMoments& moments) {
  return sum_column_costs(plan, moments.weight, [&](int column) {
    const double offset = moments.means[column] - plan.means(column);
    return moments.scatters[column] + moments.weight * offset * offset;
  });
}

double compute_share(const proto::IndexPlan& plan, const ColumnMoments& inliers) {
  const double weight_share = inliers.weight / plan.inlier_weight();
  const double cost_share = plan.inlier_cost() > 0 ? compute_cost(plan, inliers) / plan.inlier_cost() : weight_share;
  return (weight_share + cost_share) / 2;
}

proto::RoundedColumn& get_or_add_column(proto::RowMeasurement& measurement, int index) {
  return index < measurement.columns_size() ? *measurement.mutable_columns(index) : *measurement.add_columns();
}

bool has_partition_origin(const proto::RowMeasurement& total, int column) {
  return column < total.columns_size() && total.columns(column).shifted_square_sum() > 0;
}

// A column that no partition stores relative to an origin already has float32 values.
std::vector<double> choose_column_origin(const proto::RowMeasurement& total, const ColumnMoments& moments) {
  std::vector<double> origin(moments.means.size());
  for (std::size_t column = 0; column < origin.size(); ++column) {
    if (!has_partition_origin(total, static_cast<int>(column))) continue;
    origin[column] =
        round_origin(moments.means[column], kOriginStep * std::sqrt(moments.scatters[column] / moments.weight));
  }
  return origin;
}

// Returns about the mean unit row if both the inliers and the outliers lie close to the mean.
std::vector<double> choose_unit_row_origin(const proto::RowMeasurement& total, const ColumnMoments& moments) {
  const double norm = compute_norm(moments.means);
  const auto compute_spread = [&](const ColumnMoments& part) {
    if (part.weight == 0) return 0.0;
    const double variance = std::accumulate(part.scatters.begin(), part.scatters.end(), 0.0) / part.weight;
    return std::sqrt(variance + compute_float64_cost(part.means, moments.means));
  };
  const double max_spread =
      std::max(compute_spread(decode_moments(total.inliers())), compute_spread(decode_moments(total.outliers())));
  if (max_spread == 0 || max_spread > kMaxUnitRowSpread * norm) return {};
  const double deviation = compute_spread(moments) / std::sqrt(moments.means.size());
  std::vector<double> origin = moments.means;
  for (double& value : origin) value = round_origin(value / norm, kOriginStep * deviation / norm);
  return origin;
}

}  // namespace

proto::RowMeasurement measure_segments(const IndexReader& reader) {
  proto::RowMeasurement total;
  ColumnMoments inliers;
  ColumnMoments outliers;
  for (std::size_t segment_index = 0; const SegmentSummary& summary : reader.get_summaries()) {
    const std::span<const double> origin = reader.get_origin(segment_index++);
    for (std::size_t index = 0; index < origin.size(); ++index) {
      proto::RoundedColumn& column = get_or_add_column(total, static_cast<int>(index));
      for (const ColumnMoments* part : {&summary.inliers, &summary.outliers}) {
        if (origin[index] == 0 || part->weight == 0) continue;
        column.set_shifted_square_sum(column.shifted_square_sum() + part->scatters[index] +
                                      part->weight * part->means[index] * part->means[index]);
      }
    }
    merge_moments(inliers, summary.inliers);
    merge_moments(outliers, summary.outliers);
    total.set_row_count(total.row_count() + summary.header.row_count);
    total.set_zero_vector_count(total.zero_vector_count() + summary.header.zero_vector_count);
    total.set_nonzero_weight(total.nonzero_weight() + summary.header.nonzero_weight);
  }
  *total.mutable_inliers() = encode_moments(inliers);
  *total.mutable_outliers() = encode_moments(outliers);
  return total;
}

void add_rounding_errors(proto::RowMeasurement& measurement, std::span<const double> squared_error_sums,
                         std::span<const std::size_t> merged_columns, std::span<const std::string> names) {
  for (std::size_t index = 0; index < squared_error_sums.size(); ++index)
    get_or_add_column(measurement, static_cast<int>(index)).set_squared_error_sum(squared_error_sums[index]);
  for (const std::size_t index : merged_columns)
    measurement.mutable_columns()->at(static_cast<int>(index)).set_has_merged_values(true);
  for (auto [column, name] : std::views::zip(*measurement.mutable_columns(), names)) {
    if (column.squared_error_sum() + column.shifted_square_sum() > 0)
      column.set_name(name.substr(0, kMaxNameSizeBytes));
  }
}

void merge_measurement(proto::RowMeasurement& total, const proto::RowMeasurement& part, std::size_t dimension) {
  merge_message(*total.mutable_inliers(), part.inliers(), dimension);
  merge_message(*total.mutable_outliers(), part.outliers(), dimension);
  total.set_row_count(total.row_count() + part.row_count());
  total.set_zero_vector_count(total.zero_vector_count() + part.zero_vector_count());
  total.set_nonzero_weight(total.nonzero_weight() + part.nonzero_weight());
  total.set_lossy_row_count(total.lossy_row_count() + part.lossy_row_count());
  check_argument(part.columns().empty() || std::cmp_equal(part.columns_size(), dimension),
                 "cannot merge rounding errors: column_count={}, expected 0 or {}", part.columns_size(), dimension);
  for (int index = 0; index < part.columns_size(); ++index) {
    proto::RoundedColumn& column = get_or_add_column(total, index);
    const proto::RoundedColumn& added = part.columns(index);
    column.set_squared_error_sum(column.squared_error_sum() + added.squared_error_sum());
    column.set_shifted_square_sum(column.shifted_square_sum() + added.shifted_square_sum());
    column.set_has_merged_values(column.has_merged_values() || added.has_merged_values());
    if (column.name().empty()) column.set_name(added.name());
  }
}

ColumnMoments merge_all_moments(const proto::RowMeasurement& total) {
  ColumnMoments moments = decode_moments(total.inliers());
  merge_moments(moments, decode_moments(total.outliers()));
  return moments;
}

proto::IndexPlan make_index_plan(const proto::RowMeasurement& total, const proto::JobParameters& parameters) {
  const ColumnMoments inliers = decode_moments(total.inliers());
  const ColumnMoments outliers = decode_moments(total.outliers());
  const ColumnMoments all_rows = merge_all_moments(total);
  proto::IndexPlan plan;
  plan.set_projection_seed(compute_checksum(all_rows.scatters, compute_checksum(all_rows.means, parameters.seed())));
  proto::RowTransform& transform = *plan.mutable_transform();
  transform.set_should_normalize(parameters.is_cosine());
  transform.set_should_skip_zero_vectors(parameters.should_skip_zero_vectors());
  if (parameters.should_standardize()) {
    transform.mutable_means()->Assign(all_rows.means.begin(), all_rows.means.end());
    for (const auto [mean, scatter] : std::views::zip(all_rows.means, all_rows.scatters))
      transform.add_scales(choose_scale(mean, std::sqrt(scatter / all_rows.weight)));
  } else {
    std::vector<double> origin =
        parameters.is_cosine() ? choose_unit_row_origin(total, all_rows) : choose_column_origin(total, all_rows);
    clear_if_zero(origin);
    transform.mutable_origin()->Assign(origin.begin(), origin.end());
  }
  if (parameters.is_cosine()) {
    plan.set_inlier_weight(compute_total_weight(total, transform));
    plan.set_inlier_cost(plan.inlier_weight());
  } else {
    const std::vector<double>& means = inliers.weight > 0 ? inliers.means : outliers.means;
    plan.mutable_means()->Assign(means.begin(), means.end());
    plan.set_inlier_weight(inliers.weight);
    plan.set_inlier_cost(compute_cost(plan, inliers));
  }
  plan.set_outlier_cost(compute_cost(plan, outliers));
  return plan;
}

double compute_total_weight(const proto::RowMeasurement& total, const proto::RowTransform& transform) {
  const bool skips_stored_zeros = transform.should_normalize() && transform.means().empty();
  return skips_stored_zeros ? total.nonzero_weight() : total.inliers().weight() + total.outliers().weight();
}

bool can_create_zero_vectors(const proto::RowMeasurement& total, const proto::RowTransform& transform) {
  return transform.should_normalize() && !transform.means().empty() &&
         std::ranges::all_of(std::views::iota(0, transform.means_size()), [&](int column) {
           return static_cast<float>(transform.means(column)) == transform.means(column) ||
                  has_partition_origin(total, column);
         });
}

double sum_inlier_shares(const proto::IndexPlan& plan, const proto::RowMeasurement& total) {
  if (plan.means().empty()) return compute_total_weight(total, plan.transform()) / plan.inlier_weight();
  return compute_share(plan, decode_moments(total.inliers()));
}

double compute_share_factor(const proto::IndexPlan& plan, const SegmentSummary& summary) {
  return summary.inliers.weight == 0 ? 1 : compute_share(plan, summary.inliers) / summary.header.row_count;
}

double compute_outlier_share(const proto::IndexPlan& plan, std::span<const float> row,
                             std::span<const double> row_origin, double weight) {
  const double cost = sum_column_costs(plan, weight, [&](int column) {
    const double offset = row[column] + (row_origin.empty() ? 0.0 : row_origin[column]) - plan.means(column);
    return weight * offset * offset;
  });
  const double unit = std::max(plan.outlier_cost(), plan.inlier_cost());
  return cost < unit ? cost / unit : 1;
}

}  // namespace coreset
