#include "algorithm/solver/row_solver.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <optional>
#include <utility>
#include <vector>

#include "algorithm/clusters/center_arithmetic.h"
#include "algorithm/solver/center_moves.h"
#include "algorithm/solver/cost_comparison.h"
#include "algorithm/solver/warm_start.h"
#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "base/value_scale.h"

namespace coreset {
namespace {

// No scaled row and no standardized row is larger, and squared distances up to it fit float32.
constexpr double kMaxScaledMagnitude = 0x1p45;
constexpr std::size_t kBlockRowCount = 4096;

// The rows are all there is, so they also judge the warm start.
Float64Matrix solve_warm(WeightedPoints rows, Float64Matrix initial_centers, const SolverOptions& options) {
  for (std::size_t center = 0; options.is_cosine && center < initial_centers.get_row_count(); ++center)
    normalize_center(initial_centers.get_row(center));
  Solution cold = solve_kmeans(rows, options);
  std::optional<WarmSolution> warm = try_warm_start({rows}, {rows}, initial_centers, options);
  if (!warm) return std::move(cold.clusters.means);
  std::vector<RowRole> roles(rows.weights.size(), RowRole::kCertain);
  const CoresetSample sample{{std::move(rows.points), std::move(rows.weights)}, std::move(roles)};
  Float64Matrix centers = std::move(warm->solution.clusters.means);
  // Centers that all move to their means keep more labels than the cold ones.
  for (const Mobility mobility : {warm->mobility, Mobility::kAll}) {
    RefinedCenters refined = refine_locally([&](const RowVisitor& visit) { visit(sample); }, std::move(centers),
                                            mobility, options.is_cosine);
    centers = std::move(refined.centers);
    if (!compare_costs(refined, {.validated_cost = {.fitted_cost = cold.cost}}).is_rival_better()) return centers;
  }
  return std::move(cold.clusters.means);
}

}  // namespace

Float64Matrix solve_rows(WeightedPoints rows, const RowSolverOptions& options) {
  const std::size_t k = options.k;
  const Float64MatrixView initial_centers = options.initial_centers;
  check_argument(
      initial_centers.row_count == 0 ||
          (initial_centers.row_count <= k && initial_centers.dimension == rows.points.get_dimension() &&
           std::ranges::all_of(initial_centers.get_values(), [](double value) { return std::isfinite(value); })),
      "cannot start from initial centers of shape ({}, {}): expected at most k={} rows of dimension={}, with finite "
      "values",
      initial_centers.row_count, initial_centers.dimension, k, rows.points.get_dimension());
  // Scaling can round distinct rows to equal ones, so they are counted before and after it.
  if (count_distinct_rows(rows.points, k + 1) <= k)
    return convert_matrix<double>(list_distinct_rows(rows.points, k).get_view());
  const float max_magnitude = find_max_magnitude(rows.points);
  const double scale = compute_value_scale(max_magnitude);
  run_parallel_blocks(rows.weights.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    scale_values(rows.points.get_mutable_view().slice_rows(begin, end - begin), scale);
  });
  if (count_distinct_rows(rows.points, k + 1) <= k) throw_underflow_error(max_magnitude, k);

  const SolverOptions solver_options{k, options.seed, max_magnitude, options.is_cosine};
  Float64Matrix centers = initial_centers.row_count == 0
                              ? solve_kmeans(rows, solver_options).clusters.means
                              : solve_warm(std::move(rows), scale_centers(initial_centers, scale), solver_options);
  scale_values(centers.get_mutable_view(), 1 / scale);
  return centers;
}

float find_max_magnitude(MatrixView points) {
  // The bit patterns of finite magnitudes order like their values, and an integer maximum vectorizes.
  std::vector<std::uint32_t> block_maxima(points.row_count / kBlockRowCount + 1);
  run_parallel_blocks(points.row_count, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    std::uint32_t max_bits = 0;
    for (const float value : points.slice_rows(begin, end - begin).get_values())
      max_bits = std::max(max_bits, std::bit_cast<std::uint32_t>(std::abs(value)));
    block_maxima[begin / kBlockRowCount] = max_bits;
  });
  return std::bit_cast<float>(std::ranges::max(block_maxima));
}

Float64Matrix scale_centers(Float64MatrixView centers, double value_scale) {
  Float64Matrix scaled(centers);
  for (double& value : scaled.get_mutable_view().get_values())
    value = std::clamp(value * value_scale, -kMaxScaledMagnitude, kMaxScaledMagnitude);
  return scaled;
}

}  // namespace coreset
