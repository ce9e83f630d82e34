#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/sketch.h"

namespace coreset {

// A kind, a parent index, a step and one byte per coordinate.
inline constexpr std::size_t kOffsetSeedSizeBytes = 1 + 3 + 2 + kSketchDimension;
inline constexpr std::size_t kMaxExactSketchSizeBytes = 1 + sizeof(Sketch);

// Encodes `sketch` without loss: as float32 where that is exact, otherwise as float64.
[[nodiscard]] std::string encode_exact_sketch(const Sketch& sketch);

// A job's seeds, and the code in which they travel. Decoding throws kInvalidArgument on malformed bytes.
// Const methods are thread-safe.
class SeedList {
 public:
  // A cost is a squared distance times `cost_scale`.
  explicit SeedList(double cost_scale) : cost_scale_(cost_scale) {}

  [[nodiscard]] const std::vector<Sketch>& get_sketches() const { return sketches_; }
  [[nodiscard]] std::size_t get_size() const { return sketches_.size(); }

  // Encodes `sketch` as an offset from a seed. Each coordinate's error is below 1/200 of the offset's largest.
  [[nodiscard]] std::string encode_offset(const Sketch& sketch, std::uint32_t parent_index) const;

  // Returns whether `cost`, against the seed of `cell`, may be mostly that seed's quantization error. The cluster is
  // then tighter than the offset could resolve.
  [[nodiscard]] bool needs_correction(std::uint32_t cell, float cost) const;

  // Encodes a row's sketch exactly if it needs a correction, and otherwise as an offset from its cell's seed.
  [[nodiscard]] std::string encode_candidate(const Sketch& sketch, std::uint32_t cell, float cost) const {
    return needs_correction(cell, cost) ? encode_exact_sketch(sketch) : encode_offset(sketch, cell);
  }

  [[nodiscard]] Sketch decode_sketch(std::string_view bytes) const;

  // Appends a sequence of encoded sketches.
  void append_seeds(std::string_view bytes);

 private:
  double cost_scale_;
  std::vector<Sketch> sketches_;
  std::vector<double> max_errors_;  // Squared.
};

}  // namespace coreset
