#include "algorithm/coreset/cell_structure.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "algorithm/coreset/cosine_spectrum.h"
#include "base/parallel.h"
#include "kernels/distance.h"

namespace coreset {
namespace {

constexpr std::size_t kMinRowCount = 12;
constexpr int kTrialCount = 384;
constexpr int kPeakednessTrialCount = 64;
constexpr std::size_t kProbeRowCount = 96;
// Independent residuals in 256 dimensions rarely have a higher cosine.
constexpr double kMinSubclusterCosine = 0.4;
// The concentration already bounds what fewer centers can find in a cell.
constexpr std::size_t kMinSubclusterCenterCount = 4;
// A squared distance over the squared residual norm, below the finest distortion of an ordinary row.
constexpr double kMaxCoincidentDistance = 0.02;
// Below this, a cell has over a hundred independent quantization errors.
constexpr double kMinCoincidence = 0.01;
constexpr double kSparsityFactor = 0.8;
constexpr std::size_t kSpectrumRowCount = 64;
constexpr double kMaxExcessKurtosis = 1;
// Rows with heavy-tailed cosines are sampled like a cell of about 30 directions.
constexpr double kHeavyTailConcentration = 0.031;
constexpr std::size_t kGroupCount = 48;
constexpr std::size_t kMinGroupSize = 4;

// Returns the sum of each coordinate's squared share of the squared norm: 1/m if m coordinates share it equally.
double compute_peakedness(std::span<const float> values) {
  double second_moment = 0;
  double fourth_moment = 0;
  for (const double value : values) {
    second_moment += value * value;
    fourth_moment += value * value * value * value;
  }
  return second_moment > 0 ? fourth_moment / (second_moment * second_moment) : 0;
}

double estimate_subcluster_share(MatrixView points, std::span<const float> costs, std::span<const std::size_t> order,
                                 std::size_t center_count) {
  // Random rows stand in for the centers.
  const std::span<const std::size_t> centers = order.first(std::min(center_count, order.size() / 2));
  const std::span<const std::size_t> probes = order.last(std::min(kProbeRowCount, order.size() / 2));
  std::vector<double> shares(probes.size());
  run_parallel_blocks(probes.size(), 16, [&](std::size_t begin, std::size_t end) {
    for (const std::size_t center : centers) {
      for (std::size_t index = begin; index < end; ++index) {
        const double cosine = compute_cosine(points, costs, probes[index], center);
        if (cosine > kMinSubclusterCosine) shares[index] = std::max(shares[index], std::min(1.0, cosine));
      }
    }
  });
  return std::accumulate(shares.begin(), shares.end(), 0.0) / static_cast<double>(shares.size());
}

}  // namespace

CellStructure estimate_cell_structure(MatrixView points, std::span<const float> costs,
                                      std::span<const std::size_t> rows, std::size_t center_count,
                                      RandomStream random) {
  if (rows.size() < kMinRowCount) return {};
  std::vector<std::size_t> order(rows.begin(), rows.end());
  std::vector<float> difference(points.dimension);
  CellStructure structure;
  double peakedness = 0;
  for (int trial = 0; trial < kTrialCount; ++trial) {
    for (std::size_t index = 0; index < 2; ++index)
      std::swap(order[index], order[index + random.draw_index(order.size() - index)]);
    const std::span<const float> first = points.get_row(order[0]);
    const std::span<const float> second = points.get_row(order[1]);
    if (compute_squared_distance(first, second) < kMaxCoincidentDistance * costs[order[0]])
      structure.coincidence += 1.0 / kTrialCount;
    if (trial >= kPeakednessTrialCount) continue;
    std::ranges::transform(first, second, difference.begin(), std::minus());
    peakedness += compute_peakedness(difference) / kPeakednessTrialCount;
  }
  random.shuffle(std::span(order));
  const CosineSpectrum spectrum =
      estimate_cosine_spectrum(points, costs, std::span(order).first(std::min(kSpectrumRowCount, order.size())));
  structure.axis_share = spectrum.axis_share;
  // Dense rows have a peakedness of about three times their concentration, or a little more.
  const double sparsity = peakedness - 3 * (spectrum.concentration + spectrum.axis_share * spectrum.axis_share) -
                          2 / static_cast<double>(points.dimension);
  structure.concentration = std::max({spectrum.concentration, kSparsityFactor * sparsity,
                                      spectrum.excess_kurtosis > kMaxExcessKurtosis ? kHeavyTailConcentration : 0});
  if (center_count >= kMinSubclusterCenterCount) {
    structure.subcluster_share = estimate_subcluster_share(points, costs, order, center_count);
  }
  return structure;
}

void find_coincident_groups(MatrixView points, std::span<const float> costs, std::span<const std::size_t> rows,
                            const CellStructure& structure, RandomStream random, std::span<std::uint8_t> groups) {
  if (structure.coincidence < kMinCoincidence) return;
  std::vector<std::size_t> remaining(rows.begin(), rows.end());
  for (std::size_t group = 1; group <= kGroupCount && !remaining.empty(); ++group) {
    const std::size_t leader = remaining[random.draw_index(remaining.size())];
    const std::size_t member_count = std::erase_if(remaining, [&](std::size_t row) {
      const bool is_member = compute_squared_distance(points.get_row(row), points.get_row(leader)) <=
                             kMaxCoincidentDistance * costs[leader];
      if (is_member) groups[row] = static_cast<std::uint8_t>(group);
      return is_member;
    });
    if (member_count < kMinGroupSize) {
      for (const std::size_t row : rows) groups[row] = groups[row] == group ? 0 : groups[row];
    }
  }
}

}  // namespace coreset
