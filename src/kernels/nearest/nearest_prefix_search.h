#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "kernels/nearest/nearest_filter.h"
#include "kernels/nearest/nearest_visitors.h"

namespace coreset {

// Near-exact search that compares a row with all centers on a quarter of the columns, and on all columns only with the
// centers that come close there. Rows for which too many come close get a full scan.
//
// That pays on separated clusters and can miss on other data. So the constructor compares it with the full scan on a
// fixed sample of the rows, and unless it is both accurate and faster, every row gets the full scan. Thread-safe.
class PrefixSearch {
 public:
  // `panels` holds all centers. Both arguments outlive this object.
  PrefixSearch(const Int8Rows& rows, const CenterPanels& panels);

  [[nodiscard]] bool uses_prefix() const { return prefix_panels_.has_value(); }

  // visitors[i] belongs to row row_indexes[i]; there are at most kMaxScanRowCount.
  void search_rows(std::span<const std::size_t> row_indexes, std::span<CandidateVisitor> visitors) const;

 private:
  // Returns the work beyond the prefix, in full scans of one row.
  double search_with_prefix(const Int8Rows& rows, std::span<const std::size_t> row_indexes,
                            std::span<CandidateVisitor> visitors) const;
  [[nodiscard]] bool passes_sample_test() const;

  const Int8Rows& rows_;
  const CenterPanels& panels_;
  std::optional<CenterPanels> prefix_panels_;
};

}  // namespace coreset
