#include "algorithm/solver/solver_seeding.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <queue>
#include <utility>
#include <vector>

#include "algorithm/clusters/cluster_groups.h"
#include "algorithm/clusters/cluster_moments.h"
#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "kernels/distance.h"
#include "kernels/nearest/center_index.h"

namespace coreset {
namespace {

constexpr std::size_t kBlockRowCount = 4096;
// From this k on, seeding takes a quarter of the solver's time, and relocation repairs what fewer candidates lose. At
// k = 600 and 1,000, separated clusters would lose 0.2%.
constexpr std::size_t kMinLargeK = 2048;
// A round reads all rows, however few candidates it has. So at a large k, the first ones add this fraction of k.
constexpr std::size_t kMinGrowthDivisor = 32;

// A candidate would lower the cost of `row` to `cost`.
struct Improvement {
  std::uint32_t row;
  float cost;
};

// The nearest candidates that would lower a row's cost, and their costs.
struct RowImprovements {
  static constexpr std::size_t kMaxCount = 1 + std::tuple_size_v<Alternatives>;

  std::uint32_t count;
  std::array<std::uint32_t, kMaxCount> candidates;
  std::array<float, kMaxCount> costs;
};

class GreedySeeding {
 public:
  GreedySeeding(WeightedView rows, std::size_t k, RandomStream& random)
      : points_(rows.points), weights_(rows.weights), k_(k), random_(random), improvements_(points_.row_count) {
    assignment_.labels.assign(points_.row_count, 0);
    assignment_.costs.assign(points_.row_count, 1);
    center_rows_ = draw_rows(1);
    const Matrix center = points_.gather_rows(center_rows_);
    run_parallel_blocks(points_.row_count, kBlockRowCount, [&](std::size_t begin, std::size_t end) {
      Matrix buffer = points_.make_buffer();
      for (std::size_t row = begin; row < end; ++row)
        assignment_.costs[row] = compute_squared_distance(points_.read_row(row, buffer), center.get_row(0));
    });
  }

  void add_centers(std::size_t trial_count) {
    const bool is_large = k_ >= kMinLargeK;
    const std::size_t min_growth = is_large ? k_ / kMinGrowthDivisor : 1;
    while (center_rows_.size() < k_) {
      // Later rounds repair the choices of early ones, so the last rounds are the smallest relative to the total.
      const std::size_t center_count = center_rows_.size();
      const std::size_t growth = center_count * 4 < k_ ? std::max(center_count, min_growth) : (center_count + 2) / 3;
      const std::size_t quota = std::min(growth, k_ - center_count);
      const std::size_t extra_count = quota * (trial_count - 1);
      const std::vector<std::size_t> candidates = draw_rows(quota + (is_large ? (extra_count + 1) / 2 : extra_count));
      if (candidates.empty()) return;
      select_candidates(candidates, find_improvements(candidates), quota);
      if (center_rows_.size() == center_count) return;
    }
  }

  [[nodiscard]] Float64Matrix compute_means() const {
    const Float64Matrix centers = convert_matrix<double>(points_.gather_rows(center_rows_).get_view());
    return compute_cluster_moments(points_, weights_, assignment_, centers).means;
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

  // Returns each candidate's improvements.
  [[nodiscard]] Groups<Improvement> find_improvements(std::span<const std::size_t> candidates) {
    const CenterIndex index(points_.gather_rows(candidates), choose_search_accuracy(k_, points_.dimension));
    index.search_rows({.rows = points_}, [&](std::size_t row, const NearCenters& near_centers) {
      RowImprovements& found = improvements_[row];
      found.count = 0;
      const auto add_candidate = [&](std::uint32_t candidate, float cost) {
        if (cost >= assignment_.costs[row]) return false;
        found.candidates[found.count] = candidate;
        found.costs[found.count++] = cost;
        return true;
      };
      if (!add_candidate(near_centers.label, near_centers.cost)) return;
      const std::span<const float> values = points_.read_row(row);
      for (const std::uint32_t other : near_centers.alternatives) {
        if (other == kNoCenter || !add_candidate(other, index.get_centers().compute_cost(values, other))) return;
      }
    });
    return {candidates.size(), points_.row_count, kBlockRowCount,
            [&](std::size_t begin, std::size_t end, const auto& emit) {
              for (auto row = static_cast<std::uint32_t>(begin); row < end; ++row) {
                const RowImprovements& found = improvements_[row];
                for (std::size_t rank = 0; rank < found.count; ++rank)
                  emit(found.candidates[rank], Improvement{row, found.costs[rank]});
              }
            }};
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

  RowView points_;
  std::span<const double> weights_;
  std::size_t k_;
  RandomStream& random_;
  Buffer<RowImprovements> improvements_;
  std::vector<std::size_t> center_rows_;
  Assignment assignment_;
  double total_cost_ = 0;
};

}  // namespace

Float64Matrix seed_centers_greedily(WeightedView rows, std::size_t k, std::size_t trial_count, RandomStream& random) {
  GreedySeeding seeding(rows, k, random);
  seeding.add_centers(trial_count);
  return seeding.compute_means();
}

}  // namespace coreset
