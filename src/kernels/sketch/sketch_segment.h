#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string_view>

#include "base/buffer.h"
#include "base/sketch.h"
#include "kernels/sketch/projection.h"
#include "kernels/sketch/sketch_span.h"

namespace coreset {

inline constexpr std::size_t kMaxSegmentRowCount = std::size_t{1} << 20;

// Returns the stored form of one segment's sketches, which Projection::project_rows computed from finite rows of
// `dimension` values. It is lossless and a pure function of the arguments, and takes 67 bytes for a sketch that float32
// represents and 131 for any other. Parallel. Throws kInvalidArgument above kMaxSegmentRowCount sketches.
[[nodiscard]] Buffer<char> build_sketch_segment(std::span<const Sketch> sketches, std::size_t dimension);

using ByteSink = std::function<void(std::string_view bytes)>;

// Passes the same bytes to `write_bytes`, in order and a few MB at a time, on the calling thread.
void write_sketch_segment(std::span<const Sketch> sketches, std::size_t dimension, const ByteSink& write_bytes);

// A view of the bytes that build_sketch_segment returned. A position is a row's index in the stored order, in which
// nearby sketches are adjacent. Cheap to copy; thread-safe.
class SketchSegment {
 public:
  // `bytes` must be aligned to 64 bytes and outlive the view. Throws kDataLoss if the format version or a size is
  // wrong. Damaged values give wrong results but no invalid memory access; the caller detects them with a checksum.
  explicit SketchSegment(std::string_view bytes);

  [[nodiscard]] std::size_t get_row_count() const { return row_indexes_.size(); }

  // Returns all sketches in position order: those in float32, then those in float64.
  [[nodiscard]] const std::array<SketchSpan, 2>& get_spans() const { return spans_; }

  [[nodiscard]] Sketch get_sketch(std::size_t position) const;
  [[nodiscard]] std::size_t get_row_index(std::size_t position) const;

  // Returns the squared rounding error of the sketch: 0 if it is the row itself, an upper bound if it is in float32,
  // and otherwise an estimate of the error that the float64 product accumulated.
  [[nodiscard]] double get_rounding_cost(std::size_t position) const;

 private:
  std::array<SketchSpan, 2> spans_;
  std::span<const std::array<std::uint8_t, 3>> row_indexes_;
  std::size_t dimension_ = 0;
};

}  // namespace coreset
