#include "algorithm/balanced_sampling.h"

#include <algorithm>
#include <cmath>

#include "algorithm/cluster_groups.h"
#include "algorithm/random_step.h"
#include "algorithm/sensitivity.h"
#include "base/random.h"
#include "kernels/distance.h"

namespace coreset {
namespace {

// Orders `rows` by recursive median splits along directions of high variance, so that neighbors in the order are near.
void order_by_locality(MatrixView points, std::span<std::size_t> rows, RandomStream& random,
                       std::vector<float>& direction, std::vector<std::pair<float, std::size_t>>& keys) {
  if (rows.size() <= 2) return;
  const std::span<const float> origin = points.get_row(rows[random.draw_index(rows.size())]);
  const std::size_t far_row = std::ranges::max(
      rows, {}, [&](std::size_t row) { return compute_squared_distance(points.get_row(row), origin); });
  std::ranges::transform(points.get_row(far_row), origin, direction.begin(), std::minus());
  keys.clear();
  for (const std::size_t row : rows)
    keys.emplace_back(compute_centered_product(points.get_row(row), origin, direction), row);
  for (int iteration = 0; iteration < 1; ++iteration) {
    std::ranges::sort(keys);
    std::ranges::fill(direction, 0);
    for (std::size_t index = 0; index < rows.size() / 2; ++index) {
      const auto low = points.get_row(keys[index].second), high = points.get_row(keys[rows.size() - 1 - index].second);
      for (std::size_t c = 0; c < direction.size(); ++c) direction[c] += high[c] - low[c];
    }
    for (auto& [key, row] : keys) key = compute_centered_product(points.get_row(row), origin, direction);
  }
  std::ranges::sort(keys);
  std::ranges::transform(keys, rows.begin(), &std::pair<float, std::size_t>::second);
  order_by_locality(points, rows.first(rows.size() / 2), random, direction, keys);
  order_by_locality(points, rows.subspan(rows.size() / 2), random, direction, keys);
}

}  // namespace

std::vector<std::size_t> sample_balanced(MatrixView points, std::span<const double> weights,
                                         std::span<const double> probabilities, const Assignment& assignment,
                                         std::size_t label_count, std::uint64_t seed) {
  ClusterRows groups = group_rows_by_label(assignment.labels, label_count);
  std::vector<double> masses(probabilities.begin(), probabilities.end());
  run_parallel(label_count, [&](std::size_t label) {
    const std::span<std::size_t> rows = groups.get_mutable_items(label);
    RandomStream random{seed, kSampleCoreset, label};
    std::vector<float> direction(points.dimension);
    std::vector<std::pair<float, std::size_t>> keys;
    order_by_locality(points, rows, random, direction, keys);
    if (rows.empty()) return;
    std::vector<double> mean(points.dimension), imbalance(points.dimension), difference(points.dimension);
    for (const std::size_t row : rows)
      for (std::size_t c = 0; c < mean.size(); ++c) mean[c] += points.get_row(row)[c] / double(rows.size());
    std::size_t pivot = SIZE_MAX;
    for (const std::size_t row : rows) {
      if (masses[row] >= 1) continue;
      if (pivot == SIZE_MAX) {
        pivot = row;
        continue;
      }
      double product = 0, norm = 0;
      for (std::size_t c = 0; c < mean.size(); ++c) {
        difference[c] =
            weights[pivot] * (points.get_row(pivot)[c] - mean[c]) - weights[row] * (points.get_row(row)[c] - mean[c]);
        product += difference[c] * imbalance[c];
        norm += difference[c] * difference[c];
      }
      const double up = std::min(1 - masses[pivot], masses[row]), down = std::min(masses[pivot], 1 - masses[row]);
      double q = down / (up + down);
      if (norm > 0) q -= std::min(q, 1 - q) * std::clamp(10 * product / norm, -1.0, 1.0);
      const double step = random.draw_uniform() < q ? up : -down;
      masses[pivot] += step;
      masses[row] -= step;
      for (std::size_t c = 0; c < mean.size(); ++c) imbalance[c] = imbalance[c] + step * difference[c];
      for (auto r : {pivot, row}) masses[r] = masses[r] < 1e-9 ? 0 : masses[r] > 1 - 1e-9 ? 1 : masses[r];
      if (masses[pivot] == 0 || masses[pivot] == 1) pivot = masses[row] == 0 || masses[row] == 1 ? SIZE_MAX : row;
    }
  });
  RandomStream random{seed, kSampleCoreset};
  return sample_systematically(groups.get_all_items(), masses, random);
}

}  // namespace coreset
