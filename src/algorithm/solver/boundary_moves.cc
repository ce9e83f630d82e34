#include "algorithm/solver/boundary_moves.h"

#include <algorithm>
#include <cstdint>
#include <functional>
#include <ranges>
#include <vector>

#include "algorithm/clusters/cluster_groups.h"
#include "algorithm/clusters/cluster_moments.h"
#include "base/parallel.h"
#include "codec/ordered_sum.h"
#include "kernels/distance.h"
#include "kernels/nearest/nearest_center.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxRoundCount = 8;
// A move must gain this fraction of the mean cluster cost.
constexpr double kMinMoveGain = 0.03;
// A row is on the boundary if its cost at the neighbor is at most this multiple of its own.
constexpr float kMaxCostRatio = 2;

struct BoundaryRow {
  std::uint32_t neighbor;  // The second nearest center.
  float margin;            // The cost there, less the cost at the nearest.
  std::size_t row;

  auto operator<=>(const BoundaryRow&) const = default;
};

struct Move {
  double gain = 0;
  std::size_t source = 0;
  std::size_t target = 0;
  std::span<const BoundaryRow> rows;
};

// Returns the best move of a prefix of `rows`, which have one neighbor and ascending margins.
Move find_best_prefix(MatrixView points, std::span<const double> weights, const ClusterMoments& moments,
                      std::size_t source, std::span<const BoundaryRow> rows) {
  Move best{.source = source, .target = rows.front().neighbor};
  const std::span<const float> source_mean = moments.means.get_row(source);
  const std::span<const float> target_mean = moments.means.get_row(best.target);
  const double source_weight = moments.weights[source];
  const double target_weight = moments.weights[best.target];
  std::vector<double> sums(points.dimension);  // Of weighted differences from source_mean.
  double weight = 0;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const std::span<const float> row = points.get_row(rows[index].row);
    const double row_weight = weights[rows[index].row];
    weight += row_weight;
    if (2 * weight > source_weight) break;
    for (std::size_t column = 0; column < row.size(); ++column)
      sums[column] += row_weight * (double{row[column]} - source_mean[column]);
    const auto compute_group_cost = [&](std::span<const float> mean) {
      return sum_terms(mean.size(),
                       [&](std::size_t column) {
                         const double difference = sums[column] + weight * (double{source_mean[column]} - mean[column]);
                         return difference * difference;
                       }) /
             weight;
    };
    const double gain = compute_group_cost(source_mean) * source_weight / (source_weight - weight) -
                        compute_group_cost(target_mean) * target_weight / (target_weight + weight);
    if (gain <= best.gain) continue;
    best.gain = gain;
    best.rows = rows.first(index + 1);
  }
  return best;
}

}  // namespace

ClusterMoments move_boundaries(MatrixView points, std::span<const double> weights, ClusterMoments solution) {
  const std::size_t k = solution.means.get_row_count();
  Matrix centers = solution.means;
  NearestCenterTracker tracker(points);
  for (std::size_t round = 0; round < kMaxRoundCount; ++round) {
    Assignment assignment = tracker.update(centers);
    const ClusterMoments moments = compute_cluster_moments(points, weights, assignment, centers);
    if (round > 0) {
      std::vector<double> costs = compute_scatters(moments, centers);
      if (sum_values(costs) >= sum_values(solution.costs)) break;
      solution = {moments.weights, moments.means, std::move(costs)};
    }
    const ClusterRows clusters = group_rows_by_label(assignment.labels, k);
    std::vector<std::vector<BoundaryRow>> boundaries(k);
    std::vector<Move> moves(k);
    run_parallel(k, [&](std::size_t cluster) {
      std::vector<BoundaryRow>& rows = boundaries[cluster];
      for (const std::size_t row : clusters.get_items(cluster)) {
        const std::uint32_t neighbor = tracker.get_second_center(row);
        if (neighbor == NearestCenterTracker::kNoCenter) continue;
        const float cost = compute_squared_distance(points.get_row(row), centers.get_row(neighbor));
        if (cost <= kMaxCostRatio * assignment.costs[row])
          rows.push_back({neighbor, cost - assignment.costs[row], row});
      }
      std::ranges::sort(rows);
      for (const auto group : rows | std::views::chunk_by([](const BoundaryRow& first, const BoundaryRow& second) {
                                return first.neighbor == second.neighbor;
                              })) {
        const Move move = find_best_prefix(points, weights, moments, cluster, group);
        if (move.gain > moves[cluster].gain) moves[cluster] = move;
      }
    });

    const double cost = sum_values(moments.costs);
    std::erase_if(moves, [&](const Move& move) { return move.gain * static_cast<double>(k) <= kMinMoveGain * cost; });
    if (moves.empty()) break;
    // The gains are exact if no cluster takes part in two moves.
    std::ranges::stable_sort(moves, std::greater(), &Move::gain);
    std::vector<bool> has_changed(k);
    for (const Move& move : moves) {
      if (has_changed[move.source] || has_changed[move.target]) continue;
      has_changed[move.source] = true;
      has_changed[move.target] = true;
      for (const BoundaryRow& row : move.rows) assignment.labels[row.row] = row.neighbor;
    }
    centers = compute_cluster_moments(points, weights, assignment, centers).means;
  }
  return solution;
}

}  // namespace coreset
