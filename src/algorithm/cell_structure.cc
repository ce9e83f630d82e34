#include "algorithm/cell_structure.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "base/parallel.h"
#include "kernels/distance.h"

namespace coreset {
namespace {

constexpr std::size_t kMinRowCount = 12;
constexpr int kTrialCount = 192;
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
constexpr std::size_t kKurtosisRowCount = 48;
constexpr double kMaxExcessKurtosis = 1;
// Rows with heavy-tailed cosines are sampled like a cell of about 30 directions.
constexpr double kHeavyTailConcentration = 0.035;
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

// The cosine between the residuals of two rows, which is the share of cost that they have in common.
double compute_cosine(MatrixView points, std::span<const float> costs, std::size_t left, std::size_t right) {
  const double distance = compute_squared_distance(points.get_row(left), points.get_row(right));
  const double norms = std::sqrt(double{costs[left]} * costs[right]);
  return norms > 0 ? (double{costs[left]} + costs[right] - distance) / (2 * norms) : 0;
}

// Returns the kurtosis of the cosines between `rows`, less the most that Gaussian rows of this `concentration` have.
// It is positive if rows are sparse in any basis: most pairs then have nothing in common, and a few have much.
double compute_excess_kurtosis(MatrixView points, std::span<const float> costs, std::span<const std::size_t> rows,
                               double concentration) {
  std::vector<double> cosines;
  for (std::size_t left = 0; left < rows.size(); ++left) {
    for (const std::size_t right : rows.first(left))
      cosines.push_back(compute_cosine(points, costs, rows[left], right));
  }
  const auto count = static_cast<double>(cosines.size());
  const double mean = std::accumulate(cosines.begin(), cosines.end(), 0.0) / count;
  std::vector<float> deviations(cosines.size());
  std::ranges::transform(cosines, deviations.begin(), [&](double cosine) { return static_cast<float>(cosine - mean); });
  const double anisotropic_share = std::max(0.0, 1 - 1 / (concentration * static_cast<double>(points.dimension)));
  return count * compute_peakedness(deviations) - 3 - 6 * anisotropic_share * anisotropic_share;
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
  CellStructure structure{.concentration = 0};
  double peakedness = 0;
  for (int trial = 0; trial < kTrialCount; ++trial) {
    for (std::size_t index = 0; index < 4; ++index)
      std::swap(order[index], order[index + random.draw_index(order.size() - index)]);
    const auto get_row = [&](std::size_t index) { return points.get_row(order[index]); };
    double norms = 1;
    for (const std::size_t first : {0, 2}) {
      const double distance = compute_squared_distance(get_row(first), get_row(first + 1));
      if (distance < kMaxCoincidentDistance * costs[order[first]]) structure.coincidence += 0.5 / kTrialCount;
      norms *= distance;
    }
    std::ranges::transform(get_row(2), get_row(3), difference.begin(), std::minus());
    const double product = compute_centered_product(get_row(0), get_row(1), difference);
    structure.concentration += (norms > 0 ? product * product / norms : 1) / kTrialCount;
    peakedness += compute_peakedness(difference) / kTrialCount;
  }
  random.shuffle(std::span(order));
  const double kurtosis = compute_excess_kurtosis(
      points, costs, std::span(order).first(std::min(kKurtosisRowCount, order.size())), structure.concentration);
  // Dense rows have a peakedness of about three times their concentration, or a little more.
  const double sparsity = peakedness - 3 * structure.concentration - 2 / static_cast<double>(points.dimension);
  structure.concentration = std::max({structure.concentration, kSparsityFactor * sparsity,
                                      kurtosis > kMaxExcessKurtosis ? kHeavyTailConcentration : 0});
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
