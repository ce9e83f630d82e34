#include "algorithm/coreset/cell_alignment.h"

#include <algorithm>

#include "algorithm/plan/random_step.h"
#include "base/parallel.h"
#include "base/random.h"
#include "kernels/distance.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {
namespace {

constexpr std::size_t kRowsPerProbe = 32;
constexpr std::size_t kMinProbeCount = 8;
constexpr std::size_t kMaxProbeCount = 128;
// Of one cell's estimate. The mean over all cells has almost none.
constexpr double kEstimationError = 0.02;

// Fills `pairs` with random rows of a cell. Each is followed by a copy whose offset from their mean has been shifted by
// a random number of columns and given random signs.
void draw_probe_pairs(const Reservoir& reservoir, std::span<const std::size_t> rows, RandomStream random,
                      MutableMatrixView pairs) {
  const std::size_t probe_count = pairs.row_count / 2;
  std::vector<double> mean(pairs.dimension);
  double total_weight = 0;
  for (std::size_t probe = 0; probe < probe_count; ++probe) {
    const std::size_t first = probe * rows.size() / probe_count;
    const std::size_t last = (probe + 1) * rows.size() / probe_count;
    const std::size_t index = rows[first + random.draw_index(last - first)];
    const std::span<const float> row = reservoir.points.get_row(index);
    std::ranges::copy(row, pairs.get_row(2 * probe).begin());
    // Outliers are frequent in a reservoir, and would dominate an unweighted mean.
    total_weight += reservoir.weights[index];
    const double share = reservoir.weights[index] / total_weight;
    for (std::size_t column = 0; column < row.size(); ++column) mean[column] += share * (row[column] - mean[column]);
  }
  for (std::size_t probe = 0; probe < probe_count; ++probe) {
    const std::span<const float> row = pairs.get_row(2 * probe);
    const std::span<float> copy = pairs.get_row(2 * probe + 1);
    std::size_t source = random.draw_index(row.size());
    for (std::size_t column = 0; column < row.size(); ++column) {
      const double sign = 2 * static_cast<double>(random.draw_bits() & 1) - 1;
      copy[column] = static_cast<float>(mean[column] + sign * (row[source] - mean[source]));
      source = source + 1 == row.size() ? 0 : source + 1;
    }
  }
}

}  // namespace

std::vector<double> estimate_alignments(const Reservoir& reservoir, const ClusterRows& cells, MatrixView anchors,
                                        std::uint64_t seed) {
  std::vector<double> alignments(anchors.row_count);
  if (anchors.row_count < 2) return alignments;
  std::vector<std::size_t> offsets{0};
  for (std::size_t anchor = 0; anchor < anchors.row_count; ++anchor) {
    const std::size_t row_count = cells.get_items(anchor).size();
    const std::size_t probe_count = std::clamp(row_count / kRowsPerProbe, kMinProbeCount, kMaxProbeCount);
    offsets.push_back(offsets.back() + (row_count < probe_count ? 0 : 2 * probe_count));
  }
  Matrix pairs(offsets.back(), anchors.dimension);
  run_parallel(anchors.row_count, [&](std::size_t anchor) {
    draw_probe_pairs(reservoir, cells.get_items(anchor), {seed, kEstimateAlignment, anchor},
                     pairs.get_mutable_view().slice_rows(offsets[anchor], offsets[anchor + 1] - offsets[anchor]));
  });
  NearestCenterTracker tracker(pairs);
  const Assignment& assignment = tracker.assign(anchors);
  run_parallel(anchors.row_count, [&](std::size_t anchor) {
    const auto get_cost = [&](std::size_t row) -> double {
      const std::uint32_t second = tracker.get_second_center(row);
      if (assignment.labels[row] != anchor || second == NearestCenterTracker::kNoCenter) return assignment.costs[row];
      return compute_squared_distance(pairs.get_row(row), anchors.get_row(second));
    };
    const auto pair_count = static_cast<double>(offsets[anchor + 1] - offsets[anchor]) / 2;
    for (std::size_t row = offsets[anchor]; row < offsets[anchor + 1]; row += 2) {
      const double cost = get_cost(row);
      const double random_cost = get_cost(row + 1);
      if (cost != random_cost) alignments[anchor] += (random_cost - cost) / std::max(cost, random_cost) / pair_count;
    }
  });
  // A center set can fit other structure than the anchors do, so cells without any are as suspect as the average one.
  double mean = 0;
  for (std::size_t anchor = 0; anchor < anchors.row_count; ++anchor)
    mean += alignments[anchor] * static_cast<double>(cells.get_items(anchor).size()) /
            static_cast<double>(reservoir.weights.size());
  for (double& alignment : alignments) alignment = std::max(alignment - kEstimationError, mean);
  return alignments;
}

}  // namespace coreset
