#include "kernels/nearest/nearest_center.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <utility>

#include "base/parallel.h"
#include "kernels/distance_lanes.h"
#include "kernels/nearest/nearest_so_far.h"

namespace coreset {
namespace {

// Besides the alternatives and the far centers, update() compares each row with about this many centers on average.
constexpr std::size_t kScannedCenterCount = 512;
// A center has moved far if its squared movement exceeds this fraction of its rows' mean cost, or of its squared
// distance to a neighbor.
constexpr double kFarMovement = 0.25;
// With fewer rows, hints save less time than listing the neighbors of the centers takes.
constexpr std::size_t kMinHintedRowsPerCenter = 24;
constexpr std::size_t kBlockRowCount = 1024;
constexpr std::size_t kPrefetchRowCount = 3;

}  // namespace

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
  search_rows({}, hints);
  return assignment_;
}

const Assignment& NearestCenterTracker::reassign(CenterSet centers) {
  if (!index_) return assign(std::move(centers));
  const CenterIndex previous = *index_;
  index_ = CenterIndex(std::move(centers), SearchAccuracy::kApproximate, {&previous, points_.row_count});
  const Assignment successors = index_->find_nearest(previous.get_centers().get_origins());
  for (std::uint32_t& label : assignment_.labels) label = successors.labels[label];
  search_rows({}, assignment_.labels);
  return assignment_;
}

const Assignment& NearestCenterTracker::update(CenterSet centers) {
  if (!index_ || centers.get_dimension() != points_.dimension) return assign(std::move(centers));
  const std::size_t k = centers.get_count();
  const std::vector<Movement> movements = classify_movements(centers);
  const auto list_centers = [&](Movement min_movement) {
    std::vector<std::uint32_t> listed;
    for (std::uint32_t center = 0; center < k; ++center) {
      if (movements[center] >= min_movement) listed.push_back(center);
    }
    return listed;
  };
  std::vector<std::uint32_t> scanned_centers = list_centers(Movement::kNear);
  const bool have_few_moved = scanned_centers.size() <= kScannedCenterCount;
  if (!have_few_moved) scanned_centers = list_centers(Movement::kFar);
  if (2 * scanned_centers.size() >= k) return reassign(std::move(centers));

  index_ = CenterIndex(std::move(centers), SearchAccuracy::kApproximate, {&*index_, points_.row_count});
  const std::size_t period = k / kScannedCenterCount + 1;
  std::size_t next_searched_row = have_few_moved ? points_.row_count : update_count_++ % period;
  std::vector<std::uint32_t> searched_rows;
  std::vector<std::uint32_t> other_rows;
  other_rows.reserve(points_.row_count);
  for (std::uint32_t row = 0; row < points_.row_count; ++row) {
    const bool is_searched = row == next_searched_row || movements[assignment_.labels[row]] == Movement::kFar ||
                             (k < movements.size() && get_second_center(row) >= k);
    if (row == next_searched_row) next_searched_row += period;
    (is_searched ? searched_rows : other_rows).push_back(row);
  }
  compare_alternatives(sort_by_label(other_rows, assignment_.labels, k), movements);
  if (!scanned_centers.empty() && !other_rows.empty()) compare_centers(other_rows, scanned_centers);
  for (const std::uint32_t row : searched_rows) {
    std::uint32_t& hint = assignment_.labels[row];
    if (movements[hint] == Movement::kFar) hint = std::min<std::size_t>(get_second_center(row), k - 1);
  }
  if (!searched_rows.empty()) search_rows(searched_rows, assignment_.labels);
  return assignment_;
}

void NearestCenterTracker::store_result(std::size_t row, const NearCenters& near_centers) {
  assignment_.labels[row] = near_centers.label;
  assignment_.costs[row] = near_centers.cost;
  alternatives_[row] = near_centers.alternatives;
}

void NearestCenterTracker::search_rows(std::span<const std::uint32_t> row_indexes,
                                       std::span<const std::uint32_t> hints) {
  const std::size_t row_count = row_indexes.empty() ? points_.row_count : row_indexes.size();
  if (row_count < kMinHintedRowsPerCenter * index_.value().get_centers().get_count()) hints = {};
  index_.value().search_rows({points_, row_indexes, hints}, std::bind_front(&NearestCenterTracker::store_result, this));
}

std::vector<NearestCenterTracker::Movement> NearestCenterTracker::classify_movements(const CenterSet& centers) const {
  const CenterSet& previous = index_.value().get_centers();
  // About 32 rows per center are enough to estimate the mean costs.
  const std::size_t row_stride = std::max<std::size_t>(1, points_.row_count / (32 * previous.get_count()));
  std::vector<double> cost_sums(previous.get_count());
  std::vector<double> row_counts(previous.get_count());
  std::vector<std::uint32_t> neighbors(previous.get_count(), kNoCenter);
  for (std::size_t row = 0; row < points_.row_count; row += row_stride) {
    neighbors[assignment_.labels[row]] = get_second_center(row);
    cost_sums[assignment_.labels[row]] += assignment_.costs[row];
    row_counts[assignment_.labels[row]] += 1;
  }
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

void NearestCenterTracker::compare_alternatives(std::span<const std::uint32_t> rows,
                                                std::span<const Movement> movements) {
  const CenterSet& centers = index_.value().get_centers();
  const auto has_moved = [&](std::uint32_t center) {
    return center != kNoCenter && movements[center] != Movement::kNone;
  };
  run_parallel_blocks(rows.size(), kBlockRowCount, [&](std::size_t begin, std::size_t end) {
    Matrix buffer = points_.make_buffer();
    std::vector<std::uint32_t> affected_rows;
    std::ranges::copy_if(rows.subspan(begin, end - begin), std::back_inserter(affected_rows), [&](std::uint32_t row) {
      return has_moved(assignment_.labels[row]) || std::ranges::any_of(alternatives_[row], has_moved);
    });
    for (std::size_t index = 0; index < affected_rows.size(); ++index) {
      const std::uint32_t later_row = affected_rows[std::min(index + kPrefetchRowCount, affected_rows.size() - 1)];
      points_.prefetch_row(later_row);
      __builtin_prefetch(&alternatives_[later_row]);
      __builtin_prefetch(&assignment_.labels[later_row]);
      const std::uint32_t row = affected_rows[index];
      const std::span<const float> values = points_.read_row(row, buffer);
      NearestSoFar nearest;
      nearest.add_center(assignment_.labels[row], centers.compute_cost(values, assignment_.labels[row]));
      for (const std::uint32_t center : alternatives_[row]) {
        if (center < centers.get_count()) nearest.add_center(center, centers.compute_cost(values, center));
      }
      store_result(row, nearest.get_result());
    }
  });
}

// Only the nearest of these centers can become a row's label or its second center.
void NearestCenterTracker::compare_centers(std::span<const std::uint32_t> rows,
                                           std::span<const std::uint32_t> center_indexes) {
  const CenterSet& centers = index_.value().get_centers();
  const CenterIndex subset(centers.gather_centers(center_indexes), SearchAccuracy::kApproximate,
                           {&index_.value(), points_.row_count});
  subset.search_rows({.rows = points_, .row_indexes = rows, .needs_alternatives = false},
                     [&](std::size_t row, const NearCenters& nearest) {
                       std::uint32_t center = center_indexes[nearest.label];
                       Alternatives& alternatives = alternatives_[row];
                       if (center == assignment_.labels[row] || std::ranges::contains(alternatives, center)) return;
                       if (nearest.cost < assignment_.costs[row]) {
                         std::swap(center, assignment_.labels[row]);
                         assignment_.costs[row] = nearest.cost;
                       } else if (alternatives[0] != kNoCenter && nearest.cost >= compute_cost(row, alternatives[0])) {
                         alternatives.back() = center;
                         return;
                       }
                       std::shift_right(alternatives.begin(), alternatives.end(), 1);
                       alternatives[0] = center;
                     });
}

}  // namespace coreset
