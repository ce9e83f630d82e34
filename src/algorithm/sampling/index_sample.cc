#include "algorithm/sampling/index_sample.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "algorithm/plan/random_step.h"
#include "algorithm/sampling/measurement.h"
#include "base/error.h"
#include "base/parallel.h"

namespace coreset {
namespace {

constexpr std::size_t kMaxChunkRowCount = std::size_t{1} << 18;
constexpr std::size_t kMinChunkRowCount = 1024;
constexpr std::size_t kProjectionBlockRowCount = 256;

}  // namespace

// Appends rows to new chunks.
class IndexSample::ChunkWriter {
 public:
  // `expected_row_count` bounds the expected number of rows in the whole sample.
  ChunkWriter(IndexSample& sample, double expected_row_count, bool is_float32)
      : sample_(sample),
        is_float32_(is_float32),
        sketch_size_bytes_(is_float32_ ? sizeof(Float32Sketch) : sizeof(Sketch)),
        max_row_count_(static_cast<std::size_t>(1.03 * expected_row_count) + kMinChunkRowCount),
        capacity_(std::min(max_row_count_, kMaxChunkRowCount)),
        row_count_(capacity_) {}

  [[nodiscard]] bool is_float32() const { return is_float32_; }

  void add_row(const Row& row, const Sketch& sketch) {
    if (row_count_ == capacity_) {
      const std::size_t row_size_bytes = sketch_size_bytes_ + sizeof(Row) + sizeof(float) + sizeof(std::uint32_t) + 1;
      sample_.chunks_.push_back(
          {sample_.allocate_scratch_(capacity_ * row_size_bytes, max_row_count_ * row_size_bytes)});
      row_count_ = 0;
    }
    Chunk& chunk = sample_.chunks_.back();
    char* position = chunk.memory.get();
    ++row_count_;
    if (is_float32_) {
      const std::span sketches = take_array<Float32Sketch>(position);
      std::ranges::copy(sketch, sketches.back().begin());
      chunk.cells.sketches = SketchSpan(sketches);
    } else {
      const std::span sketches = take_array<Sketch>(position);
      sketches.back() = sketch;
      chunk.cells.sketches = SketchSpan(sketches);
    }
    chunk.rows = take_array<Row>(position);
    chunk.rows.back() = row;
    chunk.cells.costs = take_array<float>(position);
    chunk.cells.cells = take_array<std::uint32_t>(position);
    chunk.cells.pivots = take_array<std::uint8_t>(position);
  }

 private:
  // Returns the used part of the array at `position`, and advances past the whole.
  template <typename T>
  std::span<T> take_array(char*& position) const {
    return {reinterpret_cast<T*>(std::exchange(position, position + capacity_ * sizeof(T))), row_count_};
  }

  IndexSample& sample_;
  bool is_float32_;
  std::size_t sketch_size_bytes_;
  std::size_t max_row_count_;
  std::size_t capacity_;
  std::size_t row_count_;  // In the last chunk.
};

IndexSample::IndexSample(const IndexReader& reader, proto::IndexPlan plan, std::uint64_t seed,
                         ScratchAllocator allocate_scratch)
    : reader_(reader),
      plan_(std::move(plan)),
      transformer_(plan_.transform(), reader.get_dimension()),
      projection_(reader.get_dimension(), seed),
      key_random_{seed, kSampleReservoir},
      allocate_scratch_(std::move(allocate_scratch)) {
  check_argument(plan_.means().empty() || std::cmp_equal(plan_.means_size(), reader.get_dimension()),
                 "cannot apply the index plan: mean_count={}, expected 0 or dimension={}", plan_.means_size(),
                 reader.get_dimension());
  const proto::RowTransform& transform = plan_.transform();
  for (const SegmentSummary& summary : reader.get_summaries()) {
    if (summary.header.zero_vector_count > 0 && transform.should_normalize() && transform.means().empty() &&
        !transform.should_skip_zero_vectors()) {
      throw_zero_vector_error(share_factors_.size(), summary.header.first_zero_vector_index);
    }
    const double factor = share_factors_.emplace_back(compute_share_factor(plan_, summary));
    check_argument(factor > 0 && std::isfinite(factor),
                   "cannot apply the index plan: share_factor={}, expected a positive finite value", factor);
  }
  for (const SnapshotSegment& segment : reader.get_source().list_segments()) read_size_bytes_ += segment.summary.size();
}

void IndexSample::throw_zero_vector_error(std::size_t segment_index, std::uint32_t row_index) const {
  const SnapshotSegment& segment = reader_.get_source().list_segments()[segment_index];
  throw Error(ErrorCode::kInvalidArgument,
              "row_index={} is a zero vector{} (partition={:?}), which has no cosine distance; remove it, or submit "
              "the job with --skip-zero-vectors",
              segment.first_partition_row + row_index,
              plan_.transform().means().empty() ? "" : " after standardization", segment.partition);
}

void IndexSample::add_batch(std::span<const IndexedRow> batch, MutableMatrixView values, ChunkWriter& writer) {
  Buffer<Row> rows(batch.size());
  for (std::size_t index = 0; index < batch.size(); ++index) {
    const auto& [header, location] = batch[index];
    const bool is_outlier = std::isinf(header.score);
    const double share = is_outlier ? compute_outlier_share(plan_, values.get_row(index), header.weight)
                                    : header.score * share_factors_[location.segment_index];
    rows[index] = {header.identity, header.weight, location,
                   std::max(static_cast<float>(share), std::numeric_limits<float>::min()), is_outlier};
  }
  const std::vector<std::size_t> zero_rows = transformer_.transform_rows(values);
  if (!zero_rows.empty() && !plan_.transform().should_skip_zero_vectors()) {
    const IndexedRow& row = batch[zero_rows.front()];
    throw_zero_vector_error(row.location.segment_index, row.header.row_index);
  }
  zero_vector_count_ += zero_rows.size();
  Buffer<Sketch> sketches(batch.size());
  run_parallel_blocks(batch.size(), kProjectionBlockRowCount, [&](std::size_t begin, std::size_t end) {
    projection_.project_rows(values.slice_rows(begin, end - begin), std::span(sketches).first(end).subspan(begin),
                             writer.is_float32());
  });
  for (std::size_t index = 0; index < batch.size(); ++index) {
    if (!std::ranges::binary_search(zero_rows, index)) writer.add_row(rows[index], sketches[index]);
  }
}

void IndexSample::increase_depth(double depth) {
  check_argument(depth > depth_, "cannot read the index: depth={}, expected above {}", depth, depth_);
  double expected_row_count = 0;
  for (std::size_t segment = 0; segment < share_factors_.size(); ++segment) {
    const SummaryHeader& header = reader_.get_summaries()[segment].header;
    expected_row_count += header.outlier_count + header.row_count * std::min(1.0, depth * share_factors_[segment]);
  }
  if (depth_ == 0) first_depth_ = depth;
  // Short rows are their own sketches. Otherwise float32 resolves the clusters unless they are so tight that all rows
  // are read. Equal rows must have equal sketches, so that read starts over.
  const bool is_exact = reader_.get_dimension() <= kSketchDimension;
  if (std::isinf(depth) && !is_exact) {
    chunks_.clear();
    zero_vector_count_ = 0;
    depth_ = 0;
  }
  ChunkWriter writer(*this, expected_row_count, is_exact || (std::isfinite(depth) && plan_.has_float32_sketches()));
  read_size_bytes_ += reader_.read_priority_range(
      share_factors_, depth_, depth,
      [&](std::span<const IndexedRow> batch, MutableMatrixView values) { add_batch(batch, values, writer); });
  depth_ = depth;
}

}  // namespace coreset
