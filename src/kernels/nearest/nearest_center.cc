#include "kernels/nearest/nearest_center.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/matrix_operations.h"
#include "base/parallel.h"
#include "kernels/distance_lanes.h"
#include "kernels/nearest/nearest_so_far.h"

namespace coreset {
namespace {

// A scan of all rows waits for this many far centers. Reading and quantizing a row takes as long as a third of them.
constexpr std::size_t kMinScannedCenterCount = 1024;
// A center has moved far if its squared movement exceeds this fraction of its rows' mean cost, or of its squared
// distance to a neighbor.
constexpr double kFarMovement = 0.25;
// With fewer rows, hints save less time than listing the neighbors of the centers takes.
constexpr std::size_t kMinHintedRowsPerCenter = 24;
constexpr std::size_t kBlockRowCount = 512;
constexpr std::size_t kPrefetchRowCount = 3;
constexpr float kInfiniteCost = std::numeric_limits<float>::infinity();

// A row's label and alternatives.
using Candidates = std::array<std::uint32_t, 1 + std::tuple_size_v<Alternatives>>;

}  // namespace

// For each previous center, the other centers that have moved far into its cluster, as a linked list.
class NearestCenterTracker::Successors {
 public:
  Successors(const CenterIndex& previous, const CenterSet& centers, std::span<const std::uint32_t> far_centers)
      : first_(previous.get_centers().get_count(), kNoCenter), next_(centers.get_count(), kNoCenter) {
    const Assignment predecessors = previous.find_nearest(gather_rows(centers.get_origins(), far_centers));
    for (const auto [center, predecessor] : std::views::zip(far_centers, predecessors.labels)) {
      if (center != predecessor) next_[center] = std::exchange(first_[predecessor], center);
    }
  }

  // These return kNoCenter at the end of a list.
  [[nodiscard]] std::uint32_t get_first(std::uint32_t predecessor) const {
    return predecessor == kNoCenter ? kNoCenter : first_[predecessor];
  }
  [[nodiscard]] std::uint32_t get_next(std::uint32_t successor) const { return next_[successor]; }

 private:
  std::vector<std::uint32_t> first_;
  std::vector<std::uint32_t> next_;
};

Assignment find_nearest_centers(RowView points, CenterSet centers) {
  if (points.row_count == 0) return {};
  return CenterIndex(std::move(centers), SearchAccuracy::kExact, {.row_count = points.row_count}).find_nearest(points);
}

const Assignment& NearestCenterTracker::assign(CenterSet centers, std::span<const std::uint32_t> hints) {
  if (points_.row_count == 0) return assignment_;
  index_ = CenterIndex(std::move(centers), SearchAccuracy::kApproximate, {.row_count = points_.row_count});
  update_count_ = 0;
  assignment_.labels.resize(points_.row_count);
  assignment_.costs.resize(points_.row_count);
  alternatives_.resize(points_.row_count);
  second_costs_.resize(points_.row_count);
  search_all_rows(hints);
  return assignment_;
}

const Assignment& NearestCenterTracker::reassign(CenterSet centers) {
  if (!index_) return assign(std::move(centers));
  const CenterIndex previous = *index_;
  index_ = CenterIndex(std::move(centers), SearchAccuracy::kApproximate, {&previous, points_.row_count});
  return search_from_previous_labels(previous);
}

const Assignment& NearestCenterTracker::update(CenterSet centers) {
  if (!index_ || centers.get_dimension() != points_.dimension) return assign(std::move(centers));
  const std::size_t k = centers.get_count();
  const CenterIndex previous = *index_;
  const std::vector<Movement> movements = replace_centers(previous, std::move(centers));
  const auto list_centers = [&](const auto& is_listed) {
    return std::views::iota(0U, static_cast<std::uint32_t>(k)) | std::views::filter(is_listed) |
           std::ranges::to<std::vector>();
  };
  const std::size_t moved_count = k - std::ranges::count(std::span(movements).first(k), Movement::kNone);
  const bool have_few_moved = moved_count <= centers_per_row_;
  needs_scan_.resize(k);
  for (std::size_t center = 0; center < k; ++center) {
    if (movements[center] >= (have_few_moved ? Movement::kNear : Movement::kFar)) needs_scan_[center] = true;
  }
  const std::vector<std::uint32_t> scanned_centers =
      list_centers([&](std::uint32_t center) { return needs_scan_[center]; });
  if (2 * scanned_centers.size() >= k) return search_from_previous_labels(previous);

  const Successors successors(previous, index_->get_centers(),
                              list_centers([&](std::uint32_t center) { return movements[center] == Movement::kFar; }));
  if (row_order_.empty()) {
    row_order_.resize(points_.row_count);
    std::ranges::iota(row_order_, 0U);
    row_order_ = sort_by_label(row_order_, assignment_.labels, movements.size());
  }
  const std::size_t period = k / centers_per_row_ + 1;
  const std::size_t phase = have_few_moved ? period : update_count_++ % period;
  const std::vector<std::uint32_t> searched_rows = compare_candidates(movements, successors, period, phase);
  if (scanned_centers.size() >= (have_few_moved ? 1 : kMinScannedCenterCount)) {
    compare_centers(scanned_centers);
    needs_scan_.clear();
  }
  if (!searched_rows.empty()) search_rows(searched_rows, assignment_.labels);
  return assignment_;
}

const Assignment& NearestCenterTracker::search_from_previous_labels(const CenterIndex& previous) {
  const Assignment nearest = index_.value().find_nearest(previous.get_centers().get_origins());
  for (std::uint32_t& label : assignment_.labels) label = nearest.labels[label];
  search_all_rows(assignment_.labels);
  return assignment_;
}

void NearestCenterTracker::search_all_rows(std::span<const std::uint32_t> hints) {
  row_order_.clear();
  needs_scan_.clear();
  search_rows({}, hints);
}

void NearestCenterTracker::store_result(std::size_t row, const NearCenters& near_centers) {
  assignment_.labels[row] = near_centers.label;
  assignment_.costs[row] = near_centers.cost;
  alternatives_[row] = near_centers.alternatives;
  second_costs_[row] = kUnknownCost;
}

void NearestCenterTracker::search_rows(std::span<const std::uint32_t> row_indexes,
                                       std::span<const std::uint32_t> hints) {
  const std::size_t row_count = row_indexes.empty() ? points_.row_count : row_indexes.size();
  if (row_count < kMinHintedRowsPerCenter * index_.value().get_centers().get_count()) hints = {};
  index_.value().search_rows({points_, row_indexes, hints}, std::bind_front(&NearestCenterTracker::store_result, this));
}

std::vector<NearestCenterTracker::Movement> NearestCenterTracker::replace_centers(const CenterIndex& previous_index,
                                                                                  CenterSet new_centers) {
  const CenterSet& previous = previous_index.get_centers();
  std::vector<double> cost_sums(previous.get_count());
  std::vector<double> row_counts(previous.get_count());
  std::vector<std::uint32_t> neighbors(previous.get_count(), kNoCenter);
  // Both tasks are largely serial.
  run_parallel(2, [&](std::size_t task) {
    if (task == 0) {
      index_ = CenterIndex(std::move(new_centers), SearchAccuracy::kApproximate, {&previous_index, points_.row_count});
      return;
    }
    // About 32 rows per center are enough to estimate the mean costs.
    const std::size_t row_stride = std::max<std::size_t>(1, points_.row_count / (32 * previous.get_count()));
    for (std::size_t row = 0; row < points_.row_count; row += row_stride) {
      neighbors[assignment_.labels[row]] = get_second_center(row);
      cost_sums[assignment_.labels[row]] += assignment_.costs[row];
      row_counts[assignment_.labels[row]] += 1;
    }
  });
  const CenterSet& centers = index_.value().get_centers();
  std::vector<Movement> movements(std::max(centers.get_count(), previous.get_count()), Movement::kFar);
  run_parallel_blocks(
      std::min(centers.get_count(), previous.get_count()), 256, [&](std::size_t begin, std::size_t end) {
        for (std::size_t center = begin; center < end; ++center) {
          const double movement = centers.compute_movement(previous, center);
          if (movement == 0) movements[center] = Movement::kNone;
          if (movement == 0 || neighbors[center] == kNoCenter) continue;
          const double spacing = previous.compute_cost(previous.get_origins().get_row(neighbors[center]), center);
          if (movement < kFarMovement * std::min(spacing, cost_sums[center] / row_counts[center]))
            movements[center] = Movement::kNear;
        }
      });
  return movements;
}

std::vector<std::uint32_t> NearestCenterTracker::compare_candidates(std::span<const Movement> movements,
                                                                    const Successors& successors, std::size_t period,
                                                                    std::size_t phase) {
  const std::size_t k = index_.value().get_centers().get_count();
  const auto is_affected = [&](std::uint32_t center) {
    return center != kNoCenter && (movements[center] != Movement::kNone || successors.get_first(center) != kNoCenter);
  };
  std::vector<std::vector<std::uint32_t>> searched_rows((row_order_.size() + kBlockRowCount - 1) / kBlockRowCount);
  run_parallel_blocks(row_order_.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    std::vector<std::uint32_t>& searched = searched_rows[begin / kBlockRowCount];
    std::vector<std::uint32_t> affected_rows;
    for (const std::uint32_t row : std::span(row_order_).subspan(begin, end - begin)) {
      if (row % period == phase) {
        searched.push_back(row);
        // The search needs a valid hint, and a scan before it needs no second center.
        assignment_.labels[row] = std::min<std::size_t>(assignment_.labels[row], k - 1);
        second_costs_[row] = 0;
      } else if (is_affected(assignment_.labels[row]) || std::ranges::any_of(alternatives_[row], is_affected)) {
        affected_rows.push_back(row);
      }
    }
    Matrix buffer = points_.make_buffer();
    for (std::size_t index = 0; index < affected_rows.size(); ++index) {
      const std::uint32_t later_row = affected_rows[std::min(index + kPrefetchRowCount, affected_rows.size() - 1)];
      points_.prefetch_row(affected_rows, index + kPrefetchRowCount);
      __builtin_prefetch(&alternatives_[later_row]);
      __builtin_prefetch(&assignment_.costs[later_row]);
      __builtin_prefetch(&second_costs_[later_row]);
      const std::uint32_t row = affected_rows[index];
      const bool has_center_moved_far = movements[assignment_.labels[row]] == Movement::kFar;
      const float previous_cost = assignment_.costs[row];
      compare_row_candidates(row, points_.read_row(row, buffer), successors);
      if ((has_center_moved_far && assignment_.costs[row] > previous_cost) || get_second_center(row) == kNoCenter)
        searched.push_back(row);
    }
  });
  return searched_rows | std::views::join | std::ranges::to<std::vector>();
}

void NearestCenterTracker::compare_row_candidates(std::size_t row, std::span<const float> values,
                                                  const Successors& successors) {
  const CenterSet& centers = index_.value().get_centers();
  Candidates candidates{assignment_.labels[row]};
  std::ranges::copy(alternatives_[row], candidates.begin() + 1);
  // A loop without the insertions' branches overlaps the centers' cache misses.
  std::array<float, std::tuple_size_v<Candidates>> costs{};
  std::ranges::transform(candidates, costs.begin(), [&](std::uint32_t center) {
    return center < centers.get_count() ? centers.compute_cost(values, center) : kInfiniteCost;
  });
  NearestSoFar nearest;
  float lowest_cost = kInfiniteCost;
  float second_cost = kInfiniteCost;
  const auto add_center = [&](std::uint32_t center, float cost) {
    nearest.add_center(center, cost);
    second_cost = std::min(second_cost, std::max(lowest_cost, cost));
    lowest_cost = std::min(lowest_cost, cost);
  };
  for (const auto [center, cost] : std::views::zip(candidates, costs)) {
    if (center < centers.get_count()) add_center(center, cost);
  }
  for (const std::uint32_t candidate : candidates) {
    for (std::uint32_t center = successors.get_first(candidate); center != kNoCenter;
         center = successors.get_next(center)) {
      if (!nearest.has_center(center)) add_center(center, centers.compute_cost(values, center));
    }
  }
  if (nearest.get_label() == kNoCenter) add_center(0, centers.compute_cost(values, 0));
  store_result(row, nearest.get_result());
  second_costs_[row] = second_cost;
}

// Only the nearest of these centers can become a row's label or its second center.
void NearestCenterTracker::compare_centers(std::span<const std::uint32_t> center_indexes) {
  const CenterIndex subset(index_.value().get_centers().gather_centers(center_indexes), SearchAccuracy::kApproximate,
                           {&index_.value(), points_.row_count});
  subset.search_rows({.rows = points_, .needs_alternatives = false}, [&](std::size_t row, const NearCenters& nearest) {
    std::uint32_t center = center_indexes[nearest.label];
    Alternatives& alternatives = alternatives_[row];
    if (center == assignment_.labels[row] || std::ranges::contains(alternatives, center)) return;
    float cost = nearest.cost;
    if (cost < assignment_.costs[row]) {
      std::swap(center, assignment_.labels[row]);
      std::swap(cost, assignment_.costs[row]);
    } else if (alternatives[0] != kNoCenter && cost >= compute_second_cost(row)) {
      alternatives.back() = center;
      return;
    }
    std::shift_right(alternatives.begin(), alternatives.end(), 1);
    alternatives[0] = center;
    second_costs_[row] = cost;
  });
}

}  // namespace coreset
