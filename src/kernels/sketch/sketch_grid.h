#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/buffer.h"
#include "base/sketch.h"
#include "kernels/sketch/sketch_span.h"

// The SIMD kernels that map sketches to an integer grid. All run on the calling thread.
namespace coreset {

// The number of rows that the kernels hold in registers.
inline constexpr std::size_t kSketchTileSize = 64;

struct SketchBounds {
  Sketch lower;
  Sketch upper;
};

// Maps a value to round((value - origin) * inverse_step), clamped to [-max_coordinate, max_coordinate].
struct SketchGrid {
  Sketch origin;
  double inverse_step;
  int max_coordinate;  // Up to kMaxInt8Coordinate, coordinates are int8; above, they are int16.
};

// The limits that keep products and their sums from overflowing. Without VNNI, four int8 products are added in int16.
inline constexpr int kMaxInt8Coordinate = 127;
inline constexpr int kMaxPortableInt8Coordinate = 63;
inline constexpr int kMaxInt16Coordinate = 4095;

// Sketches on a grid, as a structure of int32 arrays that are padded to a multiple of kSketchTileSize.
class QuantizedSketches {
 public:
  static constexpr std::size_t kNormArray = 0;       // The squared norm.
  static constexpr std::size_t kErrorArray = 1;      // The float32 bits of the quantization error's norm, in steps.
  static constexpr std::size_t kBiasArray = 2;       // The term that compute_scores adds for a seed.
  static constexpr std::size_t kFirstWordArray = 3;  // Each of the rest holds four int8 or two int16 coordinates.

  // Leaves the contents unspecified.
  void resize(std::size_t size) {
    size_ = size;
    if (size + kSketchTileSize <= stride_) return;
    stride_ = (size / kSketchTileSize + 2) * kSketchTileSize + 16;  // An odd number of cache lines avoids conflicts.
    values_ = Buffer<std::int32_t>(stride_ * (kFirstWordArray + kSketchDimension / 2));
  }

  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] std::int32_t* get_array(std::size_t array) { return values_.data() + array * stride_; }
  [[nodiscard]] const std::int32_t* get_array(std::size_t array) const { return values_.data() + array * stride_; }

 private:
  Buffer<std::int32_t> values_;
  std::size_t size_ = 0;
  std::size_t stride_ = 0;
};

// Sets output[i] to the squared distance from sketch indexes[i] to `center`. The last bits depend on the instruction
// set.
void compute_center_distances(SketchSpan sketches, std::span<const std::uint32_t> indexes, const Sketch& center,
                              std::span<double> output);

// Extends `bounds` to contain the sketches at `indexes`.
void extend_bounds(SketchSpan sketches, std::span<const std::uint32_t> indexes, SketchBounds& bounds);

// Quantizes the sketches at `indexes`. Returns the largest quantization error's norm, in steps. Only the errors depend
// on the instruction set.
float quantize_sketches(SketchSpan sketches, std::span<const std::uint32_t> indexes, const SketchGrid& grid,
                        QuantizedSketches& output);

}  // namespace coreset
