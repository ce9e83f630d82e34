#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/matrix.h"
#include "sample_index/index_format.h"
#include "sample_index/segment_source.h"

namespace coreset {

// Where a row was read. It depends on the index's size, so no result may depend on it.
struct RowLocation {
  std::uint32_t segment_index;
  std::uint32_t index : 31;  // Of the record, or of the source row within the segment.
  std::uint32_t is_record : 1;
};

struct IndexedRow {
  RecordHeader header;
  RowLocation location;
};

// Reads rows in the order of their priorities: from the index while it lasts, and then from the source rows.
// Thread-safe.
class IndexReader {
 public:
  // May change `values`, which has one row per entry of `rows`.
  using BatchVisitor = std::function<void(std::span<const IndexedRow> rows, MutableMatrixView values)>;
  // May change `values`.
  using RowVisitor = std::function<void(std::size_t index, std::span<float> values)>;

  // `source` must outlive the reader. Throws kInvalidArgument if a segment has another dimension.
  IndexReader(const SegmentSource& source, std::size_t dimension);

  [[nodiscard]] const SegmentSource& get_source() const { return source_; }
  [[nodiscard]] std::size_t get_dimension() const { return dimension_; }
  // They describe source values, whereas visitors receive rows relative to get_origin().
  [[nodiscard]] const std::vector<SegmentSummary>& get_summaries() const { return summaries_; }
  [[nodiscard]] std::span<const double> get_origin(std::size_t segment_index) const { return origins_[segment_index]; }

  // Visits the inliers of each segment first_segment + i whose priority is at least lower * scales[i] and below
  // upper * scales[i], and the outliers if `lower` is 0, in row order. `scales` are positive. Returns the number of
  // bytes requested.
  std::uint64_t read_priority_range(std::size_t first_segment, std::span<const double> scales, double lower,
                                    double upper, const BatchVisitor& visit_batch) const;

  // Calls visit_row(i, values) with the row at `locations[i]`, concurrently and in any order.
  void read_rows(std::span<const RowLocation> locations, const RowVisitor& visit_row) const;

 private:
  const SegmentSource& source_;
  std::size_t dimension_;
  std::vector<SegmentSummary> summaries_;
  std::vector<std::span<const double>> origins_;
};

}  // namespace coreset
