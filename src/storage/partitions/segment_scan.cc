#include "storage/partitions/segment_scan.h"

#include <algorithm>
#include <vector>

#include "base/bytes.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "storage/partitions/manifest.h"

namespace coreset {
namespace {

// A chunk stays in the L2 cache from the read to the projection.
constexpr std::size_t kChunkSizeBytes = std::size_t{256} << 10;
// A task opens its own descriptor, so that the kernel sees one sequential reader per task.
constexpr std::size_t kChunksPerTask = 32;

}  // namespace

void scan_segment(const RowTable& table, std::uint64_t first_row, std::size_t row_count, const Projection* projection,
                  SegmentScan& scan, const ChunkVisitor& visit_chunk) {
  scan.row_checksums.resize(row_count);
  scan.sketches.resize(projection != nullptr ? row_count : 0);

  const std::size_t dimension = table.get_dimension();
  const std::size_t chunk_row_count =
      std::max<std::size_t>(1, kChunkSizeBytes / std::max(dimension * sizeof(float), sizeof(Sketch)));
  std::vector<std::pair<std::size_t, ExtentRange>> tasks;  // With the index of the range's first row in the segment.
  for (std::size_t row = 0; row < row_count; row += tasks.back().second.row_count) {
    tasks.emplace_back(row,
                       table.locate_rows(first_row + row, std::min(row_count - row, chunk_row_count * kChunksPerTask)));
  }

  run_parallel_in_order(tasks.size(), tasks.size(), [&](std::size_t task_index, std::size_t /*worker_index*/) {
    const auto& [first_in_segment, range] = tasks[task_index];
    ExtentReader reader = table.open_extent(range.extent_index);
    Matrix buffer(std::min(chunk_row_count, range.row_count), dimension);
    for (std::size_t begin = 0; begin < range.row_count; begin += chunk_row_count) {
      const ExtentRange chunk{range.extent_index, range.first_row + begin,
                              std::min(chunk_row_count, range.row_count - begin)};
      const MutableMatrixView rows = buffer.get_mutable_view().slice_rows(0, chunk.row_count);
      reader.read_range(chunk.first_row, rows);
      const auto checksums = std::span(scan.row_checksums).subspan(first_in_segment + begin, chunk.row_count);
      for (std::size_t row = 0; row < chunk.row_count; ++row) checksums[row] = compute_checksum(rows.get_row(row));
      if (visit_chunk) visit_chunk(chunk, rows, checksums);
      if (projection != nullptr) {
        projection->project_rows(rows, std::span(scan.sketches).subspan(first_in_segment + begin, chunk.row_count));
      }
    }
  });
  scan.digest = compute_digest(view_bytes(scan.row_checksums));
}

}  // namespace coreset
