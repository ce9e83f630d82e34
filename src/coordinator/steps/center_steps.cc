#include "coordinator/steps/center_steps.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "algorithm/analytics/center_matching.h"
#include "algorithm/clusters/cluster_moments.h"
#include "algorithm/clusters/float64_centers.h"
#include "algorithm/clusters/underflow.h"
#include "algorithm/solver/float64_solver.h"
#include "algorithm/solver/spherical_kmeans.h"
#include "base/matrix_operations.h"
#include "base/value_scale.h"
#include "coordinator/results/result_reader.h"
#include "coordinator/results/stored_centers.h"

namespace coreset {
namespace {

// No scaled row and no standardized row is larger, and squared distances up to it fit float32.
constexpr double kMaxScaledMagnitude = 0x1p45;

double clamp_magnitude(double value) { return std::clamp(value, -kMaxScaledMagnitude, kMaxScaledMagnitude); }

WeightedPoints load_coreset(JobOperation& operation, BlobReader& blobs, double value_scale) {
  operation.check_running();
  WeightedPoints coreset = open_result(blobs)->read_sample(0, 1);
  scale_values(coreset.points.get_mutable_view(), value_scale);
  return coreset;
}

// Sets the cluster sizes and the cost, which is `cost_factor` times the sum of squared distances.
void estimate_clusters(const WeightedPoints& coreset, Float64MatrixView centers, double cost_factor,
                       proto::JobResult& result) {
  Assignment assignment = find_nearest_centers(coreset.points, centers);
  resolve_underflows(coreset.points, centers, assignment);
  const ClusterMoments moments =
      compute_cluster_moments(coreset.points, coreset.weights, assignment, convert_matrix<float>(centers));
  result.mutable_cluster_sizes()->Assign(moments.weights.begin(), moments.weights.end());
  result.set_estimated_cost(std::accumulate(moments.costs.begin(), moments.costs.end(), 0.0) * cost_factor);
}

Float64Matrix normalize_centers(Float64MatrixView means) {
  Float64Matrix centers(means);
  for (std::size_t index = 0; index < means.row_count; ++index) {
    const std::span<double> center = centers.get_row(index);
    const double norm = std::sqrt(std::inner_product(center.begin(), center.end(), center.begin(), 0.0));
    for (double& value : center) value /= norm > 0 ? norm : 1;
  }
  return centers;
}

Float64Matrix fit_cosine_centers(const WeightedPoints& coreset, Float64MatrixView means, proto::JobResult& result) {
  // Clusters that need float64 are so narrow that their means already have almost unit length.
  Float64Matrix centers =
      is_float32(means)
          ? convert_matrix<double>(
                fit_unit_centers(coreset.points, coreset.weights, convert_matrix<float>(means)).get_view())
          : normalize_centers(means);
  estimate_clusters(coreset, centers, 0.5, result);
  return centers;
}

double compute_drift(std::span<const double> previous, std::span<const double> center, bool is_cosine) {
  double sum = 0;
  for (std::size_t column = 0; column < center.size(); ++column) {
    const double difference = center[column] - previous[column];
    sum += difference * difference;
  }
  return is_cosine ? sum / 2 : std::sqrt(sum);
}

Float64Matrix keep_segment_ids(Float64MatrixView centers, const SourceJob& source, proto::JobResult& result) {
  Float64Matrix previous = convert_centers(source, result.transform());
  previous.resize_rows(std::min(previous.get_row_count(), centers.row_count));
  const CenterMatching matching = match_centers(previous, centers);
  const auto cluster_sizes = result.cluster_sizes();
  result.clear_cluster_sizes();
  for (const std::size_t center : matching.order) result.add_cluster_sizes(cluster_sizes[static_cast<int>(center)]);

  proto::Drift& drift = *result.mutable_drift();
  drift.mutable_relocated_ids()->Assign(matching.relocated_ids.begin(), matching.relocated_ids.end());
  for (std::size_t id = 0; id < previous.get_row_count(); ++id) {
    drift.add_distances(compute_drift(previous.get_row(id), centers.get_row(matching.order[id]),
                                      result.transform().should_normalize()));
    drift.add_previous_cluster_sizes(source.result.cluster_sizes(static_cast<int>(id)));
  }
  return gather_rows<double>(centers, matching.order);
}

// Returns what a job shares with the job whose coreset it uses.
proto::JobResult inherit_result(const SourceJob& source) {
  proto::JobResult result = source.result;
  result.clear_blob_keys();
  result.clear_drift();
  result.clear_exact_cost();
  result.set_coreset_job_id(source.coreset_job_id);
  return result;
}

}  // namespace

Float64Matrix convert_centers(const SourceJob& source, const proto::RowTransform& transform) {
  Float64Matrix centers = source.centers;
  // Normalization has discarded the length that the conversion needs, so directions are compared as they are.
  if (transform.means().empty() || transform.should_normalize()) return centers;
  const proto::RowTransform& previous = source.result.transform();
  for (std::size_t row = 0; row < centers.get_row_count(); ++row) {
    for (int column = 0; column < transform.means_size(); ++column) {
      double& value = centers.get_row(row)[column];
      value = clamp_magnitude((value * previous.scales(column) + (previous.means(column) - transform.means(column))) /
                              transform.scales(column));
    }
  }
  return centers;
}

Float64Matrix scale_initial_centers(Float64MatrixView previous_centers, const proto::JobSetup& job) {
  const double value_scale = compute_value_scale(job.max_magnitude());
  Float64Matrix centers(previous_centers);
  for (double& value : centers.get_mutable_view().get_values()) value = clamp_magnitude(value * value_scale);
  return centers;
}

void finish_centers(JobOperation& operation, const SourceJob* warm_start, proto::JobResult& result) {
  const bool is_cosine = result.transform().should_normalize();
  if (!is_cosine && warm_start == nullptr) return;
  operation.progress.start_step("finish");
  JobContext& context = operation.dependencies.context;
  Float64Matrix centers = load_centers(context, result);
  if (is_cosine) centers = fit_cosine_centers(load_coreset(operation, context, 1), centers, result);
  if (warm_start != nullptr) centers = keep_segment_ids(centers, *warm_start, result);
  store_centers(context, centers, result);
  operation.progress.finish_step("finish");
}

proto::JobResult recluster_coreset(JobOperation& operation, const proto::JobSetup& job, const SourceJob& source) {
  operation.progress.start_step("solve");
  const double value_scale = compute_value_scale(job.max_magnitude());
  const WeightedPoints coreset = load_coreset(operation, source.coreset_blobs, value_scale);
  operation.progress.advance_fraction(0.2);
  proto::JobResult result = inherit_result(source);
  Float64Matrix centers = solve_float64_kmeans(
      coreset.points, coreset.weights, {.k = job.k(), .seed = job.seed(), .max_magnitude = job.max_magnitude()});
  if (result.transform().should_normalize()) {
    centers = fit_cosine_centers(coreset, centers, result);
  } else {
    estimate_clusters(coreset, centers, 1 / value_scale / value_scale, result);
    scale_values(centers.get_mutable_view(), 1 / value_scale);
  }
  store_centers(operation.dependencies.context, centers, result);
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
