#include "algorithm/coreset/tie_exposure.h"

#include <algorithm>

#include "base/parallel.h"
#include "codec/logarithmic_code.h"
#include "kernels/distance.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxSampleSize = 512;

}  // namespace

double compute_tie_exposure(double center_count) { return estimate_log2(std::max(2.0, center_count)); }

std::vector<double> estimate_tie_exposures(MatrixView anchors, std::span<const double> mean_costs, std::size_t k) {
  const std::size_t sample_size = std::min(anchors.row_count, kMaxSampleSize);
  const double anchors_per_sample = static_cast<double>(anchors.row_count) / static_cast<double>(sample_size);
  // By the number of sampled anchors in the group, besides the cell's own.
  std::vector<double> group_exposures;
  for (std::size_t count = 0; count <= sample_size; ++count) {
    const double center_count = 1 + static_cast<double>(count) * anchors_per_sample;
    group_exposures.push_back(compute_tie_exposure(std::min(center_count, static_cast<double>(k))));
  }
  std::vector<double> exposures(anchors.row_count, group_exposures.front());
  run_parallel(anchors.row_count, [&](std::size_t anchor) {
    const double cost = mean_costs[anchor];
    if (cost == 0) return;
    std::vector<float> distances;
    for (std::size_t index = 0; index < sample_size; ++index) {
      const std::size_t other = index * anchors.row_count / sample_size;
      if (other != anchor)
        distances.push_back(compute_squared_distance(anchors.get_row(anchor), anchors.get_row(other)));
    }
    std::ranges::sort(distances);
    double distance_sum = 0;
    for (std::size_t count = 1; count <= distances.size(); ++count) {
      distance_sum += distances[count - 1];
      // Half of the mean squared distance between anchors is their variance.
      const double spread = distance_sum / (static_cast<double>(count) + 1 / anchors_per_sample) / 2;
      exposures[anchor] = std::max(exposures[anchor], group_exposures[count] * cost / (cost + spread));
    }
  });
  return exposures;
}

}  // namespace coreset
