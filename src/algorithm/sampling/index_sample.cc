#include "algorithm/sampling/index_sample.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <ranges>
#include <utility>

#include "algorithm/plan/random_step.h"
#include "algorithm/sampling/measurement.h"
#include "base/error.h"
#include "base/parallel.h"

namespace coreset {
namespace {

// Segments are read in parallel, in runs that yield about this many rows.
constexpr double kRunRowCount = 65536;
constexpr std::size_t kMaxChunkRowCount = std::size_t{1} << 18;
constexpr std::size_t kMinChunkRowCount = 1024;
constexpr std::size_t kProjectionBlockRowCount = 256;

}  // namespace

// Appends rows to new chunks.
class IndexSample::ChunkWriter {
 public:
  // The counts bound the expected number of rows of this writer, and of the whole sample.
  ChunkWriter(const ScratchAllocator& allocate_scratch, double row_count, double total_row_count, bool is_float32)
      : allocate_scratch_(allocate_scratch),
        is_float32_(is_float32),
        sketch_size_bytes_(is_float32_ ? sizeof(Float32Sketch) : sizeof(Sketch)),
        total_row_count_(static_cast<std::size_t>(total_row_count)),
        capacity_(std::min(static_cast<std::size_t>(1.03 * row_count) + kMinChunkRowCount, kMaxChunkRowCount)),
        row_count_(capacity_) {}

  [[nodiscard]] bool is_float32() const { return is_float32_; }

  void add_row(const Row& row, const Sketch& sketch) {
    if (row_count_ == capacity_) {
      const std::size_t row_size_bytes = sketch_size_bytes_ + sizeof(Row) + sizeof(float) + sizeof(std::uint32_t) + 1;
      chunks.push_back({allocate_scratch_(capacity_ * row_size_bytes, total_row_count_ * row_size_bytes)});
      row_count_ = 0;
    }
    Chunk& chunk = chunks.back();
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

  std::vector<Chunk> chunks;
  std::map<std::uint32_t, std::uint64_t> zero_vector_counts;  // By segment.
  std::uint64_t read_size_bytes = 0;

 private:
  // Returns the used part of the array at `position`, and advances past the whole.
  template <typename T>
  std::span<T> take_array(char*& position) const {
    return {reinterpret_cast<T*>(std::exchange(position, position + capacity_ * sizeof(T))), row_count_};
  }

  const ScratchAllocator& allocate_scratch_;
  bool is_float32_;
  std::size_t sketch_size_bytes_;
  std::size_t total_row_count_;
  std::size_t capacity_;
  std::size_t row_count_;  // In the last chunk.
};

IndexSample::IndexSample(const IndexReader& reader, proto::IndexPlan plan, std::uint64_t seed,
                         ScratchAllocator allocate_scratch)
    : reader_(reader),
      plan_(std::move(plan)),
      transform_(decode_transform(plan_.transform(), reader.get_dimension())),
      projection_(reader.get_dimension(), plan_.projection_seed()),
      key_random_{seed, kSampleReservoir},
      allocate_scratch_(std::move(allocate_scratch)),
      segments_(reader.get_summaries().size()) {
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

void IndexSample::add_batch(std::span<const IndexedRow> batch, MutableMatrixView values, ChunkWriter& writer) const {
  Buffer<Row> rows(batch.size());
  for (std::size_t index = 0; index < batch.size(); ++index) {
    const auto& [header, location] = batch[index];
    const bool is_outlier = std::isinf(header.score);
    const double share = is_outlier ? compute_outlier_share(plan_, values.get_row(index),
                                                            reader_.get_origin(location.segment_index), header.weight)
                                    : header.score * share_factors_[location.segment_index];
    rows[index] = {header.identity, header.weight, location,
                   std::max(static_cast<float>(share), std::numeric_limits<float>::min()), is_outlier};
  }
  Buffer<Sketch> sketches(batch.size());
  Buffer<char> is_valid(batch.size());
  run_parallel_blocks(batch.size(), kProjectionBlockRowCount, [&](std::size_t begin, std::size_t end) {
    for (std::size_t index = begin; index < end; ++index) {
      const std::span<const double> origin = reader_.get_origin(batch[index].location.segment_index);
      is_valid[index] = transform_.round_row(values.get_row(index), origin) ? 1 : 0;
    }
    projection_.project_rows(values.slice_rows(begin, end - begin), std::span(sketches).first(end).subspan(begin),
                             writer.is_float32());
  });
  for (std::size_t index = 0; index < batch.size(); ++index) {
    if (is_valid[index] != 0) {
      writer.add_row(rows[index], sketches[index]);
    } else if (transform_.skips_zero_vectors) {
      ++writer.zero_vector_counts[batch[index].location.segment_index];
    } else {
      throw_zero_vector_error(batch[index].location.segment_index, batch[index].header.row_index);
    }
  }
}

void IndexSample::increase_depth(double depth) {
  check_argument(depth > depth_, "cannot read the index: depth={}, expected above {}", depth, depth_);
  if (depth_ == 0) first_depth_ = depth;
  // Short rows are their own sketches. Otherwise float32 resolves the clusters unless they are so tight that all rows
  // are read. Equal rows must have equal sketches, so that read starts over.
  if (std::isinf(depth) && reader_.get_dimension() > kSketchDimension) {
    chunks_.clear();
    std::ranges::fill(segments_, SegmentState());
    depths_ = {0};
  }
  depths_.push_back(depth_ = depth);
}

void IndexSample::read_depth_range(std::span<const std::uint32_t> segments, double lower, double upper) {
  std::vector<double> row_counts{0};  // Bounds on the expected rows before each of `segments`.
  for (const std::uint32_t segment : segments) {
    const SummaryHeader& header = reader_.get_summaries()[segment].header;
    row_counts.push_back(row_counts.back() + header.outlier_count +
                         header.row_count * std::min(1.0, upper * share_factors_[segment]));
  }
  const bool is_float32 =
      reader_.get_dimension() <= kSketchDimension || (std::isfinite(upper) && plan_.has_float32_sketches());
  std::vector<std::span<const std::uint32_t>> runs;
  std::vector<ChunkWriter> writers;
  for (std::size_t first = 0, end = 1; end <= segments.size(); ++end) {
    const double row_count = row_counts[end] - row_counts[first];
    if (row_count < kRunRowCount && end < segments.size()) continue;
    writers.emplace_back(allocate_scratch_, row_count, row_counts.back(), is_float32);
    runs.push_back(segments.first(end).subspan(std::exchange(first, end)));
  }
  const std::size_t reader_count = reader_.get_source().get_max_reader_count();
  run_parallel_in_order(writers.size(), reader_count, [&](std::size_t run, std::size_t /*worker_index*/) {
    const auto is_consecutive = [](std::uint32_t left, std::uint32_t right) { return left + 1 == right; };
    for (const auto consecutive : runs[run] | std::views::chunk_by(is_consecutive)) {
      writers[run].read_size_bytes += reader_.read_priority_range(
          consecutive.front(), std::span(share_factors_).subspan(consecutive.front(), consecutive.size()), lower, upper,
          [&](std::span<const IndexedRow> batch, MutableMatrixView values) { add_batch(batch, values, writers[run]); });
    }
  });
  for (const ChunkWriter& writer : writers) {
    chunks_.append_range(writer.chunks);
    for (const auto& [segment, count] : writer.zero_vector_counts) segments_[segment].zero_vector_count += count;
    read_size_bytes_ += writer.read_size_bytes;
  }
  for (const std::uint32_t segment : segments) segments_[segment].depth = upper;
}

void IndexSample::read_segments(std::span<const std::uint32_t> segments) {
  for (std::size_t step = 1; step < depths_.size(); ++step) {
    const auto is_due = [&](std::uint32_t segment) { return segments_[segment].depth == depths_[step - 1]; };
    read_depth_range(std::vector(std::from_range, segments | std::views::filter(is_due)), depths_[step - 1],
                     depths_[step]);
  }
}

}  // namespace coreset
