#include "kernels/nearest_center.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

#include "base/error.h"
#include "base/parallel.h"
#include "kernels/distance.h"
#include "kernels/distance_lanes.h"
#include "kernels/nearest_prefix_search.h"
#include "kernels/nearest_scan.h"
#include "kernels/nearest_visitors.h"

namespace coreset {
namespace {

constexpr std::uint32_t kNoCenter = NearestCenterTracker::kNoCenter;

// update() compares all rows with one in this many centers,
constexpr std::size_t kRescanDivisor = 8;
// and with every center whose squared movement exceeds this fraction of its rows' mean cost.
constexpr float kFarMovement = 0.25F;

// Calls search(first_row, visitors) for each block of rows, and then finish(row, visitor) for each of its rows.
template <typename Visitor, typename Search, typename Finish>
void search_blocks(MatrixView points, MatrixView centers, const Search& search, const Finish& finish) {
  run_parallel_blocks(points.row_count, get_scan_row_count(points.row_count), [&](std::size_t begin, std::size_t end) {
    std::vector<Visitor> visitors;
    visitors.reserve(end - begin);
    for (std::size_t row = begin; row < end; ++row) visitors.emplace_back(points.get_row(row), centers.data);
    search(begin, std::span(visitors));
    for (std::size_t row = begin; row < end; ++row) finish(row, visitors[row - begin]);
  });
}

}  // namespace

const Assignment& NearestCenterTracker::assign(MatrixView centers) {
  const MatrixView points = rows_.get_values();
  if (points.row_count == 0) return assignment_;
  check_centers(points, centers);
  assignment_.labels.resize(points.row_count);
  assignment_.costs.resize(points.row_count);
  candidates_.resize(points.row_count);
  const QuantizedRows quantized_centers(centers, rows_);
  const CenterPanels panels(quantized_centers);
  const PrefixSearch search(rows_, panels);
  search_blocks<CandidateVisitor>(
      points, centers,
      [&](std::size_t first_row, std::span<CandidateVisitor> visitors) { search.search_rows(first_row, visitors); },
      [&](std::size_t row, const CandidateVisitor& visitor) { store_result(row, visitor); });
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
  const QuantizedRows quantized_centers(centers, rows_);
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
  const CenterPanels panels(quantized_centers, select_moved_centers(centers));
  search_blocks<CandidateVisitor>(
      points, centers,
      [&](std::size_t first_row, std::span<CandidateVisitor> visitors) {
        for (std::size_t offset = 0; offset < visitors.size(); ++offset)
          visit_candidates(first_row + offset, visitors[offset]);
        RowScan(rows_, first_row, visitors).add_all_rows().scan_panels(panels);
      },
      [&](std::size_t row, const CandidateVisitor& visitor) { store_result(row, visitor); });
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
