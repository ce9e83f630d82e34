#include "model/memory_fit.h"

#include <numeric>

#include "algorithm/segments/segment_matching.h"
#include "algorithm/solver/row_solver.h"
#include "base/matrix_operations.h"
#include "features/origin.h"
#include "features/original_units.h"
#include "features/rounding_error.h"
#include "features/row_values.h"
#include "model/predictor.h"

namespace coreset {
namespace {

template <typename T>
void fit_standardization(BasicMatrixView<const T> rows, std::span<const double> weights, ColumnTransform& transform) {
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
  for (std::size_t column = 0; column < rows.dimension; ++column)
    transform.scales.push_back(choose_scale(means[column], std::sqrt(scatters[column] / total_weight)));
  transform.means = std::move(means);
}

// Transforms the rows, and omits skipped zero vectors with their weights.
template <typename T>
Float64Matrix transform_rows(BasicMatrixView<const T> rows, const ColumnTransform& transform,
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

// Returns the first of the unit `rows` if all are close to it, and otherwise nothing.
template <typename T>
std::vector<double> choose_unit_row_origin(BasicMatrixView<const T> rows) {
  for (std::size_t row = 1; row < rows.row_count; ++row) {
    const auto get_difference = [&](std::size_t column) { return rows.get_row(row)[column] - rows.get_row(0)[column]; };
    if (sum_squares(rows.dimension, get_difference) > kMaxUnitRowSpread * kMaxUnitRowSpread) return {};
  }
  return {std::from_range, rows.get_row(0)};
}

// Returns rows - origin, and adds each column's weighted squared rounding errors to `errors`.
template <typename T>
Matrix round_rows(BasicMatrixView<const T> rows, std::span<const double> weights, std::vector<double> origin,
                  std::span<double> errors) {
  origin.resize(rows.dimension);
  Matrix rounded(rows.row_count, rows.dimension);
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    const std::span<float> output = rounded.get_row(row);
    for (std::size_t column = 0; column < rows.dimension; ++column) {
      const double value = rows.get_row(row)[column] - origin[column];
      output[column] = static_cast<float>(value);
      if constexpr (std::is_same_v<T, double>)
        errors[column] += weights[row] * (value - output[column]) * (value - output[column]);
    }
  }
  return rounded;
}

// Whether values near `value` that differ by `difference` count as equal, as 0.1 + 0.2 and 0.3 do. Distinct integers
// never do.
bool is_float64_noise(double difference, double value) {
  return std::abs(difference) < 1 && std::abs(difference) <= 0x1p-50 * std::abs(value);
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
  SegmentMatching matching =
      match_segments({std::move(rows.points), std::move(rows.weights)}, std::move(earlier), fit.model.centers);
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
  ColumnTransform transform = fit.model.transform;
  transform.skips_zero_vectors = false;
  transform.origin = options.is_cosine ? choose_unit_row_origin(rows) : choose_origin(rows);
  std::vector<double> center_weights(options.initial_centers.row_count);
  Float64Matrix initial_centers = transform_rows(options.initial_centers, transform, center_weights);
  translate_rows(initial_centers, transform.origin, -1);

  std::vector<double> errors(rows.dimension);
  Float64Matrix& centers = fit.model.centers;
  WeightedPoints rounded{round_rows(rows, weights, transform.origin, errors), weights};
  const RowSolverOptions solver_options{options.k, options.seed, transform.has_unit_centers(), initial_centers};
  if (initial_centers.get_row_count() == 0) {
    centers = solve_rows(std::move(rounded), solver_options);
  } else {
    centers = solve_rows(rounded, solver_options);
    keep_segment_ids(std::move(rounded), std::move(initial_centers), transform.origin, options, fit);
  }
  transform.restore_centers(centers);

  Buffer<std::int64_t> labels(rows.row_count);
  Buffer<double> costs(rows.row_count);
  const auto label_rows = [&] {
    Predictor({.centers = centers}).find_labels<T>({rows}, labels, costs);
    return std::inner_product(costs.begin(), costs.end(), weights.begin(), 0.0);
  };
  double cost = label_rows();
  const bool is_exact_fit = restore_exact_centers(rows, weights, labels, centers);
  if (is_exact_fit) cost = label_rows();
  fit.cluster_weights.resize(centers.get_row_count());
  for (std::size_t row = 0; row < rows.row_count; ++row) fit.cluster_weights[labels[row]] += weights[row];
  fit.cost = options.is_cosine ? cost / 2 : cost;
  const double rounding_cost = std::accumulate(errors.begin(), errors.end(), 0.0);
  if (is_exact_fit || !options.max_rounding_error || is_cost_resolved(rounding_cost, cost, *options.max_rounding_error))
    return;
  const auto column = std::ranges::max_element(errors) - errors.begin();
  throw Error(
      ErrorCode::kInvalidArgument,
      "cannot cluster with k={}: float32 cannot resolve the spread of column {} within the clusters; replace "
      "its fill values, lower k, or pass allow_precision_loss to fit",
      options.k,
      options.feature_names.empty() ? fmt::to_string(column) : fmt::format("{:?}", options.feature_names[column]));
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
