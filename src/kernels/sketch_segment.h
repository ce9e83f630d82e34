#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/buffer.h"
#include "base/matrix.h"
#include "base/sketch.h"
#include "kernels/projection.h"

namespace coreset {

inline constexpr std::size_t kMaxSegmentRowCount = std::size_t{1} << 20;

// Builds the stored sketches of one segment. The bytes are a pure function of the projection and the sequence of rows,
// however it is split over calls. Holds about 128 bytes a row. Not thread-safe.
class SketchSegmentBuilder {
 public:
  // `projection` must outlive the builder.
  explicit SketchSegmentBuilder(const Projection& projection) : projection_(&projection) {}

  // `rows` must be finite. Throws kInvalidArgument if the segment would exceed kMaxSegmentRowCount rows.
  void add_rows(MatrixView rows);

  // Returns the segment's bytes and leaves the builder empty.
  [[nodiscard]] Buffer<char> finish();

 private:
  const Projection* projection_;
  Buffer<Sketch> sketches_;
};

// A view of the bytes that SketchSegmentBuilder::finish returned. Cheap to copy; thread-safe.
class SketchSegment {
 public:
  // `bytes` must be aligned to 64 bytes and outlive the view. Throws kDataLoss if the format version or a size is
  // wrong. Detecting damage to the values is the caller's job.
  explicit SketchSegment(std::string_view bytes);

  [[nodiscard]] std::size_t get_row_count() const { return row_count_; }
  [[nodiscard]] Sketch get_sketch(std::size_t position) const { return sketches_[position]; }

 private:
  std::size_t row_count_ = 0;
  const Sketch* sketches_ = nullptr;
};

}  // namespace coreset
