#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <span>

#include "base/sketch.h"

namespace coreset {

using Float32Sketch = std::array<float, kSketchDimension>;

inline bool is_float32_exact(const Sketch& sketch) {
  std::size_t exact_count = 0;
  for (const double value : sketch) exact_count += static_cast<float>(value) == value ? 1 : 0;
  return exact_count == kSketchDimension;
}

// A non-owning view of contiguous sketches in float32 or in float64.
class SketchSpan {
 public:
  SketchSpan() = default;
  explicit SketchSpan(std::span<const Float32Sketch> sketches) : float32_sketches_(sketches) {}
  explicit SketchSpan(std::span<const Sketch> sketches) : float64_sketches_(sketches) {}

  [[nodiscard]] bool is_float32() const { return !float32_sketches_.empty(); }
  [[nodiscard]] std::size_t get_size() const { return float32_sketches_.size() + float64_sketches_.size(); }
  [[nodiscard]] std::span<const Float32Sketch> get_float32_sketches() const { return float32_sketches_; }
  [[nodiscard]] std::span<const Sketch> get_float64_sketches() const { return float64_sketches_; }

  [[nodiscard]] Sketch get_sketch(std::size_t index) const {
    if (!is_float32()) return float64_sketches_[index];
    Sketch sketch;
    std::ranges::copy(float32_sketches_[index], sketch.begin());
    return sketch;
  }

 private:
  // At least one is empty.
  std::span<const Float32Sketch> float32_sketches_;
  std::span<const Sketch> float64_sketches_;
};

}  // namespace coreset
