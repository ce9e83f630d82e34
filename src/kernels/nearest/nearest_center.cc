#include "kernels/nearest/nearest_center.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

#include "base/error.h"
#include "base/parallel.h"
#include "kernels/distance.h"
#include "kernels/distance_lanes.h"
#include "kernels/nearest/nearest_pivot_search.h"
#include "kernels/nearest/nearest_prefix_search.h"
#include "kernels/nearest/nearest_scan.h"
#include "kernels/nearest/nearest_visitors.h"

namespace coreset {
namespace {

constexpr std::uint32_t kNoCenter = NearestCenterTracker::kNoCenter;

// update() compares all rows with one in this many centers,
constexpr std::size_t kRescanDivisor = 8;
// and with every center whose squared movement exceeds this fraction of its rows' mean cost.
constexpr float kFarMovement = 0.25F;

// A prefix search costs about this percentage of a full scan.
constexpr std::size_t kPrefixCostPercent = 40;

// Calls start(row, visitor) for each row of a block, then search(row_indexes, visitors), then finish(row, visitor).
template <typename Start, typename Search, typename Finish>
void search_blocks(MatrixView points, MatrixView centers, const Start& start, const Search& search,
                   const Finish& finish) {
  run_parallel_blocks(points.row_count, get_scan_row_count(points.row_count), [&](std::size_t begin, std::size_t end) {
    std::vector<CandidateVisitor> visitors;
    visitors.reserve(end - begin);
    for (std::size_t row = begin; row < end; ++row)
      start(row, visitors.emplace_back(points.get_row(row), centers.data));
    search(list_rows(begin, end), std::span(visitors));
    for (std::size_t row = begin; row < end; ++row) finish(row, visitors[row - begin]);
  });
}

}  // namespace

const Assignment& NearestCenterTracker::assign(MatrixView centers) {
  return search_all_centers(centers, /*uses_pivots=*/false);
}

const Assignment& NearestCenterTracker::reassign(MatrixView centers) {
  return search_all_centers(centers, previous_centers_.get_row_count() > 0 &&
                                         is_pivot_search_worthwhile(rows_.get_values(), centers.row_count));
}

const Assignment& NearestCenterTracker::search_all_centers(MatrixView centers, bool uses_pivots) {
  const MatrixView points = rows_.get_values();
  if (points.row_count == 0) return assignment_;
  check_centers(points, centers);
  assignment_.labels.resize(points.row_count);
  assignment_.costs.resize(points.row_count);
  candidates_.resize(points.row_count);
  const Int8Rows quantized_centers(centers, rows_);
  const CenterPanels panels(quantized_centers);
  const PrefixSearch prefix_search(rows_, panels);
  const auto search = std::bind_front(&PrefixSearch::search_rows, &prefix_search);
  const auto finish = std::bind_front(&NearestCenterTracker::store_result, this);
  if (uses_pivots) {
    const Assignment successors = find_nearest_centers(previous_centers_, centers);
    for (std::uint32_t& label : assignment_.labels) label = successors.labels[label];
    run_pivot_search(
        {.rows = rows_,
         .panels = panels,
         .pivots = assignment_.labels,
         .start = [&](std::size_t row,
                      CandidateVisitor& visitor) { return visitor.evaluate_center(assignment_.labels[row]); },
         .fall_back = search,
         .fallback_panel_count =
             panels.get_panels().size() * (prefix_search.uses_prefix() ? kPrefixCostPercent : 100) / 100,
         .finish = finish});
  } else {
    search_blocks(points, centers, [](std::size_t /*row*/, CandidateVisitor& /*visitor*/) {}, search, finish);
  }
  previous_centers_ = Matrix(centers);
  scanned_centers_ = Matrix(centers);
  return assignment_;
}

const Assignment& NearestCenterTracker::update(MatrixView centers) {
  const MatrixView points = rows_.get_values();
  if (points.row_count == 0 || centers.row_count != previous_centers_.get_row_count()) return assign(centers);
  check_centers(points, centers);
  std::vector<std::uint8_t> has_moved(centers.row_count);
  run_parallel_blocks(centers.row_count, 256, [&](std::size_t begin, std::size_t end) {
    for (std::size_t center = begin; center < end; ++center) {
      has_moved[center] = std::ranges::equal(centers.get_row(center), previous_centers_.get_row(center)) ? 0 : 1;
      std::ranges::copy(centers.get_row(center), previous_centers_.get_row(center).begin());
    }
  });
  const Int8Rows quantized_centers(centers, rows_);
  const CenterPanels moved_panels(quantized_centers,
                                  order_far_centers_last(quantized_centers, select_moved_centers(centers)));
  const auto visit_candidates = [&](std::size_t row, CandidateVisitor& visitor) {
    const std::uint32_t label = assignment_.labels[row];
    if (has_moved[label] != 0) {
      prefetch_values(points.get_row(std::min(row + 2, points.row_count - 1)));
      visitor.evaluate_center(label);
    } else {
      visitor.offer_center(label, assignment_.costs[row]);
    }
    for (const std::uint32_t center : candidates_[row]) {
      if (center == label || center == kNoCenter) continue;
      visitor.visit(estimate_hit(rows_, row, quantized_centers, center));
    }
  };
  const auto scan_moved_centers = [&](std::span<const std::size_t> row_indexes, std::span<CandidateVisitor> visitors) {
    RowScan(rows_, row_indexes, visitors).add_all_rows().scan_panels(moved_panels);
  };
  search_blocks(points, centers, visit_candidates, scan_moved_centers,
                std::bind_front(&NearestCenterTracker::store_result, this));
  return assignment_;
}

void NearestCenterTracker::store_result(std::size_t row, const CandidateVisitor& visitor) {
  store_nearest(visitor.get_nearest(), row, assignment_);
  candidates_[row] = visitor.get_candidates();
}

std::vector<std::uint32_t> NearestCenterTracker::select_moved_centers(MatrixView centers) {
  // About 32 rows per center are enough to estimate the mean costs.
  const std::size_t row_count = assignment_.labels.size();
  const std::size_t row_stride = std::max<std::size_t>(1, row_count / (32 * centers.row_count));
  std::vector<double> cost_sums(centers.row_count);
  std::vector<double> row_counts(centers.row_count);
  for (std::size_t row = 0; row < row_count; row += row_stride) {
    cost_sums[assignment_.labels[row]] += assignment_.costs[row];
    row_counts[assignment_.labels[row]] += 1;
  }
  std::vector<std::pair<double, std::uint32_t>> movements(centers.row_count);
  run_parallel_blocks(centers.row_count, 256, [&](std::size_t begin, std::size_t end) {
    for (std::size_t center = begin; center < end; ++center) {
      double movement = compute_squared_distance(centers.get_row(center), scanned_centers_.get_row(center));
      if (movement > 0)
        movement = cost_sums[center] > 0 ? movement * row_counts[center] / cost_sums[center] : kInfiniteCost;
      movements[center] = {movement, static_cast<std::uint32_t>(center)};
    }
  });
  std::erase_if(movements, [](const auto& entry) { return entry.first == 0; });
  std::ranges::sort(movements, std::greater{});

  std::vector<std::uint32_t> selected;
  for (const auto& [movement, center] : movements) {
    const bool has_enough = selected.size() * kRescanDivisor >= centers.row_count && selected.size() % kPanelSize == 0;
    if (has_enough && movement <= kFarMovement) break;
    selected.push_back(center);
  }
  run_parallel_blocks(selected.size(), 256, [&](std::size_t begin, std::size_t end) {
    for (const std::uint32_t center : std::span(selected).subspan(begin, end - begin)) {
      std::ranges::copy(centers.get_row(center), scanned_centers_.get_row(center).begin());
    }
  });
  return selected;
}

}  // namespace coreset
