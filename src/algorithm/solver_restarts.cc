#include "algorithm/solver_restarts.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <vector>

#include "algorithm/solver.h"
#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "base/random.h"
#include "kernels/nearest_center.h"

namespace coreset {
namespace {

// The starts have at most this many centers in all.
constexpr std::size_t kMaxTotalCenterCount = 512;
constexpr std::size_t kMaxStartCount = 16;
constexpr std::size_t kSubsampleRowsPerCenter = 128;
constexpr std::size_t kMinSubsampleRowCount = 4096;

// Each start has its own subsample, so that no single one's noise decides.
Matrix solve_on_subsample(MatrixView points, std::span<const double> weights, std::size_t k, RandomStream random) {
  const std::size_t sample_size = std::max(kMinSubsampleRowCount, kSubsampleRowsPerCenter * k);
  const std::size_t stride = std::max<std::size_t>(1, points.row_count / sample_size);
  std::vector<std::size_t> row_indexes;
  std::vector<double> sample_weights;
  for (std::size_t first = 0; first + stride <= points.row_count; first += stride) {
    row_indexes.push_back(first + random.draw_index(stride));
    sample_weights.push_back(weights[row_indexes.back()]);
  }
  return solve_kmeans(gather_rows(points, row_indexes), sample_weights, {.k = k, .seed = random.draw_bits()});
}

}  // namespace

Matrix solve_kmeans_with_restarts(MatrixView points, std::span<const double> weights, std::size_t k,
                                  std::uint64_t seed) {
  std::vector<Matrix> candidates(k > 1 ? std::min(kMaxStartCount, kMaxTotalCenterCount / k) : 0);
  run_parallel(candidates.size(),
               [&](std::size_t start) { candidates[start] = solve_on_subsample(points, weights, k, {seed, start}); });
  MatrixView best_centers;
  double best_cost = std::numeric_limits<double>::infinity();
  for (const Matrix& centers : candidates) {
    const Assignment assignment = find_nearest_centers(points, centers);
    const double cost = std::inner_product(weights.begin(), weights.end(), assignment.costs.begin(), 0.0);
    if (cost >= best_cost) continue;
    best_cost = cost;
    best_centers = centers;
  }
  return solve_kmeans(points, weights, {.k = k, .seed = seed, .initial_centers = best_centers});
}

}  // namespace coreset
