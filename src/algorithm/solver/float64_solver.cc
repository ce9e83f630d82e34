#include "algorithm/solver/float64_solver.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <vector>

#include "algorithm/clusters/float64_centers.h"
#include "base/float_rounding.h"
#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "codec/ordered_sum.h"

namespace coreset {
namespace {

// The fraction of the cost that rounding the centers may add.
constexpr double kMaxRoundingCost = 1e-4;
// A center's squared distance from its origin, over the mean cost. Rounding then adds at most 2^-16 of the cost.
constexpr double kMaxOriginCostRatio = 0x1p32;
// Squared distances up to this fit float32.
constexpr double kMaxFramePosition = 0x1p48;
constexpr std::size_t kBlockRowCount = 1024;

double compute_rounding_cost(float value) { return get_float_spacing(value) * get_float_spacing(value) / 12; }

// Reads no row, and therefore also counts the columns that are constant within a cluster.
double bound_rounding_cost(const ClusterMoments& solution) {
  return sum_terms(solution.weights.size(), [&](std::size_t cluster) {
    const std::span<const float> center = solution.means.get_row(cluster);
    return solution.weights[cluster] *
           sum_terms(center.size(), [&](std::size_t column) { return compute_rounding_cost(center[column]); });
  });
}

double estimate_rounding_cost(MatrixView points, std::span<const double> weights, MatrixView centers,
                              std::span<const std::uint32_t> labels) {
  std::vector<double> costs(points.row_count);
  run_parallel_blocks(points.row_count, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    for (std::size_t row = begin; row < end; ++row) {
      const std::span<const float> values = points.get_row(row);
      const std::span<const float> center = centers.get_row(labels[row]);
      costs[row] = weights[row] * sum_terms(center.size(), [&](std::size_t column) {
                     return values[column] == center[column] ? 0 : compute_rounding_cost(center[column]);
                   });
    }
  });
  return sum_values(costs);
}

// Translates each row by the origin of its cluster's frame. With several frames, an added column holds the frame's
// position, which keeps the frames apart while the solver distributes the centers among them.
class FrameEmbedding {
 public:
  FrameEmbedding(MatrixView centers, double max_origin_cost, double frame_distance)
      : frames_(group_centers(centers, std::vector(centers.row_count, max_origin_cost))),
        origins_(gather_rows(centers, frames_.origin_indexes)),
        frame_distance_(std::min(frame_distance, kMaxFramePosition / static_cast<double>(origins_.get_row_count()))) {}

  // labels[i] is the center nearest to row i.
  template <typename T>
  [[nodiscard]] Matrix embed_rows(BasicMatrixView<const T> rows, std::span<const std::uint32_t> labels) const {
    Matrix embedded(rows.row_count, rows.dimension + (has_position_column() ? 1 : 0));
    run_parallel_blocks(rows.row_count, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
      for (std::size_t row = begin; row < end; ++row) {
        const std::uint32_t frame = frames_.frame_indexes[labels[row]];
        std::ranges::transform(rows.get_row(row), origins_.get_row(frame), embedded.get_row(row).begin(),
                               [](T value, float origin) { return static_cast<float>(value - origin); });
        if (has_position_column()) embedded.get_row(row).back() = static_cast<float>(frame * frame_distance_);
      }
    });
    return embedded;
  }

  [[nodiscard]] Float64Matrix restore_centers(MatrixView embedded) const {
    Float64Matrix centers(embedded.row_count, origins_.get_dimension());
    for (std::size_t center = 0; center < embedded.row_count; ++center) {
      const std::span<const float> offsets = embedded.get_row(center);
      const double frame = has_position_column() ? std::clamp(std::round(offsets.back() / frame_distance_), 0.0,
                                                              static_cast<double>(origins_.get_row_count() - 1))
                                                 : 0;
      std::ranges::transform(origins_.get_row(static_cast<std::size_t>(frame)), offsets,
                             centers.get_row(center).begin(), std::plus<double>());
    }
    return centers;
  }

 private:
  [[nodiscard]] bool has_position_column() const { return origins_.get_row_count() > 1; }

  Frames frames_;
  Matrix origins_;
  double frame_distance_;
};

// One Lloyd iteration on the untranslated rows. The costs are around the new means.
ClusterMoments move_centers(MatrixView points, std::span<const double> weights, Float64MatrixView centers) {
  const Matrix origins = convert_matrix<float>(centers);
  const Matrix offsets = subtract_origins(centers, origins);
  ClusterMoments moments =
      compute_cluster_moments(points, weights, find_nearest_centers(points, centers), offsets, origins);
  moments.costs = compute_scatters(moments, offsets);
  return moments;
}

}  // namespace

ClusterMoments resolve_center_rounding(MatrixView points, std::span<const double> weights, ClusterMoments solution,
                                       std::uint64_t seed, Float64MatrixView initial_centers) {
  const double cost = sum_values(solution.costs);
  if (cost == 0 || bound_rounding_cost(solution) <= kMaxRoundingCost * cost) return solution;
  const Assignment assignment = find_nearest_centers(points, solution.means);
  if (estimate_rounding_cost(points, weights, solution.means, assignment.labels) <= kMaxRoundingCost * cost)
    return solution;

  // At this frame distance, a cluster that spans two frames costs more than the whole solution.
  const FrameEmbedding embedding(solution.means, kMaxOriginCostRatio * cost / sum_values(weights),
                                 2 * std::sqrt(cost / std::ranges::min(weights)));
  const Matrix rows = embedding.embed_rows(points, assignment.labels);
  const std::size_t k = solution.means.get_row_count();
  const auto solve_from = [&](Float64MatrixView centers, SolverEffort effort) {
    const Assignment nearest = find_nearest_centers(convert_matrix<float>(centers), solution.means);
    return solve_clusters(
        rows, weights,
        {.k = k, .seed = seed, .effort = effort, .initial_centers = embedding.embed_rows(centers, nearest.labels)});
  };
  const Float64Matrix rounded_centers = compute_means(solution);
  const ClusterMoments resumed = solve_from(rounded_centers, SolverEffort::kResume);
  const ClusterMoments restarted = solve_from(initial_centers, SolverEffort::kFull);
  const double tolerance = initial_centers.row_count > 0 ? kWarmCostTolerance : 0;
  const Matrix& centers =
      sum_values(restarted.costs) <= (1 + tolerance) * sum_values(resumed.costs) ? restarted.means : resumed.means;
  // Translation can make rows equal that differ by a negligible amount.
  return move_centers(points, weights,
                      centers.get_row_count() == k ? embedding.restore_centers(centers) : rounded_centers);
}

Float64Matrix solve_float64_kmeans(MatrixView points, std::span<const double> weights, const SolverOptions& options) {
  return compute_means(
      resolve_center_rounding(points, weights, solve_clusters(points, weights, options), options.seed));
}

}  // namespace coreset
