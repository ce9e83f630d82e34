#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>

#include "base/buffer.h"
#include "base/matrix.h"
#include "base/sketch.h"
#include "kernels/sketch/projection.h"
#include "storage/partitions/row_table.h"

namespace coreset {

// Reuse one for consecutive segments: faulting in new memory costs as much as the projection.
struct SegmentScan {
  Buffer<std::uint64_t> row_checksums;
  Buffer<Sketch> sketches;  // Empty without a projection.
  std::string digest;
};

// Receives a few rows, while they are in the processor's cache, with their checksums. Called concurrently.
using ChunkVisitor = std::function<void(const ExtentRange&, MatrixView rows, std::span<const std::uint64_t> checksums)>;

// Reads, checksums and projects `row_count` rows from `first_row` in one parallel pass. `projection` and `visit_chunk`
// may be null. If several chunks throw, rethrows the exception of the first.
void scan_segment(const RowTable& table, std::uint64_t first_row, std::size_t row_count, const Projection* projection,
                  SegmentScan& scan, const ChunkVisitor& visit_chunk = nullptr);

}  // namespace coreset
