#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/buffer.h"
#include "base/matrix.h"
#include "base/sketch.h"
#include "kernels/sketch/sketch_span.h"

namespace coreset {

// Maps rows to sketches along kSketchDimension orthogonal random directions, scaled so that squared distances are
// preserved in expectation. A row of at most kSketchDimension values is its own sketch. Immutable and thread-safe.
//
// float64 resolves values near 1 beside a Unix time, and cannot overflow. float32 is twice as fast.
class Projection {
 public:
  // Throws kInvalidArgument if `dimension` is 0.
  Projection(std::size_t dimension, std::uint64_t projection_seed);

  [[nodiscard]] std::size_t get_dimension() const { return dimension_; }

  // Writes one sketch per row, on the calling thread. A sketch is a pure function of the row's values, `dimension` and
  // `projection_seed`. Throws kInvalidArgument if the sizes do not match.
  void project_rows(MatrixView rows, std::span<Sketch> output, bool is_float32 = false) const;

 private:
  std::size_t dimension_;
  Buffer<Sketch> column_images_;  // The sketch of each unit vector; empty if rows are their own sketches.
  Buffer<Float32Sketch> float32_images_;
};

}  // namespace coreset
