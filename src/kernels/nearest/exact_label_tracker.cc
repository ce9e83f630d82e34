#include "kernels/nearest/exact_label_tracker.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/error.h"
#include "base/parallel.h"
#include "kernels/nearest/movement_bounds.h"

namespace coreset {
namespace {

// Limits a bound to this multiple of the row's cost. Higher bounds let more rows ignore a movement, but make a search
// evaluate more centers (journal 1741).
constexpr float kBoundFactor = 2.25F;
constexpr std::size_t kBlockSize = 32768;

// Returns the indexes below `count` for which select(index) is true, in ascending order. Parallel.
template <typename Select>
std::vector<std::uint32_t> list_indexes(std::size_t count, const Select& select) {
  std::vector<std::vector<std::uint32_t>> blocks(count / kBlockSize + 1);
  run_parallel_blocks(count, kBlockSize, [&](std::size_t begin, std::size_t end) {
    std::vector<std::uint32_t> indexes;
    for (std::uint32_t index = begin; index < end; ++index) {
      if (select(index)) indexes.push_back(index);
    }
    blocks[begin / kBlockSize] = std::move(indexes);
  });
  std::vector<std::uint32_t> indexes;
  indexes.reserve(std::ranges::fold_left(blocks | std::views::transform(std::ranges::size), 0UZ, std::plus()));
  for (const std::vector<std::uint32_t>& block : blocks) indexes.append_range(block);
  return indexes;
}

std::vector<std::uint32_t> list_changed_centers(std::span<const std::uint8_t> is_changed) {
  return list_indexes(is_changed.size(), [&](std::size_t center) { return is_changed[center] != 0; });
}

}  // namespace

const Assignment& ExactLabelTracker::assign(CenterSet centers, std::span<const SavedLabels> saved) {
  set_centers(std::move(centers));
  assignment_.labels.assign(points_.row_count, kNoCenter);
  assignment_.costs.resize(points_.row_count);
  other_costs_.resize(points_.row_count);
  std::vector<std::uint8_t> is_changed(checksums_.size());
  std::vector<SavedLabels> useful;
  for (const SavedLabels& range : saved) {
    const std::size_t count = range.labels.size();
    check_argument(range.first_row + count <= points_.row_count && range.costs.size() == count &&
                       range.other_costs.size() == count,
                   "cannot restore label_count={} with cost_count={} and bound_count={} at first_row={} of {}", count,
                   range.costs.size(), range.other_costs.size(), range.first_row, points_.row_count);
    if (mark_changed_centers(range.center_checksums, is_changed)) useful.push_back(range);
  }
  run_parallel(useful.size(), [&](std::size_t index) {
    const SavedLabels& range = useful[index];
    std::ranges::copy(range.labels, assignment_.labels.data() + range.first_row);
    std::ranges::copy(range.costs, assignment_.costs.data() + range.first_row);
    std::ranges::copy(range.other_costs, other_costs_.data() + range.first_row);
  });
  relabel_rows(list_indexes(points_.row_count, [&](std::size_t row) { return assignment_.labels[row] != kNoCenter; }),
               is_changed);
  return assignment_;
}

const Assignment& ExactLabelTracker::update(CenterSet centers) {
  const CenterSet previous = std::move(centers_);
  const std::vector<std::uint64_t> previous_checksums = std::move(checksums_);
  set_centers(std::move(centers));
  std::vector<std::uint8_t> is_changed(checksums_.size());
  if (!mark_changed_centers(previous_checksums, is_changed)) return assign(centers_);
  const MovementBounds bounds(previous, centers_, list_changed_centers(is_changed));
  const auto needs_scan = [&](std::size_t row) {
    const std::uint32_t label = assignment_.labels[row];
    if (label >= is_changed.size() || is_changed[label] != 0) return true;
    const float bound = bounds.bound_other_cost(label, assignment_.costs[row], other_costs_[row]);
    if (bound <= assignment_.costs[row]) return true;
    other_costs_[row] = bound;
    return false;
  };
  relabel_rows(list_indexes(points_.row_count, needs_scan), is_changed);
  return assignment_;
}

SavedLabels ExactLabelTracker::get_saved_labels(std::size_t begin, std::size_t end) const {
  return {.first_row = begin,
          .center_checksums = checksums_,
          .labels = std::span(assignment_.labels).subspan(begin, end - begin),
          .costs = std::span(assignment_.costs).subspan(begin, end - begin),
          .other_costs = std::span(other_costs_).subspan(begin, end - begin)};
}

void ExactLabelTracker::set_centers(CenterSet centers) {
  check_argument(centers.get_count() > 0 && (centers.get_dimension() == points_.dimension || points_.row_count == 0),
                 "cannot label rows: center_count={} and dimension={}, expected at least 1 center of dimension={}",
                 centers.get_count(), centers.get_dimension(), points_.dimension);
  centers_ = std::move(centers);
  checksums_.resize(centers_.get_count());
  run_parallel_blocks(checksums_.size(), 1024, [&](std::size_t begin, std::size_t end) {
    for (std::size_t center = begin; center < end; ++center)
      checksums_[center] = centers_.compute_center_checksum(center);
  });
}

bool ExactLabelTracker::mark_changed_centers(std::span<const std::uint64_t> previous_checksums,
                                             std::vector<std::uint8_t>& is_changed) const {
  const std::vector<std::uint32_t> changed = list_indexes(checksums_.size(), [&](std::size_t center) {
    return center >= previous_checksums.size() || previous_checksums[center] != checksums_[center];
  });
  if (2 * changed.size() > checksums_.size()) return false;
  for (const std::uint32_t center : changed) is_changed[center] = 1;
  return true;
}

void ExactLabelTracker::relabel_rows(std::span<const std::uint32_t> rows, std::span<const std::uint8_t> is_changed) {
  const std::vector<std::uint32_t> changed = list_changed_centers(is_changed);
  work_ = {.changed_center_count = changed.size(), .scanned_row_count = changed.empty() ? 0 : rows.size()};
  if (work_.scanned_row_count > 0) {
    const CenterIndex index(centers_.gather_centers(changed), SearchAccuracy::kExact, {.row_count = rows.size()});
    index.search_rows({.rows = points_,
                       .row_indexes = rows,
                       .needs_alternatives = false,
                       .bound_factor = kBoundFactor,
                       .max_costs = other_costs_},
                      [&](std::size_t row, NearCenters nearest) {
                        if (nearest.label != kNoCenter) nearest.label = changed[nearest.label];
                        const std::uint32_t label = assignment_.labels[row];
                        merge_result(row, nearest, label >= is_changed.size() || is_changed[label] != 0);
                      });
  }
  const std::vector<std::uint32_t> unlabeled_rows =
      list_indexes(points_.row_count, [&](std::size_t row) { return assignment_.labels[row] >= is_changed.size(); });
  work_.searched_row_count = unlabeled_rows.size();
  if (unlabeled_rows.empty()) return;
  const CenterIndex index(centers_, SearchAccuracy::kExact, {.row_count = unlabeled_rows.size()});
  index.search_rows(
      {.rows = points_, .row_indexes = unlabeled_rows, .needs_alternatives = false, .bound_factor = kBoundFactor},
      [&](std::size_t row, const NearCenters& nearest) {
        assignment_.labels[row] = nearest.label;
        assignment_.costs[row] = nearest.cost;
        other_costs_[row] = nearest.other_cost;
      });
}

// `changed` is the nearest of the changed centers. No unchanged center precedes the row's previous cost and label.
void ExactLabelTracker::merge_result(std::size_t row, const NearCenters& changed, bool is_label_changed) {
  std::uint32_t& label = assignment_.labels[row];
  float& cost = assignment_.costs[row];
  float& other_cost = other_costs_[row];
  const bool is_nearer = std::tie(changed.cost, changed.label) <= std::tie(cost, label);
  if (!is_label_changed) {
    other_cost = std::min(other_cost, std::max(cost, changed.cost));
  } else if (!is_nearer && changed.cost >= other_cost) {
    label = kNoCenter;
    return;
  }
  other_cost = std::min(other_cost, changed.other_cost);
  if (is_nearer || is_label_changed) std::tie(cost, label) = std::tie(changed.cost, changed.label);
}

}  // namespace coreset
