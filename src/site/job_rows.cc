#include "site/job_rows.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/error.h"
#include "base/parallel.h"
#include "site/row_scan.h"

namespace coreset {
namespace {

// Building a segment takes about 250 bytes of memory per row.
constexpr std::size_t kSegmentRowCount = kMaxSegmentRowCount / 2;
constexpr std::size_t kStoredSketchSizeBytes = 67;
constexpr std::size_t kProjectionBlockRowCount = 256;

}  // namespace

JobRows::JobRows(const Snapshot& snapshot, const proto::RowTransform& transform, SegmentStore& store,
                 const std::stop_token& stop_token)
    : snapshot_(snapshot) {
  const proto::SiteVersion& version = snapshot.get_version();
  const RowTransformer& transformer = transformer_.emplace(transform, version.dimension());
  const Projection projection(version.dimension(), version.projection_seed());
  if (transform.should_skip_zero_vectors()) {
    index_buffer_ = store.allocate_scratch(version.row_count() * sizeof(std::uint64_t));
  }
  Buffer<Sketch> sketches;
  sketches.reserve(std::min<std::uint64_t>(version.row_count(), kSegmentRowCount));

  scan_rows(*snapshot.open_reader(), 1, stop_token, [&](RowBatch& batch, std::uint64_t first_row_index) {
    const MutableMatrixView rows = batch.rows.get_mutable_view();
    std::vector<std::size_t> zero_rows = transformer.transform_rows(rows);
    if (!zero_rows.empty() && !index_buffer_) {
      throw Error(ErrorCode::kInvalidArgument,
                  "row_index={} is a zero vector{}, which has no cosine distance; remove it, or submit the job with "
                  "--skip-zero-vectors",
                  first_row_index + zero_rows.front(), transform.means().empty() ? "" : " after standardization");
    }
    std::size_t kept_count = index_buffer_ ? 0 : rows.row_count;
    for (std::size_t row = 0; index_buffer_ && row < rows.row_count; ++row) {
      if (row - kept_count < zero_rows.size() && zero_rows[row - kept_count] == row) continue;
      if (kept_count < row) std::ranges::copy(rows.get_row(row), rows.get_row(kept_count).begin());
      get_snapshot_indexes()[row_count_ + kept_count++] = first_row_index + row;
    }
    row_count_ += kept_count;

    for (std::size_t first = 0; first < kept_count;) {
      const std::size_t count = std::min(kept_count - first, kSegmentRowCount - sketches.size());
      sketches.resize(sketches.size() + count);
      run_parallel_blocks(count, kProjectionBlockRowCount, [&](std::size_t begin, std::size_t end) {
        projection.project_rows(rows.slice_rows(first + begin, end - begin),
                                std::span(sketches).last(count).subspan(begin, end - begin));
      });
      first += count;
      if (sketches.size() < kSegmentRowCount) break;
      store_segment(sketches, store);
      sketches.clear();
    }
  });
  if (!sketches.empty()) store_segment(sketches, store);
}

void JobRows::store_segment(std::span<const Sketch> sketches, SegmentStore& store) {
  const proto::SiteVersion& version = snapshot_.get_version();
  const Buffer<char> bytes = build_sketch_segment(sketches, version.dimension());
  segment_buffers_.push_back(store.allocate_scratch(bytes.size(), version.row_count() * kStoredSketchSizeBytes));
  const std::span<char> destination = segment_buffers_.back()->get_bytes().first(bytes.size());
  std::ranges::copy(bytes, destination.begin());
  segments_.emplace_back(view_bytes(destination));
}

std::span<std::uint64_t> JobRows::get_snapshot_indexes() const {
  return {reinterpret_cast<std::uint64_t*>(index_buffer_->get_bytes().data()), snapshot_.get_version().row_count()};
}

std::vector<SketchSegment> JobRows::get_sketches() const { return transformer_ ? segments_ : snapshot_.get_sketches(); }

void JobRows::read_rows(std::span<const std::uint64_t> row_indexes, MutableMatrixView output) const {
  std::vector<std::uint64_t> snapshot_indexes;
  if (index_buffer_) {
    for (const std::uint64_t row_index : row_indexes) snapshot_indexes.push_back(get_snapshot_indexes()[row_index]);
    row_indexes = snapshot_indexes;
  }
  snapshot_.read_rows(row_indexes, output);
  if (transformer_) transformer_->transform_rows(output);
}

}  // namespace coreset
