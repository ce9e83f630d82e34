#include "algorithm/coreset/residual_repetition.h"

#include <algorithm>
#include <cmath>

#include "algorithm/coreset/tie_exposure.h"
#include "base/parallel.h"
#include "kernels/distance.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {
namespace {

constexpr std::size_t kQueryCount = 256;
constexpr std::size_t kMinSampleSize = 4096;
// Each of k equally frequent residuals is then in the sample with a probability of 95%.
constexpr std::size_t kSampledRowsPerCenter = 3;
// The squared maximum of many normal values is this much above compute_tie_exposure.
constexpr double kChanceFactor = 1.15;

}  // namespace

double estimate_residual_repetition(MatrixView points, std::span<const std::uint32_t> labels, MatrixView anchors,
                                    std::size_t k) {
  const std::size_t row_count = std::min(std::max(kMinSampleSize, kSampledRowsPerCenter * k), points.row_count / 2);
  const std::size_t query_count = std::min(kQueryCount, row_count / 2);
  if (query_count == 0) return 1;
  // Unit residuals of evenly spaced rows. The queries come first, and are evenly spaced among them.
  const std::size_t stride = row_count / query_count;
  Matrix directions(stride * query_count, points.dimension, 0);
  run_parallel_blocks(directions.get_row_count(), 256, [&](std::size_t begin, std::size_t end) {
    for (std::size_t index = begin; index < end; ++index) {
      const std::size_t rank = index % query_count * stride + index / query_count;
      const std::size_t row = rank * points.row_count / directions.get_row_count();
      const std::span<const float> anchor = anchors.get_row(labels[row]);
      const float norm = std::sqrt(compute_squared_distance(points.get_row(row), anchor));
      if (norm == 0) {
        // A zero vector would be the nearest to every query.
        directions.get_row(index)[0] = index < query_count ? 1 : -1;
        continue;
      }
      std::ranges::transform(points.get_row(row), anchor, directions.get_row(index).begin(),
                             [&](float value, float origin) { return (value - origin) / norm; });
    }
  });

  const MatrixView sample = directions.get_view().slice_rows(query_count, directions.get_row_count() - query_count);
  const Assignment nearest = find_nearest_centers(directions.get_view().slice_rows(0, query_count), sample);
  const double chance_square = kChanceFactor * compute_tie_exposure(static_cast<double>(sample.row_count)) /
                               static_cast<double>(points.dimension);
  double sum = 0;
  for (const float cost : nearest.costs) {
    const double cosine = std::max(0.0, 1 - double{cost} / 2);
    sum += std::sqrt(std::max(0.0, cosine * cosine - chance_square));
  }
  return sum / static_cast<double>(query_count);
}

}  // namespace coreset
