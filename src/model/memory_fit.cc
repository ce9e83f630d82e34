#include "model/memory_fit.h"

#include <limits>
#include <numeric>

#include "algorithm/analytics/original_units.h"
#include "algorithm/segments/segment_matching.h"
#include "algorithm/solver/row_solver.h"
#include "base/matrix_operations.h"
#include "formats/rounding_meter.h"
#include "model/predictor.h"
#include "model/row_values.h"

namespace coreset {
namespace {

// A constant column gets the scale 1. As in scikit-learn's StandardScaler, that is one whose deviation is within the
// error bound of a float64 mean.
template <typename T>
void fit_standardization(BasicMatrixView<const T> rows, std::span<const double> weights, FeatureTransform& transform) {
  std::vector<double> means(rows.dimension);
  std::vector<double> scatters(rows.dimension);
  double total_weight = 0;
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    const double weight = weights.empty() ? 1 : weights[row];
    const double share = weight / (total_weight + weight);
    for (std::size_t column = 0; column < rows.dimension; ++column) {
      const double difference = rows.get_row(row)[column] - means[column];
      means[column] += share * difference;
      scatters[column] += total_weight * share * difference * difference;
    }
    total_weight += weight;
  }
  const double relative_error = static_cast<double>(rows.row_count) * std::numeric_limits<double>::epsilon();
  for (std::size_t column = 0; column < rows.dimension; ++column) {
    const double deviation = std::sqrt(scatters[column] / total_weight);
    transform.scales.push_back(deviation > relative_error * std::abs(means[column]) ? deviation : 1);
  }
  transform.means = std::move(means);
}

// Transforms the rows, and omits skipped zero vectors with their weights.
template <typename T>
Float64Matrix transform_rows(BasicMatrixView<const T> rows, const FeatureTransform& transform,
                             std::vector<double>& weights) {
  Float64Matrix result(rows.row_count, rows.dimension);
  std::size_t kept_count = 0;
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    std::ranges::copy(rows.get_row(row), result.get_row(kept_count).begin());
    if (transform.transform_row(result.get_row(kept_count), row)) weights[kept_count++] = weights[row];
  }
  result.resize_rows(kept_count);
  weights.resize(kept_count);
  return result;
}

// Returns rows - origin.
template <typename T>
Matrix round_rows(BasicMatrixView<const T> rows, std::span<const double> weights, std::span<const double> origin,
                  RoundingMeter& meter) {
  Matrix rounded(rows.row_count, rows.dimension);
  std::vector<double> errors(rows.dimension);
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    const std::span<float> output = rounded.get_row(row);
    for (std::size_t column = 0; column < rows.dimension; ++column) {
      const double value = rows.get_row(row)[column] - origin[column];
      output[column] = static_cast<float>(value);
      errors[column] = value - output[column];
    }
    if constexpr (std::is_same_v<T, double>) meter.add_row(output, errors, weights[row]);
  }
  return rounded;
}

// Moves each center that has rows to their mean, and returns true, if the rows of every cluster are equal.
template <typename T>
bool restore_exact_centers(BasicMatrixView<const T> rows, std::span<const double> weights,
                           std::span<const std::int64_t> labels, Float64Matrix& centers) {
  Float64Matrix means = centers;
  std::vector<double> cluster_weights(centers.get_row_count());
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    const std::span<double> mean = means.get_row(labels[row]);
    double& cluster_weight = cluster_weights[labels[row]];
    if (cluster_weight == 0) std::ranges::copy(rows.get_row(row), mean.begin());
    cluster_weight += weights[row];
    for (std::size_t column = 0; column < rows.dimension; ++column) {
      const double difference = rows.get_row(row)[column] - mean[column];
      if (!is_float64_noise(difference, mean[column])) return false;
      mean[column] += weights[row] / cluster_weight * difference;
    }
  }
  centers = std::move(means);
  return true;
}

// Orders the centers of `fit` by the IDs of `initial_centers`. Both, and `rows`, are relative to `origin`.
void keep_segment_ids(WeightedPoints rows, Float64Matrix initial_centers, std::span<const double> origin,
                      const FitOptions& options, Fit& fit) {
  EarlierSegments earlier{.centers = std::move(initial_centers)};
  if (options.should_standardize) {
    earlier.centers_if_standardized = Float64Matrix(options.initial_centers);
    translate_rows(earlier.centers_if_standardized, origin, -1);
  }
  SegmentMatching matching = match_segments(std::move(rows), std::move(earlier), fit.model.centers);
  fit.model.centers = gather_rows<double>(fit.model.centers, matching.order);
  fit.relocated_ids = std::move(matching.relocated_ids);
  if (matching.mismatch) fit.segment_warning = describe_mismatch(*matching.mismatch, options.feature_names, true);
}

// Sets the centers, the cluster weights and the cost of `fit`, which has its transform and weights. `rows` is
// transformed.
template <typename T>
void solve_transformed_rows(BasicMatrixView<const T> rows, const FitOptions& options, Fit& fit) {
  const std::vector<double>& weights = fit.weights;
  check_argument(options.k <= rows.row_count, "k={} exceeds row_count={}", options.k, rows.row_count);
  const std::vector<double> origin = options.is_cosine ? std::vector<double>(rows.dimension) : choose_origin(rows);
  std::vector<double> center_weights(options.initial_centers.row_count);
  FeatureTransform center_transform = fit.model.transform;
  center_transform.skips_zero_vectors = false;
  Float64Matrix initial_centers = transform_rows(options.initial_centers, center_transform, center_weights);
  translate_rows(initial_centers, origin, -1);

  RoundingMeter meter(rows.dimension);
  Float64Matrix& centers = fit.model.centers;
  WeightedPoints rounded{round_rows(rows, weights, origin, meter), weights};
  const RowSolverOptions solver_options{options.k, options.seed, options.is_cosine, initial_centers};
  if (initial_centers.get_row_count() == 0) {
    centers = solve_rows(std::move(rounded), solver_options);
  } else {
    centers = solve_rows(rounded, solver_options);
    keep_segment_ids(std::move(rounded), std::move(initial_centers), origin, options, fit);
  }
  translate_rows(centers, origin, 1);

  Buffer<std::int64_t> labels(rows.row_count);
  Buffer<double> costs(rows.row_count);
  const auto label_rows = [&] {
    Predictor({.centers = centers}).find_labels<T>({rows}, labels, costs);
    return std::inner_product(costs.begin(), costs.end(), weights.begin(), 0.0);
  };
  double cost = label_rows();
  std::vector<ColumnRounding> rounding = meter.get_column_rounding();
  if (options.is_cosine) {
    // As in a job: the mean error turns a vector by at most 2^-24.
    const double total_weight = std::accumulate(weights.begin(), weights.end(), 0.0);
    for (ColumnRounding& column : rounding) column.remove_mean_error(total_weight);
  }
  const bool is_exact_fit = restore_exact_centers(rows, weights, labels, centers);
  if (is_exact_fit) cost = label_rows();
  fit.cluster_weights.resize(centers.get_row_count());
  for (std::size_t row = 0; row < rows.row_count; ++row) fit.cluster_weights[labels[row]] += weights[row];
  fit.cost = options.is_cosine ? cost / 2 : cost;
  const auto column = options.max_rounding_error.and_then(
      [&](double max_error) { return find_unresolved_column(rounding, {}, is_exact_fit ? 0 : cost, max_error); });
  if (column) {
    throw Error(
        ErrorCode::kInvalidArgument,
        "cannot cluster with k={}: float32 cannot resolve the spread of column {} within the clusters; lower k, "
        "or pass allow_precision_loss",
        options.k,
        options.feature_names.empty() ? fmt::to_string(*column) : fmt::format("{:?}", options.feature_names[*column]));
  }
}

}  // namespace

template <typename T>
Fit fit_in_memory(BasicMatrixView<const T> rows, std::span<const double> weights, const FitOptions& options) {
  check_argument(weights.empty() || weights.size() == rows.row_count, "weight_count={}, expected row_count={}",
                 weights.size(), rows.row_count);
  check_argument(options.initial_centers.row_count == 0 || options.initial_centers.dimension == rows.dimension,
                 "the initial centers have dimension={}, expected {}", options.initial_centers.dimension,
                 rows.dimension);
  check_rows_are_finite(rows, 0);
  Fit fit{.model = {.transform = {.is_cosine = options.is_cosine, .skips_zero_vectors = options.skips_zero_vectors},
                    .feature_names = options.feature_names}};
  fit.weights = weights.empty() ? std::vector(rows.row_count, 1.0) : std::vector(std::from_range, weights);
  if (options.should_standardize) fit_standardization(rows, weights, fit.model.transform);
  if (fit.model.transform.is_identity()) {
    solve_transformed_rows(rows, options, fit);
    fit.points = BasicMatrix<T>(rows);
  } else {
    Float64Matrix transformed_rows = transform_rows(rows, fit.model.transform, fit.weights);
    solve_transformed_rows(transformed_rows.get_view(), options, fit);
    fit.points = std::move(transformed_rows);
  }
  return fit;
}

template Fit fit_in_memory(MatrixView, std::span<const double>, const FitOptions&);
template Fit fit_in_memory(Float64MatrixView, std::span<const double>, const FitOptions&);

}  // namespace coreset
