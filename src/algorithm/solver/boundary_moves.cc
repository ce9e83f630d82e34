#include "algorithm/solver/boundary_moves.h"

#include <algorithm>
#include <cstdint>
#include <functional>
#include <ranges>
#include <vector>

#include "base/parallel.h"
#include "codec/ordered_sum.h"

namespace coreset {
namespace {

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
Move find_best_prefix(const Clustering& clustering, std::size_t source, std::span<const BoundaryRow> rows) {
  const auto [points, weights] = clustering.get_rows();
  const Float64Moments& moments = clustering.get_clusters();
  Move best{.source = source, .target = rows.front().neighbor};
  const std::span<const double> source_mean = moments.means.get_row(source);
  const std::span<const double> target_mean = moments.means.get_row(best.target);
  const double source_weight = moments.weights[source];
  const double target_weight = moments.weights[best.target];
  std::vector<double> sums(points.dimension);  // Of weighted differences from source_mean.
  double weight = 0;
  Matrix buffer = points.make_buffer();
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const std::span<const float> row = points.read_row(rows[index].row, buffer);
    const double row_weight = weights[rows[index].row];
    weight += row_weight;
    if (2 * weight > source_weight) break;
    for (std::size_t column = 0; column < row.size(); ++column)
      sums[column] += row_weight * (double{row[column]} - source_mean[column]);
    const auto compute_group_cost = [&](std::span<const double> mean) {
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

bool move_boundary_rows(const Clustering& clustering, Assignment& assignment) {
  const std::size_t k = clustering.get_cluster_count();
  if (k == 1) return false;
  const NearestCenterTracker& tracker = clustering.get_tracker();
  std::vector<std::vector<BoundaryRow>> boundaries(k);
  std::vector<Move> moves(k);
  run_parallel(k, [&](std::size_t cluster) {
    std::vector<BoundaryRow>& rows = boundaries[cluster];
    for (const std::size_t row : clustering.get_members(cluster)) {
      const float cost = tracker.compute_second_cost(row);
      if (cost <= kMaxCostRatio * assignment.costs[row])
        rows.push_back({tracker.get_second_center(row), cost - assignment.costs[row], row});
    }
    std::ranges::sort(rows);
    for (const auto group : rows | std::views::chunk_by([](const BoundaryRow& first, const BoundaryRow& second) {
                              return first.neighbor == second.neighbor;
                            })) {
      const Move move = find_best_prefix(clustering, cluster, group);
      if (move.gain > moves[cluster].gain) moves[cluster] = move;
    }
  });

  std::erase_if(moves,
                [&](const Move& move) { return move.gain <= kMinMoveGain * clustering.get_mean_cluster_cost(); });
  // The gains are exact if no cluster takes part in two moves.
  std::ranges::stable_sort(moves, std::greater(), &Move::gain);
  std::vector<bool> has_changed(k);
  for (const Move& move : moves) {
    if (has_changed[move.source] || has_changed[move.target]) continue;
    has_changed[move.source] = true;
    has_changed[move.target] = true;
    for (const BoundaryRow& row : move.rows) {
      assignment.labels[row.row] = row.neighbor;
      assignment.costs[row.row] += row.margin;
    }
  }
  return !moves.empty();
}

}  // namespace coreset
