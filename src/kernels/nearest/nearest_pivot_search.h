#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>

#include "kernels/nearest/nearest_filter.h"
#include "kernels/nearest/nearest_visitors.h"

// Near-exact search from a pivot: a center that is probably near the row. A nearer center lies within twice the row's
// distance of the pivot, and in many dimensions nearly always within sqrt(2) times, because it would otherwise form an
// obtuse angle with the pivot at the row. The second radius is used only if it passes a test on a sample of the rows.
// The rows of one pivot are scanned together, against the centers in ascending order of their distance from it.
namespace coreset {

struct PivotSearch {
  const Int8Rows& rows;
  // Holds all centers.
  const CenterPanels& panels;
  // One center index per row. finish() may overwrite the row's entry.
  std::span<const std::uint32_t> pivots;
  // Gives a new visitor at least the row's pivot, and returns the pivot's cost.
  std::function<float(std::size_t row, CandidateVisitor& visitor)> start;
  // Searches at most kMaxScanRowCount started rows that have too many centers near their pivots.
  std::function<void(std::span<const std::size_t> row_indexes, std::span<CandidateVisitor> visitors)> fall_back;
  // What fall_back() costs per row, in scanned panels.
  std::size_t fallback_panel_count;
  std::function<void(std::size_t row, const CandidateVisitor& visitor)> finish;
};

// Returns whether there are enough rows per center, and enough centers, to amortize sorting each pivot's neighbors.
bool is_pivot_search_worthwhile(MatrixView points, std::size_t center_count);

// Searches every row. The callbacks run on the compute threads.
void run_pivot_search(const PivotSearch& search);

}  // namespace coreset
