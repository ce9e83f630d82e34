#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <vector>

#include "algorithm/sampling/row_transform.h"
#include "storage/partitions/segment_store.h"

namespace coreset {

// The rows that a job clusters at one site: a snapshot's, or their transforms without the skipped zero vectors. Row
// indexes count only these rows. Const methods are thread-safe. The snapshot must outlive the object.
class JobRows {
 public:
  explicit JobRows(const Snapshot& snapshot) : snapshot_(snapshot), row_count_(snapshot.get_version().row_count()) {}

  // Reads all rows and sketches their transforms, into scratch space of `store`. Throws kInvalidArgument, naming the
  // row, for a zero vector that `transform` does not skip.
  JobRows(const Snapshot& snapshot, const proto::RowTransform& transform, SegmentStore& store,
          const std::stop_token& stop_token);

  [[nodiscard]] std::uint64_t get_row_count() const { return row_count_; }
  // Both are like Snapshot's.
  [[nodiscard]] std::vector<SketchSegment> get_sketches() const;
  void read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) const;

 private:
  [[nodiscard]] std::span<std::uint64_t> get_snapshot_indexes() const;
  void store_segment(std::span<const Sketch> sketches, SegmentStore& store);

  const Snapshot& snapshot_;
  std::uint64_t row_count_ = 0;
  std::optional<RowTransformer> transformer_;
  std::vector<std::unique_ptr<ScratchBuffer>> segment_buffers_;
  std::vector<SketchSegment> segments_;
  // Each row's index in the snapshot. Null unless zero vectors are skipped.
  std::unique_ptr<ScratchBuffer> index_buffer_;
};

}  // namespace coreset
