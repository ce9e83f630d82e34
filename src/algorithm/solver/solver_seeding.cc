#include "algorithm/solver/solver_seeding.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <numeric>
#include <optional>
#include <queue>
#include <utility>
#include <vector>

#include "algorithm/clusters/cluster_groups.h"
#include "algorithm/clusters/cluster_moments.h"
#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "kernels/distance.h"
#include "kernels/nearest/nearest_scan.h"

namespace coreset {
namespace {

constexpr std::size_t kBlockRowCount = 4096;
// Bounds a round's memory. Exceeded when most candidates fall into one large cluster that has no center yet.
constexpr std::size_t kMaxImprovementsPerRow = 32;
// An estimate replaces the exact cost if its margin is below this fraction of the distance.
constexpr float kMaxRelativeMargin = 0.02F;

// A candidate would lower the cost of `row` to `cost`.
struct Improvement {
  std::uint32_t row;
  float cost;
};

struct BlockImprovements {
  MatrixView points;
  MatrixView candidates;
  std::vector<std::pair<std::uint32_t, Improvement>> entries;
};

class ImprovementVisitor {
 public:
  ImprovementVisitor(BlockImprovements& block, std::size_t row, float cost)
      : block_(&block), row_(static_cast<std::uint32_t>(row)), cost_(cost) {}

  [[nodiscard]] float get_radius(float margin) const {
    return get_cost_radius(cost_, block_->points.dimension) + margin;
  }

  bool visit(const ScanHit& hit) {
    const float min_distance = hit.margin / kMaxRelativeMargin;
    const bool needs_distance = hit.estimate <= min_distance * min_distance;
    const float cost =
        needs_distance ? compute_squared_distance(block_->points.get_row(row_), block_->candidates.get_row(hit.center))
                       : hit.estimate;
    if (cost < cost_) block_->entries.emplace_back(hit.center, Improvement{.row = row_, .cost = cost});
    return needs_distance;
  }

 private:
  BlockImprovements* block_;
  std::uint32_t row_;
  float cost_;
};

class GreedySeeding {
 public:
  GreedySeeding(const Int8Rows& rows, std::span<const double> weights, std::size_t k, RandomStream& random)
      : rows_(rows), points_(rows.get_values()), weights_(weights), k_(k), random_(random) {
    assignment_.labels.assign(points_.row_count, 0);
    assignment_.costs.assign(points_.row_count, 1);
    center_rows_ = draw_rows(1);
    run_parallel_blocks(points_.row_count, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
      for (std::size_t row = begin; row < end; ++row) {
        assignment_.costs[row] = compute_squared_distance(points_.get_row(row), points_.get_row(center_rows_[0]));
      }
    });
  }

  void add_centers(std::size_t trial_count) {
    while (center_rows_.size() < k_) {
      // Later rounds repair the choices of early ones, so the last rounds are the smallest relative to the total.
      const std::size_t center_count = center_rows_.size();
      const std::size_t growth = center_count * 4 < k_ ? center_count : (center_count + 2) / 3;
      std::size_t quota = std::min(growth, k_ - center_count);
      std::vector<std::size_t> candidates = draw_rows(quota * trial_count);
      if (candidates.empty()) return;
      std::optional<Groups<Improvement>> improvements = find_improvements(candidates);
      while (!improvements) {
        candidates.resize(candidates.size() / 4);
        quota = (quota + 3) / 4;
        improvements = find_improvements(candidates);
      }
      select_candidates(candidates, *improvements, quota);
      if (center_rows_.size() == center_count) return;
    }
  }

  [[nodiscard]] Matrix compute_means() const {
    return compute_cluster_moments(points_, weights_, assignment_, gather_rows(points_, center_rows_)).means;
  }

 private:
  // Sets total_cost_, and draws up to `count` distinct rows in proportion to their weighted cost, in random order.
  std::vector<std::size_t> draw_rows(std::size_t count) {
    const std::size_t block_count = (points_.row_count + kBlockRowCount - 1) / kBlockRowCount;
    std::vector<double> prefix_costs(block_count + 1);
    run_parallel_blocks(points_.row_count, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
      double sum = 0;
      for (std::size_t row = begin; row < end; ++row) sum += weights_[row] * assignment_.costs[row];
      prefix_costs[begin / kBlockRowCount + 1] = sum;
    });
    std::partial_sum(prefix_costs.begin(), prefix_costs.end(), prefix_costs.begin());
    total_cost_ = prefix_costs.back();
    if (total_cost_ == 0) return {};

    // One draw from each of `count` equal strata of the cumulative cost.
    std::vector<double> targets(count);
    for (std::size_t index = 0; index < count; ++index) {
      const double fraction = (static_cast<double>(index) + random_.draw_uniform()) / static_cast<double>(count);
      targets[index] = std::min(fraction * total_cost_, std::nextafter(total_cost_, 0.0));
    }
    std::vector<std::size_t> rows(count);
    run_parallel_blocks(points_.row_count, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
      const double prefix_cost = prefix_costs[begin / kBlockRowCount];
      auto index = static_cast<std::size_t>(std::ranges::lower_bound(targets, prefix_cost) - targets.begin());
      double sum = 0;
      for (std::size_t row = begin; row < end; ++row) {
        sum += weights_[row] * assignment_.costs[row];
        for (; index < count && targets[index] < prefix_cost + sum; ++index) rows[index] = row;
      }
    });
    rows.erase(std::ranges::unique(rows).begin(), rows.end());
    random_.shuffle(std::span(rows));
    return rows;
  }

  // Returns each candidate's improvements, or nothing if there are more than kMaxImprovementsPerRow per row.
  [[nodiscard]] std::optional<Groups<Improvement>> find_improvements(std::span<const std::size_t> candidates) const {
    const Matrix candidate_points = gather_rows(points_, candidates);
    const Int8Rows quantized_candidates(candidate_points, rows_);
    const CenterPanels panels(quantized_candidates);
    const std::size_t block_size = get_scan_row_count(points_.row_count);
    const std::size_t max_count = kMaxImprovementsPerRow * points_.row_count;
    std::vector<BlockImprovements> blocks((points_.row_count + block_size - 1) / block_size);
    std::atomic<std::size_t> total_count = 0;
    run_parallel_blocks(points_.row_count, block_size, [&](std::size_t begin, std::size_t end) {
      if (total_count > max_count) return;
      BlockImprovements block{.points = points_, .candidates = candidate_points};
      block.entries.reserve(4 * block_size);
      std::vector<ImprovementVisitor> visitors;
      visitors.reserve(end - begin);
      for (std::size_t row = begin; row < end; ++row) visitors.emplace_back(block, row, assignment_.costs[row]);
      RowScan<ImprovementVisitor>(rows_, list_rows(begin, end), visitors).add_all_rows().scan_panels(panels);
      total_count += block.entries.size();
      blocks[begin / block_size] = std::move(block);
    });
    if (total_count > max_count) return std::nullopt;
    return Groups<Improvement>(candidates.size(), blocks.size(), 8,
                               [&](std::size_t begin, std::size_t end, const auto& emit) {
                                 for (const BlockImprovements& block : std::span(blocks).subspan(begin, end - begin)) {
                                   for (const auto& [candidate, improvement] : block.entries)
                                     emit(candidate, improvement);
                                 }
                               });
  }

  [[nodiscard]] double compute_gain(std::span<const Improvement> improvements) const {
    double gain = 0;
    for (const auto& [row, cost] : improvements) {
      const float previous_cost = assignment_.costs[row];
      gain += weights_[row] * (previous_cost - std::min(previous_cost, cost));
    }
    return gain;
  }

  // Lazy greedy selection: gains only fall, so a stale gain is an upper bound.
  void select_candidates(std::span<const std::size_t> candidates, const Groups<Improvement>& improvements,
                         std::size_t quota) {
    std::vector<std::pair<double, std::size_t>> gains(candidates.size());
    run_parallel(candidates.size(),
                 [&](std::size_t index) { gains[index] = {compute_gain(improvements.get_items(index)), index}; });
    std::priority_queue queue(std::less{}, std::move(gains));
    double remaining_cost = total_cost_;
    while (quota > 0 && !queue.empty()) {
      const std::size_t index = queue.top().second;
      queue.pop();
      const double gain = compute_gain(improvements.get_items(index));
      if (gain == 0) continue;
      if (!queue.empty() && gain < queue.top().first) {
        queue.emplace(gain, index);
        continue;
      }
      // Once most of the cost that the candidates were drawn from is gone, a new draw finds better ones.
      if (remaining_cost < total_cost_ / 2 && gain * static_cast<double>(k_) < remaining_cost) return;
      const auto label = static_cast<std::uint32_t>(center_rows_.size());
      for (const auto& [row, cost] : improvements.get_items(index)) {
        assignment_.labels[row] = cost < assignment_.costs[row] ? label : assignment_.labels[row];
        assignment_.costs[row] = std::min(cost, assignment_.costs[row]);
      }
      center_rows_.push_back(candidates[index]);
      remaining_cost -= gain;
      --quota;
    }
  }

  const Int8Rows& rows_;
  MatrixView points_;
  std::span<const double> weights_;
  std::size_t k_;
  RandomStream& random_;
  std::vector<std::size_t> center_rows_;
  Assignment assignment_;  // With estimated costs.
  double total_cost_ = 0;
};

}  // namespace

Matrix seed_centers_greedily(const Int8Rows& rows, std::span<const double> weights, std::size_t k,
                             std::size_t trial_count, RandomStream& random) {
  GreedySeeding seeding(rows, weights, k, random);
  seeding.add_centers(trial_count);
  return seeding.compute_means();
}

}  // namespace coreset
