#pragma once

#include <cmath>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/random.h"
#include "features/column_transform.h"
#include "kernels/sketch/cell_assignment.h"
#include "kernels/sketch/projection.h"
#include "proto/sampling.pb.h"
#include "sample_index/index_reader.h"

namespace coreset {

// Returns uninitialized memory that is aligned to 64 bytes. It is part of about `total_size_bytes`, which may exceed
// the machine's memory.
using ScratchAllocator = std::function<std::shared_ptr<char>(std::size_t size_bytes, std::size_t total_size_bytes)>;

// The sketches of the rows that a job has read at one site. The rows of segments that are read together are in order of
// depth, segment and row, whichever others are read. Const methods are thread-safe.
class IndexSample {
 public:
  struct Row {
    std::uint64_t identity;
    double weight;  // The row's own.
    RowLocation location;
    float share;  // Among all inliers, or from compute_outlier_share.
    bool is_outlier;
  };

  struct Chunk {
    std::shared_ptr<char> memory;
    std::span<Row> rows;
    AssignedRows cells;
  };

  // `reader` must outlive the sample. Throws kInvalidArgument if `plan` has another dimension.
  IndexSample(const IndexReader& reader, proto::IndexPlan plan, std::uint64_t seed, ScratchAllocator allocate_scratch);

  // Reads nothing. Throws kInvalidArgument unless `depth` is above the current one.
  void increase_depth(double depth);

  // Reads the rows that the sample lacks of `segments`, which ascend. Throws kInvalidArgument, naming the row, for a
  // zero vector that the transform normalizes and does not skip. May be repeated after an exception.
  void read_segments(std::span<const std::uint32_t> segments);

  // The rows of a chunk are in ascending order of their segments.
  [[nodiscard]] std::span<Chunk> get_chunks() { return chunks_; }
  [[nodiscard]] bool has_all_rows() const { return std::isinf(depth_); }
  [[nodiscard]] const ColumnTransform& get_transform() const { return transform_; }
  [[nodiscard]] std::uint64_t get_zero_vector_count(std::size_t segment) const {
    return segments_[segment].zero_vector_count;
  }
  [[nodiscard]] std::uint64_t get_read_size_bytes() const { return read_size_bytes_; }

  [[nodiscard]] double get_probability(const Row& row) const { return compute_probability(row, depth_); }
  // Returns the weight that the row stands for.
  [[nodiscard]] double get_sample_weight(const Row& row) const { return row.weight / get_probability(row); }

  // Returns a value that is uniform on [0, 1) over all rows, and below get_probability for those in the sample. The
  // rows of the first depth are permuted by the job's seed.
  [[nodiscard]] double get_key(const Row& row) const {
    const double uniform = get_identity_uniform(row.identity);
    const double first_probability = compute_probability(row, first_depth_);
    return uniform < first_probability ? first_probability * key_random_.get_uniform_at(row.identity) : uniform;
  }

 private:
  class ChunkWriter;

  struct SegmentState {
    double depth = 0;  // To which it has been read.
    std::uint64_t zero_vector_count = 0;
  };

  static double compute_probability(const Row& row, double depth) {
    return row.is_outlier ? 1 : std::min(1.0, depth * row.share);
  }
  [[noreturn]] void throw_zero_vector_error(std::size_t segment_index, std::uint32_t row_index) const;
  void add_batch(std::span<const IndexedRow> batch, MutableMatrixView values, ChunkWriter& writer) const;
  void read_depth_range(std::span<const std::uint32_t> segments, double lower, double upper);

  const IndexReader& reader_;
  proto::IndexPlan plan_;
  ColumnTransform transform_;
  Projection projection_;
  RandomStream key_random_;
  ScratchAllocator allocate_scratch_;
  std::vector<double> share_factors_;  // Per segment.
  std::vector<SegmentState> segments_;
  std::vector<double> depths_{0};  // The bounds of the ranges that are read in turn.
  double first_depth_ = 0;
  double depth_ = 0;
  std::vector<Chunk> chunks_;
  std::uint64_t read_size_bytes_ = 0;
};

}  // namespace coreset
