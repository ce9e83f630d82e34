#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/matrix.h"
#include "base/parallel.h"

namespace coreset {

struct SnapshotSegment {
  std::string partition;
  std::uint64_t first_partition_row = 0;
  std::uint64_t first_row = 0;  // Over all segments.
  std::size_t row_count = 0;
  std::string summary;                 // SegmentIndex::summary.
  std::uint64_t index_size_bytes = 0;  // Of SegmentIndex::body.
  // Empty, or what must be added to the segment's rows, records and means to give source values.
  std::span<const double> origin;
};

// A range of SegmentIndex::body.
struct IndexRange {
  std::size_t segment_index = 0;
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;
};

// The segments that a job selects at one site. Every returned byte is verified. Thread-safe.
class SegmentSource {
 public:
  virtual ~SegmentSource() = default;

  // Ordered by partition name, then by row.
  [[nodiscard]] virtual const std::vector<SnapshotSegment>& list_segments() const = 0;

  // Returns the bytes of each range. The disk reads are queued together.
  [[nodiscard]] virtual std::vector<std::string> read_index(std::span<const IndexRange> ranges) const = 0;

  // Writes row `row_indexes[i]` to row i of `output`. The indexes must not descend.
  virtual void read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) const = 0;

  // The most calls of read_rows that should run at once.
  [[nodiscard]] virtual std::size_t get_max_reader_count() const { return get_thread_count(); }

  // Whether all rows are computed on read, which is cheaper than keeping them in memory.
  [[nodiscard]] virtual bool is_generated() const = 0;

  // Returns one weight per row of the segment, or nothing if all are 1.
  [[nodiscard]] virtual std::vector<double> read_weights(std::size_t segment_index) const = 0;
};

}  // namespace coreset
