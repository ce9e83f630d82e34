#include "coordinator/steps/center_steps.h"

#include <algorithm>
#include <cmath>
#include <memory>
#include <optional>
#include <ranges>
#include <set>
#include <utility>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/refinement/recluster.h"
#include "algorithm/sampling/rounding_check.h"
#include "algorithm/segments/constant_columns.h"
#include "algorithm/segments/nested_segments.h"
#include "algorithm/segments/segment_matching.h"
#include "algorithm/solver/coreset_solver.h"
#include "algorithm/solver/row_solver.h"
#include "algorithm/solver/value_range.h"
#include "base/matrix_operations.h"
#include "base/value_scale.h"
#include "coordinator/results/stored_centers.h"
#include "coordinator/results/stored_coreset.h"
#include "features/column_transform.h"
#include "features/original_units.h"
#include "features/rounding_error.h"

namespace coreset {
namespace {

// So many rows estimate a changed share of 0.1% to within a fifth.
constexpr std::size_t kDriftRowCount = 30'000;
constexpr std::size_t kDriftRowsPerCenter = 16;
// Rows agree in a column if their deviation is below this share of their distance from the earlier centers in it.
constexpr double kMaxConstantDeviation = 0.01;
// Most standardized rows have a length within this factor of the root of their mean squared length.
constexpr double kLengthRange = 4;
// The greatest squared error of rounding to float32, over the squared value.
constexpr double kMaxFloat32Distortion = 0x1p-48;

// A stored coreset, scaled for the solver.
class ScaledCoreset final : public CoresetSampler {
 public:
  ScaledCoreset(BlobReader& blobs, const proto::JobSetup& job)
      : reader_(open_result(blobs)), value_scale_(compute_value_scale(job.max_magnitude())) {}

  [[nodiscard]] double get_value_scale() const { return value_scale_; }
  [[nodiscard]] std::uint64_t get_row_count() const override { return reader_->get_row_count(); }

  [[nodiscard]] CoresetSample read_rows(SampleRange range) override {
    CoresetSample sample = reader_->read_rows(range);
    sample.rows.points = sample.rows.points.scale_rows(value_scale_);
    check_row_range(sample.rows);
    return sample;
  }

 private:
  std::unique_ptr<ResultReader> reader_;
  double value_scale_;
};

// Converts `row` from the standardization of `previous`, if any, to that of `transform`.
void convert_row(std::span<double> row, const ColumnTransform& previous, const ColumnTransform& transform) {
  for (std::size_t column = 0; column < transform.means.size(); ++column) {
    const auto [mean, scale] =
        previous.means.empty() ? std::pair(0.0, 1.0) : std::pair(previous.means[column], previous.scales[column]);
    row[column] = (row[column] * scale + (mean - transform.means[column])) / transform.scales[column];
  }
  if (transform.is_cosine) normalize_center(row);
}

// Returns the centers of `source` in the units of a job with `message`, and relative to its origin.
Float64Matrix convert_centers(const SourceJob& source, const proto::RowTransform& message) {
  Float64Matrix centers = source.centers;
  const ColumnTransform previous = decode_transform(source.result.transform(), centers.get_dimension());
  ColumnTransform transform = decode_transform(message, centers.get_dimension());
  transform.skips_zero_vectors = previous.skips_zero_vectors;
  if (previous == transform) return centers;
  previous.restore_centers(centers);
  // Normalization has discarded the length that the conversion needs, so directions are compared as they are.
  for (std::size_t row = 0; !previous.is_cosine && row < centers.get_row_count(); ++row)
    convert_row(centers.get_row(row), previous, transform);
  translate_rows(centers, transform.origin, -1);
  return transform.means.empty() ? std::move(centers) : scale_centers(centers, 1);
}

// New means and scales turn the direction of a standardized row, the more the shorter it is, and unit rows lack their
// lengths. Returns the IDs whose rows may have turned from their direction in `source` to another of `centers`.
std::vector<std::uint32_t> find_turned_ids(const SourceJob& source, const proto::RowTransform& message,
                                           Float64MatrixView centers) {
  const ColumnTransform previous = decode_transform(source.result.transform(), centers.dimension);
  const ColumnTransform transform = decode_transform(message, centers.dimension);
  if (!previous.is_cosine || previous.means.empty() || previous == transform) return {};
  const auto find_ids = [&](const Float64Matrix& rows) {
    return find_nearest_centers(convert_matrix<float>(rows.get_view()), centers).labels;
  };
  const auto unturned_ids = find_ids(source.centers);
  std::vector<std::uint32_t> ids;
  // The mean squared length is the dimension. Cells are convex, so the lengths in between need no check.
  for (const double length_factor : {1 / kLengthRange, kLengthRange}) {
    Float64Matrix turned = source.centers;
    scale_values(turned.get_mutable_view(), length_factor * std::sqrt(centers.dimension));
    for (std::size_t id = 0; id < turned.get_row_count(); ++id) convert_row(turned.get_row(id), previous, transform);
    for (const auto [id, turned_id] : std::views::enumerate(find_ids(turned) | std::views::take(centers.row_count))) {
      if (turned_id != unturned_ids[id] && turned_id != id) ids.push_back(id);
    }
  }
  return ids;
}

// Returns the moments of rows that lie on `centers`, which have the cluster sizes of `result`.
ColumnMoments compute_center_moments(Float64MatrixView centers, const proto::JobResult& result) {
  ColumnMoments moments;
  for (const auto [cluster, size] : std::views::enumerate(result.cluster_sizes()))
    merge_moments(moments, {size, {std::from_range, centers.get_row(cluster)}, std::vector<double>(centers.dimension)});
  return moments;
}

// Returns `centers` times `value_scale`, with the means of `row_moments` in the changed constant columns in which the
// rows agree too. Otherwise the mean may be far from every row.
Float64Matrix align_constant_columns(Float64MatrixView centers, const proto::RowTransform& transform,
                                     const ColumnMoments& row_moments, double value_scale) {
  Float64Matrix scaled = scale_centers(centers, value_scale);
  if (transform.should_normalize() || row_moments.weight == 0) return scaled;
  const Float64Matrix means = scale_centers({row_moments.means.data(), 1, centers.dimension}, value_scale);
  for (const std::size_t column : find_changed_constants(scaled, means)) {
    const double shift = std::abs(centers.get_row(0)[column] - row_moments.means[column]);
    if (std::sqrt(row_moments.scatters[column] / row_moments.weight) >= kMaxConstantDeviation * shift) continue;
    for (std::size_t row = 0; row < centers.row_count; ++row) scaled.get_row(row)[column] = means.get_row(0)[column];
  }
  return scaled;
}

WeightedRows read_drift_sample(CoresetSampler& coreset, std::size_t k) {
  const std::size_t row_count = std::max(kDriftRowCount, kDriftRowsPerCenter * k);
  return coreset.read_sample(0, choose_sample_fraction(coreset.get_row_count(), row_count));
}

// Returns the mean squared distance of a row from its center, or 0 for centers from a file.
double compute_mean_cost(const proto::JobResult& result) {
  const double cost = result.has_exact_cost() ? result.exact_cost() : result.estimated_cost();
  return result.total_weight() > 0 ? (result.transform().should_normalize() ? 2 : 1) * cost / result.total_weight() : 0;
}

// Returns `centers` in the order of the IDs of `source`, and sets the cluster sizes and the drift of `result`.
// The rows of `coreset` and `noise_cost` have `value_scale`.
Float64Matrix keep_segment_ids(Float64MatrixView centers, const SourceJob& source, const proto::RowTransform& transform,
                               CoresetSampler& coreset, double value_scale, double noise_cost,
                               proto::JobResult& result) {
  const proto::RowTransform& previous_transform = source.result.transform();
  const Float64Matrix previous = convert_centers(source, transform);
  EarlierSegments earlier{.centers = scale_centers(previous, value_scale),
                          .mean_cost = compute_mean_cost(source.result) * value_scale * value_scale,
                          .sizes = {std::from_range, source.result.cluster_sizes()},
                          .erased_ids = source.erased_ids};
  // The earlier labels need the scales, which centers from a file lack, or the rows' lengths, which unit rows lack.
  bool has_earlier_units = previous_transform.scales_size() == transform.scales_size();
  if (!has_earlier_units) {
    earlier.centers_if_standardized = scale_centers(source.centers, value_scale);
  } else if (transform.should_normalize()) {
    has_earlier_units = std::ranges::equal(previous_transform.scales(), transform.scales()) &&
                        std::ranges::equal(previous_transform.means(), transform.means());
  } else {
    earlier.column_factors.assign_range(
        std::views::zip_transform(std::divides(), transform.scales(), previous_transform.scales()));
  }
  const SegmentMatching matching = match_segments(read_drift_sample(coreset, centers.row_count), std::move(earlier),
                                                  scale_centers(centers, value_scale), noise_cost);
  const auto cluster_sizes = result.cluster_sizes();
  result.clear_cluster_sizes();
  for (const std::size_t center : matching.order) result.add_cluster_sizes(cluster_sizes[static_cast<int>(center)]);
  Float64Matrix ordered = gather_rows<double>(centers, matching.order);

  proto::Drift& drift = *result.mutable_drift();
  std::set relocated_ids(std::from_range, matching.relocated_ids);
  relocated_ids.insert_range(find_turned_ids(source, transform, ordered));
  drift.mutable_relocated_ids()->Assign(relocated_ids.begin(), relocated_ids.end());
  for (std::size_t id = 0; id < std::min(previous.get_row_count(), centers.row_count); ++id) {
    const double cost = compute_float64_cost(previous.get_row(id), ordered.get_row(id));
    drift.add_distances(transform.should_normalize() ? cost / 2 : std::sqrt(cost));
    // Centers from a file have no sizes.
    if (!source.result.cluster_sizes().empty())
      drift.add_previous_cluster_sizes(source.result.cluster_sizes(static_cast<int>(id)));
  }
  constexpr double kUnknownShare = std::numeric_limits<double>::quiet_NaN();
  drift.set_changed_row_share(has_earlier_units ? matching.changed_row_share.value_or(kUnknownShare) : kUnknownShare);
  if (matching.mismatch) {
    drift.set_mismatch_column(matching.mismatch->column);
    drift.set_is_already_standardized(matching.mismatch->is_already_standardized);
  }
  return ordered;
}

// Returns k centers for the weighted centers of `source`, or none if it has fewer. They come from the reservoirs, which
// have up to eight times the coreset's rows.
Float64Matrix merge_source_centers(const SourceJob& source, const SolverOptions& options, double value_scale) {
  Float64Matrix centers = scale_centers(source.centers, value_scale);
  if (centers.get_row_count() == options.k) return centers;
  std::vector<std::size_t> clusters;
  WeightedPoints rows;
  for (const auto [cluster, size] : std::views::enumerate(source.result.cluster_sizes())) {
    if (size <= 0) continue;
    clusters.push_back(cluster);
    rows.weights.push_back(size);
  }
  if (clusters.size() < options.k) return {};
  rows.points = convert_matrix<float>(gather_rows<double>(centers, clusters).get_view());
  return solve_kmeans(rows, {.k = options.k, .seed = options.seed, .is_cosine = options.is_cosine}).clusters.means;
}

// Returns what a job shares with the job whose coreset it uses.
proto::JobResult inherit_result(const SourceJob& source) {
  proto::JobResult result = source.result;
  result.clear_blob_keys();
  result.clear_drift();
  result.clear_solver();
  result.clear_exact_cost();
  result.set_coreset_job_id(source.coreset_job_id);
  return result;
}

}  // namespace

InitialCenters prepare_initial_centers(const SourceJob* warm_start, const proto::JobSetup& job,
                                       const proto::RowTransform& transform, ColumnMoments moments) {
  if (warm_start == nullptr) return {};
  for (const auto [column, scale] : std::views::enumerate(transform.scales())) {
    moments.means[column] = 0;
    moments.scatters[column] /= scale * scale;
  }
  std::ranges::transform(moments.means, transform.origin(), moments.means.begin(), std::minus());
  return {.centers = align_constant_columns(convert_centers(*warm_start, transform), transform, moments,
                                            compute_value_scale(job.max_magnitude()))};
}

FinishedCenters finish_centers(const proto::JobSetup& job, const proto::RowTransform& transform,
                               const SourceJob* warm_start, const RefinedCenters& clusters,
                               const std::optional<ExactFit>& exact_fit, CoresetSampler& coreset, double noise_cost) {
  const double value_scale = compute_value_scale(job.max_magnitude());
  proto::JobResult result;
  Float64Matrix centers = exact_fit ? exact_fit->centers : clusters.centers;
  scale_values(centers.get_mutable_view(), 1 / value_scale);
  const std::vector<double>& weights = exact_fit ? exact_fit->weights : clusters.weights;
  result.mutable_cluster_sizes()->Assign(weights.begin(), weights.end());
  if (exact_fit) result.mutable_exact_fit()->set_rounding_cost(exact_fit->rounding_cost);
  if (warm_start != nullptr)
    centers = keep_segment_ids(centers, *warm_start, transform, coreset, value_scale, noise_cost, result);
  return {std::move(centers), std::move(result)};
}

proto::JobResult recluster_coreset(JobOperation& operation, const proto::JobSetup& job, const SourceJob& source,
                                   const SourceJob* warm_start) {
  operation.progress.start_step("solve");
  proto::JobResult result = inherit_result(source);
  // An exact fit of an earlier algorithm version has no measured rounding cost, but its centers are its rows.
  if (result.estimated_cost() == 0 && !result.has_exact_fit()) {
    result.mutable_exact_fit()->set_center_count(result.center_count());
    result.mutable_exact_fit()->set_rounding_cost(kFloat32Distortion *
                                                  sum_weighted_squares(source.centers, result.cluster_sizes()));
  }
  ScaledCoreset coreset(source.coreset_blobs, job);
  SolverOptions options = make_solver_options(job);
  // Further centers would separate different roundings of one row.
  if (result.has_exact_fit()) options.k = std::min<std::size_t>(options.k, result.exact_fit().center_count());
  const double value_scale = coreset.get_value_scale();
  const double cost_scale = (result.transform().should_normalize() ? 2 : 1) * value_scale * value_scale;
  ReclusterStarts starts{merge_source_centers(source, options, value_scale), cost_scale * result.estimated_cost()};
  if (warm_start != nullptr) {
    starts.warm_centers = align_constant_columns(convert_centers(*warm_start, result.transform()), result.transform(),
                                                 compute_center_moments(source.centers, source.result), value_scale);
  }
  RefineOutcome outcome = recluster_rows(coreset, options, job.dimension(), starts);
  RefinedCenters& refined = outcome.clusters;

  result.mutable_cluster_sizes()->Assign(refined.weights.begin(), refined.weights.end());
  result.set_estimated_cost(refined.estimated_cost / cost_scale);
  if (job.k() < result.exact_fit().center_count())
    check_rounding_cost(job, result.exact_fit().rounding_cost(), result.estimated_cost());
  *result.mutable_solver() = outcome.statistics;
  scale_values(refined.centers.get_mutable_view(), 1 / value_scale);
  if (warm_start != nullptr) {
    const double noise_cost = result.accuracy().distortion() * compute_mean_cost(result) * value_scale * value_scale;
    refined.centers =
        keep_segment_ids(refined.centers, *warm_start, result.transform(), coreset, value_scale, noise_cost, result);
  }
  store_centers(operation.dependencies.context, refined.centers, result);
  operation.progress.finish_step("solve");
  return result;
}

proto::JobResult nest_segments(JobOperation& operation, const proto::JobSetup& job, const SourceJob& source) {
  operation.progress.start_step("solve");
  proto::JobResult result = inherit_result(source);
  const SolverOptions options = make_solver_options(job);
  // A nested source's rows are not those nearest to its centers, so it has stored its lengths.
  std::vector<double> mean_lengths(std::from_range, source.result.mean_lengths());
  if (options.is_cosine && mean_lengths.empty()) {
    ScaledCoreset coreset(source.coreset_blobs, job);
    mean_lengths = estimate_mean_lengths(read_drift_sample(coreset, source.centers.get_row_count()),
                                         scale_centers(source.centers, coreset.get_value_scale()),
                                         source.result.cluster_sizes(), source.result.estimated_cost());
  }
  Float64Matrix means = source.centers;
  // A warm start keeps centers that are only near their rows' means. A sample's noise would be as large as that offset.
  if (source.result.solver().is_warm_start_kept() && result.estimated_cost() > 0) {
    ScaledCoreset coreset(source.coreset_blobs, job);
    means = compute_segment_means(coreset.read_sample(0, 1), scale_centers(source.centers, coreset.get_value_scale()),
                                  options.is_cosine, kMaxFloat32Distortion);
    scale_values(means.get_mutable_view(), 1 / coreset.get_value_scale());
  }
  const NestedSegments nested = merge_segments(source.centers, means, source.result.cluster_sizes(), mean_lengths,
                                               {.k = options.k, .seed = options.seed, .is_cosine = options.is_cosine});
  result.mutable_parent_ids()->Assign(nested.parent_ids.begin(), nested.parent_ids.end());
  result.mutable_cluster_sizes()->Assign(nested.sizes.begin(), nested.sizes.end());
  result.mutable_mean_lengths()->Assign(nested.mean_lengths.begin(), nested.mean_lengths.end());
  result.set_estimated_cost(result.estimated_cost() + nested.cost / (options.is_cosine ? 2 : 1));
  store_centers(operation.dependencies.context, nested.centers, result);
  operation.progress.finish_step("solve");
  return result;
}

proto::JobResult store_assignment(JobOperation& operation, const SourceJob& source,
                                  const proto::LabelSummary& summary) {
  proto::JobResult result = inherit_result(source);
  result.set_exact_cost(summary.cost());
  result.clear_cluster_sizes();
  for (const std::uint64_t size : summary.cluster_sizes()) result.add_cluster_sizes(static_cast<double>(size));
  result.set_digest(fmt::format("{:016x}", summary.digest()));
  store_centers(operation.dependencies.context, source.centers, result);
  return result;
}

}  // namespace coreset
